package tidemark.node.io.source;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * What is known of the WAL that has been read, to tell it from another with the same LSNs.
 *
 * @param incarnation the server run that sent the last of it; not known when the queues are new
 * @param noted a commit that was in it, or where the queues began
 * @param queued the highest watermark of any queue. Its time is the one that {@link
 *     MonotonicCommitClock} gave.
 * @param unnoted the digest of the last commits that the queues have
 * @param amidLargeTransaction whether the last reader probably stopped in one
 */
public record WalFingerprint(
    Optional<Source.Incarnation> incarnation,
    KnownCommit noted,
    TimedLsn queued,
    CommitDigest unnoted,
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
   * @param loaded the furthest commit or snapshot whose rows they have
   * @param resolved they expect nothing more up to here. No commit between {@code loaded} and this
   *     LSN was later than its time.
   * @param unnoted each one's digest of its last commits
   */
  public record Copies(
      Lsn initialSyncLsn,
      TimedLsn lastCommit,
      Lsn furthest,
      Lsn loaded,
      TimedLsn resolved,
      List<CommitDigest> unnoted) {
    /**
     * Whether this commit, which has changes, cannot have been in the WAL that they have passed.
     * Whatever its own time, {@link MonotonicCommitClock} would have given it a later one than
     * their last commit's.
     */
    boolean contradict(TimedLsn commit) {
      return !loaded.covers(commit.lsn())
          && resolved.covers(commit)
          && Math.max(commit.micros(), lastCommit.micros() + 1) > resolved.micros();
    }
  }

  List<CommitDigest> digests() {
    return Stream.concat(Stream.of(unnoted), copies.unnoted().stream()).toList();
  }

  /** Nothing above this has reached a queue or a copy. */
  Lsn furthest() {
    return queued.lsn().max(copies.furthest());
  }

  /** Capture has certainly got this far. */
  Lsn passed() {
    return queued.lsn().max(copies.loaded()).max(copies.resolved().lsn());
  }

  /**
   * How far the WAL has to be read again: no commit that could tell us anything lies above this.
   */
  Lsn lastKnownLsn() {
    return queued
        .lsn()
        .max(noted.commit().lsn())
        .max(copies.lastCommit().lsn())
        .max(copies.resolved().lsn());
  }
}
