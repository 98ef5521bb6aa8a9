package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class AdmissionsTest {
  /** Attempt 10 began at the first start, 20 after a restore to 800, and 30 after a restart. */
  private static final Admissions RESTORED =
      Admissions.NONE
          .with(10, limits(8, 8))
          .with(20, limits(880, 800))
          .with(30, limits(8000, 8000));

  @Test
  void aChannelIsJudgedByTheFirstAdmissionThatItMissed() {
    assertThat(lostAbove(RESTORED, 15, 808)).contains(new Lsn(800));
    assertThat(lostAbove(RESTORED, 10, 808)).contains(new Lsn(800));
    assertThat(lostAbove(RESTORED, 15, 800)).isEmpty();
    assertThat(lostAbove(RESTORED, 20, 4000)).isEmpty();
    assertThat(lostAbove(RESTORED, 30, 9000)).isEmpty();
    assertThat(lostAbove(RESTORED, 0, 4000)).isEmpty();
  }

  @Test
  void aSnapshotAndACommitThatCaptureHasAddedAreJudgedByTheReadLimit() {
    assertThat(lostAbove(RESTORED, 15, 881)).isEmpty();
    assertThat(lostAbove(RESTORED, 15, 889)).isPresent();
    assertThat(RESTORED.lostAbove(15, new TimedLsn(new Lsn(880), 0))).isEmpty();
    assertThat(RESTORED.lostAbove(15, new TimedLsn(new Lsn(888), 0))).isPresent();
  }

  @Test
  void anAttemptThatIsAdmittedAgainKeepsItsFirstLimits() {
    assertThat(RESTORED.with(20, limits(8000, 8000))).isEqualTo(RESTORED);
  }

  @Test
  void anOldDuplicateDoesNotUndoTheOperatorsResync() {
    Admissions resynced = RESTORED.with(40, Admissions.Limits.NONE).with(RESTORED);
    assertThat(lostAbove(resynced, 15, 808)).isEmpty();
  }

  @Test
  void onlyAnAdmissionThatACopyMissedCanBeARestore() {
    assertThat(RESTORED.hasAnyAfter(20)).isTrue();
    assertThat(RESTORED.hasAnyAfter(0)).isTrue();
    assertThat(RESTORED.hasAnyAfter(30)).isFalse();
    assertThat(Admissions.NONE.with(10, limits(8, 8)).hasAnyAfter(0)).isFalse();
    assertThat(RESTORED.with(40, Admissions.Limits.NONE).hasAnyAfter(20)).isFalse();
  }

  @Test
  void theBoundForgetsNoRestore() {
    Admissions many = RESTORED;
    for (int restart = 0; restart < Admissions.MOST; restart++) {
      many = many.with(100 + restart, limits(8000, 8000));
    }
    assertThat(many.list()).hasSize(Admissions.MOST);
    assertThat(lostAbove(many, 15, 808)).isPresent();
  }

  private static Optional<Lsn> lostAbove(Admissions all, long attempt, long commit) {
    return all.lostAbove(attempt, new TimedLsn(new Lsn(commit), 1));
  }

  private static Admissions.Limits limits(long read, long commits) {
    return new Admissions.Limits(new Lsn(read), new Lsn(commits));
  }
}
