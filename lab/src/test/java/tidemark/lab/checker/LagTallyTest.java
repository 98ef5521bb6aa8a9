package tidemark.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class LagTallyTest {
  private static final long MS = 1000;

  private final LagTally tally = new LagTally(0);

  @Test
  void aCommitIsTimedByTheFirstReadThatCoversItHoweverLateItIsReported() {
    tally.committed(20, 0);
    tally.seen(19, 5 * MS);
    tally.seen(30, 10 * MS);
    tally.seen(30, 50 * MS);
    tally.seen(40, 90 * MS);
    tally.committed(25, 2 * MS);

    LagReport report = tally.report(100 * MS, 0);
    assertThat(report.neverSeen()).isZero();
    assertThat(report.p50Ms()).isCloseTo(8, withinPercentage(1));
    assertThat(report.maxMs()).isCloseTo(10, withinPercentage(1));
  }

  @Test
  void transactionsNeverSeenOrNeverCommittedCountWithTheWorstLag() {
    tally.committed(10, 0);
    tally.seen(10, MS);
    tally.committed(20, 1000 * MS);
    tally.committed(30, 3900 * MS);

    LagReport report = tally.report(4000 * MS, 2);
    assertThat(report.transactions()).isEqualTo(5);
    assertThat(report.neverSeen()).isEqualTo(4);
    assertThat(report.p50Ms()).isCloseTo(3000, withinPercentage(1));
    assertThat(report.secondsAbove1s()).isCloseTo(2, within(1e-9));
    assertThat(report.timeline()).extracting(LagReport.Second::second).containsExactly(0, 1, 3);
  }

  @Test
  void overlappingWaitsAreCountedOnce() {
    tally.committed(10, 0);
    tally.committed(20, 1000 * MS);
    tally.seen(10, 3000 * MS);
    tally.seen(20, 4000 * MS);
    tally.committed(30, 10_000 * MS);
    tally.seen(30, 11_500 * MS);

    assertThat(tally.report(20_000 * MS, 0).secondsAbove1s()).isCloseTo(3.5, within(1e-9));
  }
}
