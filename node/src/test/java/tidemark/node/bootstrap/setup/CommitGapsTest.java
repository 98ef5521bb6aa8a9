package tidemark.node.bootstrap.setup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.Json;

class CommitGapsTest {
  @Test
  void aGapOfFormatFiveExcludesOnlyTheTimesWithinItInItsQueues() {
    String next = Json.write(at(200));
    CommitGaps gaps =
        Json.read(
            "{\"list\":[{\"queues\":7,\"since\":100,\"next\":%s}]}".formatted(next),
            CommitGaps.class);

    assertThat(gaps.exclude(7, at(150))).isTrue();
    assertThat(gaps.exclude(7, at(100))).isFalse();
    assertThat(gaps.exclude(7, at(200))).isFalse();
    assertThat(gaps.exclude(8, at(150))).isFalse();
  }

  private static TimedLsn at(long micros) {
    return new TimedLsn(new Lsn(64), micros);
  }
}
