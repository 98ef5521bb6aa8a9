package tidemark.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class RowLimitsTest {
  private final RowLimits first = new RowLimits("slot", List.of()).then(500, new Lsn(10));

  @Test
  void aLargerHeapCountsOnlyAboveWhatWasQueued() {
    RowLimits larger = first.then(4000, new Lsn(100));

    assertThat(larger.heapAt(new Lsn(99))).isEqualTo(500);
    assertThat(larger.heapAt(new Lsn(100))).isEqualTo(4000);
    assertThat(larger.then(4000, new Lsn(200))).isEqualTo(larger);
  }

  @Test
  void aSmallerHeapMayRefuseOnlyARowAboveWhatWasQueued() {
    RowLimits smaller = first.then(200, new Lsn(100));

    assertThat(smaller.obstacleAt(new Lsn(100))).isEmpty();
    assertThat(smaller.obstacleAt(new Lsn(99))).isPresent();
  }

  @Test
  void queuesThatHaveGoneBackChangeNoEarlierJudgement() {
    RowLimits third = first.then(1000, new Lsn(100)).then(4000, new Lsn(50));

    assertThat(third.heapAt(new Lsn(70))).isEqualTo(500);
  }
}
