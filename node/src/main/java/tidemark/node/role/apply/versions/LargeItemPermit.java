package tidemark.node.role.apply.versions;

import java.util.concurrent.Semaphore;

/**
 * One connection's turn at an item that is larger than a frame. A wide row is copied several times
 * on its way to the replica, so only one of a copy's connections may have one in hand (rule 8 in
 * ARCHITECTURE.md). A connection waits for its turn outside any transaction, and gives it up after
 * each batch.
 */
final class LargeItemPermit {
  private final Semaphore shared;
  private boolean held;
  private volatile boolean awaited;

  public LargeItemPermit(Semaphore shared) {
    this.shared = shared;
  }

  /** What the permits of one copy's connections share. */
  public static Semaphore newShared() {
    return new Semaphore(1, true);
  }

  public void acquire() throws InterruptedException {
    if (!held) {
      awaited = true;
      try {
        shared.acquire();
      } finally {
        awaited = false;
      }
      held = true;
    }
  }

  /** Whether its connection is waiting for another's turn to end. Any thread may ask. */
  public boolean isAwaited() {
    return awaited;
  }

  public boolean isHeld() {
    return held;
  }

  public void release() {
    if (held) {
      held = false;
      shared.release();
    }
  }
}
