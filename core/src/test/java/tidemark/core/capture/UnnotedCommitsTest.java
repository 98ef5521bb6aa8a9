package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.source.WalEvent;

class UnnotedCommitsTest {
  private static final List<WalEvent> HISTORY =
      List.of(row(1, 0, "a"), commit(1), row(2, 0, "b"), commit(2), row(3, 0, "c"), commit(3));

  private final UnnotedCommits unnoted = new UnnotedCommits(Lsn.ZERO, CommitDigest.NONE);

  @Test
  void theSameCommitsGiveTheDigestAgainHoweverTheyAreSent() {
    List<WalEvent> streamed =
        List.of(
            row(3, 1, "c"),
            row(2, 0, "b"),
            row(2, 4, "rolled back"),
            row(9, 0, "never committed"),
            new WalEvent.Abort(new WalEvent.Context(2, 3)),
            commit(2),
            row(2, 0, "b"),
            commit(2),
            commit(3));
    assertThat(proven(lsn(1), HISTORY)).isEqualTo(lsn(3));
    assertThat(proven(lsn(1), streamed)).isEqualTo(lsn(3));
    assertThat(proven(lsn(2), streamed)).isEqualTo(lsn(3));
  }

  @Test
  void anotherValueAtTheSameLsnAndTimeProvesNothing() {
    assertThat(proven(lsn(1), List.of(row(2, 0, "x"), commit(2), row(3, 0, "c"), commit(3))))
        .isEqualTo(lsn(1));
    assertThat(proven(lsn(1), List.of(row(2, 0, "c"), commit(2), row(3, 0, "b"), commit(3))))
        .isEqualTo(lsn(1));
  }

  @Test
  void aDigestDoesNotMakeUpForANoteThatWasOnDisk() {
    assertThat(proven(lsn(0), HISTORY)).isEqualTo(lsn(0));
  }

  @Test
  void theSlotStaysBeforeADigestUntilTheNoteHasPassedIt() {
    digest();
    unnoted.noted(lsn(2));
    assertThat(unnoted.releasable()).isEqualTo(lsn(1));
    unnoted.noted(lsn(3));
    assertThat(unnoted.releasable()).isEqualTo(Lsn.MAX);
  }

  @Test
  void aFrameCarriesIt() {
    Frame frame = frame(digest());
    assertThat(frame.encode()).hasSize(frame.sizeBytes());
    assertThat(Frame.decode(frame.encode()).unnoted()).isEqualTo(frame.unnoted());
  }

  @Test
  void anAttemptWithoutASourceHandsTheDigestOn() {
    CommitDigest digest = digest();
    UnnotedCommits next = new UnnotedCommits(lsn(2), digest);
    assertThat(next.upTo(lsn(2))).isEqualTo(digest);
    next.noted(lsn(3));
    assertThat(next.upTo(lsn(2))).isEqualTo(CommitDigest.NONE);
  }

  /** Of the last two commits. */
  private CommitDigest digest() {
    HISTORY.forEach(unnoted::observe);
    unnoted.noted(lsn(1));
    return unnoted.upTo(lsn(3));
  }

  private static Lsn proven(Lsn note, List<WalEvent> again) {
    DigestCheck check = new DigestCheck(note, Lsn.MAX, List.of(new UnnotedCommitsTest().digest()));
    again.forEach(check::observe);
    return check.proven();
  }

  private static Frame frame(CommitDigest digest) {
    TimedLsn watermark = new TimedLsn(lsn(3), 0);
    return new Frame(
        0, 1, false, QueueOffset.start(TimedLsn.ZERO), watermark, false, new byte[0], digest);
  }

  private static WalEvent row(int xid, int savepoint, String value) {
    return new WalEvent.Insert(
        new WalEvent.Context(xid, savepoint), 1, Tuple.of(List.of(Optional.of(value))));
  }

  private static WalEvent commit(int xid) {
    return new WalEvent.Commit(xid, new TimedLsn(lsn(xid), 0));
  }

  private static Lsn lsn(int commit) {
    return new Lsn(commit * 100L);
  }
}
