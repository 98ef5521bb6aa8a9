package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

class AdmissionsTest {
  /** Attempt 10 began at the first start, 20 after a restore to 800, and 30 after a restart. */
  private static final Admissions RESTORED =
      Admissions.NONE
          .accepted(10, limits(8, 8), false, "")
          .noted(10)
          .accepted(20, limits(880, 800), true, "")
          .noted(20)
          .accepted(30, limits(8000, 8000), true, "");

  @Test
  void aChannelIsJudgedByTheFirstAdmissionThatItMissed() {
    assertThat(lostAbove(RESTORED, 15, 808)).contains(new Lsn(800));
    assertThat(lostAbove(RESTORED, 10, 808)).contains(new Lsn(800));
    assertThat(lostAbove(RESTORED, 15, 800)).isEmpty();
    assertThat(lostAbove(RESTORED, 20, 4000)).isEmpty();
    assertThat(lostAbove(RESTORED, 30, 9000)).isEmpty();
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
    assertThat(RESTORED.noted(20).accepted(20, limits(8000, 8000), true, "")).isEqualTo(RESTORED);
  }

  @Test
  void anOldDuplicateDoesNotUndoTheOperatorsResync() {
    Admissions resynced = RESTORED.resynced(40, Lsn.ZERO, "").completedBy(RESTORED);
    assertThat(lostAbove(resynced, 15, 808)).isEmpty();
    assertThat(resynced.noted(50).canJudge(15)).isTrue();
    assertThat(resynced.canJudge(45)).isFalse();
  }

  @Test
  void onlyAnAdmissionThatACopyMissedCanBeARestore() {
    assertThat(RESTORED.hasRestartAfter(20)).isTrue();
    assertThat(RESTORED.hasRestartAfter(0)).isTrue();
    assertThat(RESTORED.hasRestartAfter(30)).isFalse();
    assertThat(Admissions.NONE.accepted(10, limits(8, 8), false, "").hasRestartAfter(0)).isFalse();
    assertThat(RESTORED.resynced(40, Lsn.ZERO, "").hasRestartAfter(20)).isFalse();
  }

  @Test
  void theBoundForgetsNoRestore() {
    Admissions many = RESTORED;
    for (int restart = 0; restart < Admissions.MOST; restart++) {
      many = many.accepted(100 + restart, limits(8000, 8000), true, "");
    }
    assertThat(many.list()).hasSize(Admissions.MOST);
    assertThat(lostAbove(many, 15, 808)).isPresent();
  }

  @Test
  void anAttemptThatIsNotListedMayBeOfALostHistoryWhateverItsNumber() {
    assertThat(LongStream.range(0, 50).filter(RESTORED.begun(40)::canJudge))
        .containsExactly(10L, 20L, 30L, 40L);
  }

  @Test
  void anAttemptThatOnlyTheSourceRemembersHidesWhatCameBefore() {
    Admissions forgotten =
        Admissions.NONE
            .accepted(10, limits(8, 8), false, "")
            .begun(20)
            .noted(20)
            .accepted(30, limits(8000, 8000), true, "");
    assertThat(forgotten.canJudge(10)).isFalse();
    assertThat(forgotten.canJudge(20)).isTrue();
    assertThat(forgotten.completedBy(RESTORED)).isEqualTo(RESTORED);
  }

  @Test
  void aRestoreCountsThoughItWasNotTheNextAdmissionAndTheServerSeemsTheSame() {
    assertThat(lostAbove(RESTORED.accepted(40, limits(400, 400), false, ""), 10, 408)).isPresent();
  }

  @Test
  void attemptsThatReadNothingDoNotMakeACopySeemLost() {
    Admissions many = RESTORED;
    for (int failure = 0; failure < 2 * Admissions.MOST; failure++) {
      many = many.begun(100 + failure);
    }
    assertThat(many.list()).hasSize(Admissions.MOST);
    assertThat(lostAbove(many, 20, 4000)).isEmpty();
    assertThat(LongStream.of(10, 20, 30, 100, 101)).allMatch(many::canJudge);
  }

  @Test
  void aDuplicateOfALostHistoryVouchesForNoAttemptOfIt() {
    Admissions lost =
        Admissions.NONE
            .accepted(10, limits(8, 8), false, "")
            .accepted(90, limits(80, 80), false, "");
    assertThat(RESTORED.completedBy(lost)).isEqualTo(RESTORED);
    assertThat(Admissions.NONE.begun(100).completedBy(lost).canJudge(90)).isTrue();
  }

  @Test
  void theOperatorHasNotGivenUpWhatTheSourceLostDuringTheResync() {
    Admissions resynced = RESTORED.resynced(40, Lsn.ZERO, "monday");
    assertThat(resynced.hasAcceptedAnotherRun("monday")).isFalse();
    assertThat(resynced.begun(45).hasAcceptedAnotherRun("tuesday")).isTrue();
    Admissions many = resynced.interrupted(50, limits(8800, 8800), "tuesday");
    for (int restart = 0; restart < Admissions.MOST; restart++) {
      many = many.accepted(100 + restart, limits(9900, 9900), true, "later");
    }
    assertThat(lostAbove(many, 30, 9000)).contains(new Lsn(8800));
    assertThat(lostAbove(many, 30, 8800)).isEmpty();
    assertThat(lostAbove(many.resynced(9000, Lsn.ZERO, "later"), 30, 9000)).isEmpty();
  }

  @Test
  void aGapIsWithinARunOnlyIfThatWasAcceptedBeforeIt() {
    Admissions gap =
        Admissions.NONE
            .accepted(10, limits(8, 8), false, "monday")
            .noted(20)
            .accepted(30, limits(8000, 8000), true, "tuesday");
    assertThat(gap.withoutGapsIn("monday").canJudge(10)).isTrue();
    assertThat(gap.withoutGapsIn("tuesday").canJudge(10)).isFalse();
  }

  @Test
  void aDuplicateOfTheLatestEntriesHidesNoRestoreBeforeThem() {
    Admissions all = RESTORED.begun(35).accepted(40, limits(9000, 9000), false, "");
    Admissions old = Admissions.NONE.accepted(10, limits(8, 8), false, "");
    Admissions merged = old.noted(40).completedBy(all.latest(1));
    assertThat(merged.canJudge(10)).isFalse();
    assertThat(merged.canJudge(30)).isTrue();
    assertThat(all.completedBy(all.latest(1))).isEqualTo(all);
    assertThat(all.latest(5)).isEqualTo(all);
  }

  @Test
  void aNoteThatHasFallenSinceTheCommandShowsARestoreWithinARun() {
    Admissions resynced = RESTORED.resynced(40, new Lsn(8800), "monday");
    assertThat(resynced.hasAcceptedMoreThan(new Lsn(8800))).isFalse();
    assertThat(resynced.hasAcceptedMoreThan(new Lsn(8000))).isTrue();
    assertThat(lostAbove(resynced, 30, 9000)).isEmpty();
  }

  private static Optional<Lsn> lostAbove(Admissions all, long attempt, long commit) {
    return all.lostAbove(attempt, new TimedLsn(new Lsn(commit), 1));
  }

  private static Admissions.Limits limits(long read, long commits) {
    return new Admissions.Limits(new Lsn(read), new Lsn(commits));
  }
}
