package tidemark.node.io.source;

import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * What is known of the WAL that has been read, to tell it from another with the same LSNs.
 *
 * @param incarnation the server run that sent the last of it; not known when the queues are new
 * @param noted a commit that was in it, or where the queues began
 * @param queued the highest watermark of any queue. Its time is the one that {@link
 *     MonotonicCommitClock} gave.
 * @param amidLargeTransaction whether the last reader probably stopped in one
 */
public record WalFingerprint(
    Optional<Source.Incarnation> incarnation,
    KnownCommit noted,
    TimedLsn queued,
    Copies copies,
    boolean amidLargeTransaction) {

  /**
   * A commit to be found again.
   *
   * @param after where a stream can start that is to hold it
   * @param commit its LSN, and the time that {@link MonotonicCommitClock} gave it
   * @param micros its own time
   */
  public record KnownCommit(Lsn after, TimedLsn commit, long micros) {
    /** Stands for no commit: there is nothing to find. */
    public static KnownCommit at(Lsn start) {
      return new KnownCommit(start, new TimedLsn(start, 0), 0);
    }
  }

  /**
   * What the copies hold. They are ahead of queues that have been rebuilt.
   *
   * @param initialSyncLsn the LSN of the initial sync, where the slot began
   * @param lastCommit its time may be later than the commit's own
   */
  public record Copies(Lsn initialSyncLsn, TimedLsn lastCommit, Lsn furthest) {}

  /** Nothing above this has reached a queue or a copy. */
  Lsn furthest() {
    return queued.lsn().max(copies.furthest());
  }

  /** How far the WAL has to be read again: no commit that we could recognise lies above this. */
  Lsn lastKnownLsn() {
    return queued.lsn().max(noted.commit().lsn()).max(copies.lastCommit().lsn());
  }
}
