package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class ReadLimitTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void underSteadyLoadOnePollEachSecondKeepsItAFewSecondsAhead() {
    long rate = 10 << 20;
    ReadLimit limit = ReadLimit.NONE;
    for (int second = 1; second < 30; second++) {
      Lsn read = new Lsn(second * rate);
      assertThat(second < 10 || limit.limit().covers(read)).isTrue();
      limit = limit.isHalfUsedBy(read) ? limit.next(read, second * SECOND) : limit;
      assertThat(limit.limit().bits() - read.bits()).isBetween(1L, 4 * rate);
    }
  }

  @Test
  void oneLeapLeavesItClose() {
    Lsn read = new Lsn(1L << 34);
    ReadLimit limit = ReadLimit.NONE.next(new Lsn(100), 0).next(read, 1);
    assertThat(limit.limit().bits() - read.bits()).isLessThan(1 << 20);
  }
}
