package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class CommitGapsTest {
  private static final long QUEUES = 7;
  private static final long SECOND = 1_000_000;
  private static final CommitGaps RESTORED = CommitGaps.NONE.seen(QUEUES, 100 * SECOND, at(3700));

  @Test
  void onlyACommitOfTheSameQueuesInsideAGapIsExcluded() {
    assertThat(
            LongStream.of(0, 100, 101, 3699, 3700, 3701)
                .filter(second -> RESTORED.exclude(QUEUES, at(second))))
        .containsExactly(101L, 3699L);
    assertThat(RESTORED.exclude(QUEUES + 1, at(101))).isFalse();
  }

  @Test
  void aGapCountsOnceAndOnlyWhenItsEndIsQueued() {
    assertThat(RESTORED.between(Lsn.ZERO, at(3699).lsn())).isEmpty();
    assertThat(RESTORED.between(at(3700).lsn(), Lsn.MAX)).isEmpty();
    assertThat(RESTORED.with(RESTORED.between(Lsn.ZERO, at(3700).lsn()))).isEqualTo(RESTORED);
  }

  @Test
  void aLongGapOutlastsManyShortOnes() {
    CommitGaps many = RESTORED;
    for (long second = 3700; second < 86_400; second += 60) {
      many = many.seen(QUEUES, second * SECOND, at(second + 60));
    }
    assertThat(many.list()).hasSize(CommitGaps.MOST);
    assertThat(many.exclude(QUEUES, at(101))).isTrue();
    assertThat(many.exclude(QUEUES, at(86_399))).isTrue();
  }

  private static TimedLsn at(long second) {
    return new TimedLsn(new Lsn(8 * second), second * SECOND);
  }
}
