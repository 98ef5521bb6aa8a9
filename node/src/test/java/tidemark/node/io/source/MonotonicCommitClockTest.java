package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.source.WalEvent;

class MonotonicCommitClockTest {
  private final MonotonicCommitClock commitClock =
      new MonotonicCommitClock(new TimedLsn(new Lsn(10), 100));

  @Test
  void everyCommitMovesTheTimeThoughTheClockStepsBack() {
    assertThat(changeAndCommit(20, 500)).isEqualTo(500);
    assertThat(changeAndCommit(30, 400)).isEqualTo(501);
    assertThat(changeAndCommit(40, 501)).isEqualTo(503);
    assertThat(commitClock.latest())
        .contains(new WalFingerprint.KnownCommit(new Lsn(30), new TimedLsn(new Lsn(40), 503), 501));
    assertThat(commitClock.latestUnadjusted().orElseThrow().after()).isEqualTo(new Lsn(10));
  }

  @Test
  void aRepeatedCommitIsNotCountedAgain() {
    changeAndCommit(10, 100);
    assertThat(changeAndCommit(20, 90)).isEqualTo(101);
  }

  @Test
  void aCommitCountsOnlyIfAChangeHasSurvived() {
    change(1, 2);
    change(2, 0);
    change(2, 3);
    commitClock.observe(new WalEvent.Abort(new WalEvent.Context(1, 1)));
    commitClock.observe(new WalEvent.Abort(new WalEvent.Context(2, 3)));
    assertThat(commit(1, 20, 200)).isEqualTo(100);
    assertThat(commit(2, 30, 300)).isEqualTo(300);
  }

  private long changeAndCommit(int lsn, long micros) {
    change(lsn, 0);
    return commit(lsn, lsn, micros);
  }

  /** A logical message is streamed under the whole transaction, and names its savepoint itself. */
  private void change(int xid, int savepoint) {
    commitClock.observe(
        new WalEvent.LogicalMessage(
            new WalEvent.Context(xid, 0), Lsn.ZERO, "", savepoint + " Close {}"));
  }

  private long commit(int xid, long lsn, long micros) {
    WalEvent seen =
        commitClock.observe(new WalEvent.Commit(xid, new TimedLsn(new Lsn(lsn), micros)));
    return ((WalEvent.Commit) seen).commit().micros();
  }
}
