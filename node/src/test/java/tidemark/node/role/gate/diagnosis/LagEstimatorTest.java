package tidemark.node.role.gate.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/** Times are in milliseconds, and both clocks agree unless a test says otherwise. */
class LagEstimatorTest {
  private static final long HOUR = 3_600_000;

  private final LagEstimator lag = new LagEstimator(nanos(HOUR));

  @Test
  void aQuietSourceIsNoLagHoweverOldItsLastCommit() {
    look(HOUR, commit(100, 1), 100);
    look(2 * HOUR, commit(100, 1), 100);

    assertThat(millis(2 * HOUR)).isZero();
    assertThat(lag.isStuck(nanos(2 * HOUR))).isFalse();
  }

  @Test
  void theFirstCommitAfterAQuietSpellIsLateOnlySinceThen() {
    look(HOUR, commit(100, 1), 100);
    look(HOUR + 5000, commit(100, 1), 200);

    assertThat(millis(HOUR + 5000)).isEqualTo(5000);
    assertThat(lag.isStuck(nanos(HOUR + 5000))).isTrue();
  }

  @Test
  void aNewGateKnowsTheAgeOfABacklog() {
    look(HOUR, commit(100, HOUR - 60_000), 900);

    assertThat(millis(HOUR)).isEqualTo(60_000);
  }

  @Test
  void withoutAnyoneToVouchForTheSourceItGrows() {
    look(HOUR, commit(100, 1), 100);
    lag.look(nanos(HOUR + 9000), commit(100, 1), Optional.empty());

    assertThat(millis(HOUR + 9000)).isEqualTo(9000);
  }

  @Test
  void walThatGrowsForOtherDatabasesIsTrackedWithoutEverBeingReached() {
    for (long i = 0; i <= 100; i++) {
      look(HOUR + i * 200, commit(100 + i, 1), 101 + i);
    }

    assertThat(millis(HOUR + 20_000)).isEqualTo(200);
  }

  @Test
  void aSourceClockThatRunsAheadDoesNotHideAStall() {
    look(HOUR, commit(100, 2 * HOUR), 100);
    look(HOUR + 5000, commit(100, 2 * HOUR), 200);

    assertThat(millis(HOUR + 5000)).isEqualTo(5000);
  }

  @Test
  void aServerThatReturnsWithAnOldDiskDoesNotTakeBackWhatWasPublished() {
    look(HOUR, commit(200, HOUR), 200);
    look(HOUR + 5000, commit(100, 1), 300);

    assertThat(lag.consistent()).isEqualTo(commit(200, HOUR));
  }

  @Test
  void aCommitDatedInTheFutureDoesNotHideABacklogThatMoves() {
    look(HOUR, commit(100, 9 * HOUR), 200);
    assertThat(lag.isKnown(HOUR)).isFalse();

    // The source writes two bytes a second, and the site takes one.
    for (long second = 1; second <= 10_000; second++) {
      look(HOUR + second * 1000, commit(199 + second, 9 * HOUR), 200 + 2 * second);
    }

    assertThat(millis(HOUR + 10_000_000)).isBetween(4_980_000L, 5_001_000L);
  }

  @Test
  void aRecentCommitIsNoHealthBeforeTheSourceHasAnswered() {
    lag.look(nanos(HOUR), commit(100, HOUR - 10), Optional.empty());
    assertThat(lag.isKnown(HOUR)).isFalse();
    assertThat(lag.isKnown(HOUR + 5000)).as("an age that is bad enough").isTrue();

    look(HOUR, commit(100, HOUR - 10), 200);
    assertThat(lag.isKnown(HOUR)).isTrue();
  }

  private void look(long now, TimedLsn consistent, long end) {
    lag.look(nanos(now), consistent, Optional.of(new LagEstimator.End(nanos(now), new Lsn(end))));
  }

  private long millis(long now) {
    return lag.millis(nanos(now), now);
  }

  private static TimedLsn commit(long lsn, long millis) {
    return new TimedLsn(new Lsn(lsn), millis * 1000);
  }

  private static long nanos(long millis) {
    return millis * 1_000_000;
  }
}
