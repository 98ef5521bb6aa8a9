package tidemark.core.capture;

import java.util.ArrayDeque;
import java.util.Deque;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;

/**
 * The commits that capture has received, and that the source has no note of on its disk. They go on
 * without one, and each frame carries their {@link CommitDigest} for a {@link DigestCheck}.
 */
public final class UnnotedCommits {
  private record Hashed(Lsn commit, long hash) {}

  private final CommitHasher hasher = new CommitHasher();
  private final Deque<Hashed> unnoted = new ArrayDeque<>();

  /** The digests in frames that the note has yet to pass. */
  private final Deque<CommitDigest> issued = new ArrayDeque<>();

  private Lsn lastNoted;
  private volatile Lsn note = Lsn.ZERO;

  /** Frames go on carrying an earlier attempt's digest until the note has passed it. */
  UnnotedCommits(Lsn start, CommitDigest inherited) {
    lastNoted = start;
    if (!inherited.equals(CommitDigest.NONE)) {
      issued.add(inherited);
    }
  }

  /** Takes events as the stream gives them. For one thread. */
  public void observe(WalEvent event) {
    if (note.covers(Lsn.MAX)) {
      return;
    }
    long hash = hasher.observe(event);
    if (hash != 0) {
      add(new Hashed(((WalEvent.Commit) event).commit().lsn(), hash));
    }
  }

  private synchronized void add(Hashed next) {
    if (!note.max(lastNoted).covers(next.commit())) {
      unnoted.add(next);
    } else {
      lastNoted = lastNoted.max(next.commit());
    }
  }

  /** The source's disk has a note this high. {@link Lsn#MAX} if it cannot be restored. */
  public synchronized void noted(Lsn lsn) {
    note = note.max(lsn);
    while (!issued.isEmpty() && note.covers(issued.getFirst().upTo())) {
      issued.removeFirst();
    }
    while (!unnoted.isEmpty() && note.covers(unnoted.getFirst().commit())) {
      lastNoted = unnoted.removeFirst().commit();
    }
  }

  /** For the frames that hold the commits up to {@code read}. */
  public synchronized CommitDigest upTo(Lsn read) {
    Lsn last = Lsn.ZERO;
    long sum = 0;
    for (Hashed each : unnoted) {
      if (!read.covers(each.commit())) {
        break;
      }
      last = each.commit();
      sum += each.hash();
    }
    CommitDigest latest = issued.isEmpty() ? CommitDigest.NONE : issued.getLast();
    if (!latest.upTo().covers(last)) {
      latest = new CommitDigest(lastNoted, last, sum);
      issued.add(latest);
    }
    return latest;
  }

  /** The slot has to stay at or below this, so that the queues' last digest can be checked. */
  public synchronized Lsn releasable() {
    return issued.isEmpty() ? Lsn.MAX : issued.getFirst().after();
  }
}
