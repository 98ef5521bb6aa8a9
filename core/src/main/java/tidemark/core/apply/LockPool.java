package tidemark.core.apply;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The places in a server's lock table that a node's batches may take together. An idle connection
 * holds none, so the few that are usually busy can each write many tables.
 */
public final class LockPool {
  /** A batch may hold this many times what it leaves, so that the next one always finds some. */
  private static final int HELD_PER_FREE = 4;

  private final AtomicLong free;

  public LockPool(long locks) {
    free = new AtomicLong(locks);
  }

  public Share newShare() {
    return new Share();
  }

  /** What one connection's batch holds. */
  public final class Share {
    private long held;

    private Share() {}

    /** Whether the batch may have this many in all. If so, it holds them until {@link #release}. */
    public boolean growTo(long locks) {
      long more = locks - held;
      if (more <= 0) {
        return true;
      }
      if (free.addAndGet(-more) * HELD_PER_FREE < locks) {
        free.addAndGet(more);
        return false;
      }
      held = locks;
      return true;
    }

    public void release() {
      free.addAndGet(held);
      held = 0;
    }
  }
}
