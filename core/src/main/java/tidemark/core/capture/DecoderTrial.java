package tidemark.core.capture;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;

/**
 * Compares every commit of a physical decoder with the walsender's, while only the walsender's are
 * used. It keeps a hash for each, so transactions of any size take little memory.
 */
public final class DecoderTrial {
  /** So many consecutive commits with changes have to agree. */
  public static final int COMMITS = 100;

  private record Hashed(Lsn commit, long hash) {}

  private final CommitHasher walsender = new CommitHasher();
  private final CommitHasher physical = new CommitHasher();
  private final Queue<Hashed> awaited = new ArrayDeque<>();

  /** Only the commits above this are compared. */
  private Lsn after;

  private boolean hasSeenACommit;
  private int agreed;
  private Optional<Lsn> difference = Optional.empty();

  /** The physical decoder gives the commits above {@code deliverAfter}, from its first event on. */
  public DecoderTrial(Lsn deliverAfter) {
    after = deliverAfter;
  }

  /** The trial may begin amid a transaction, so the first commit does not count. */
  public void fromWalsender(WalEvent event) {
    if (agreed + awaited.size() == COMMITS) {
      return;
    }
    long hash = walsender.observe(event);
    if (event instanceof WalEvent.Commit commit) {
      Lsn lsn = commit.commit().lsn();
      after = hasSeenACommit ? after : after.max(lsn);
      hasSeenACommit = true;
      if (hash != 0 && !after.covers(lsn)) {
        awaited.add(new Hashed(lsn, hash));
      }
    }
  }

  /** The physical decoder's events are taken only while this holds, so it is never ahead. */
  public boolean awaitsPhysical() {
    return !awaited.isEmpty() && difference.isEmpty();
  }

  public void fromPhysical(WalEvent event) {
    long hash = physical.observe(event);
    Hashed expected = awaited.element();
    if (event instanceof WalEvent.Commit commit
        && hash != 0
        && !after.covers(commit.commit().lsn())) {
      if (expected.equals(new Hashed(commit.commit().lsn(), hash))) {
        awaited.remove();
        agreed++;
      } else {
        difference = Optional.of(expected.commit().min(commit.commit().lsn()));
      }
    } else if (event instanceof WalEvent.Keepalive keepalive
        && keepalive.lsn().covers(expected.commit())) {
      difference = Optional.of(expected.commit());
    }
  }

  public boolean hasPassed() {
    return agreed == COMMITS;
  }

  /** The first commit on which they disagree, or that only one of them has. */
  public Optional<Lsn> difference() {
    return difference;
  }
}
