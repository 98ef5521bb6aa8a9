package tidemark.node.role.apply.write;

import java.util.concurrent.Semaphore;

/**
 * One connection's turn at an item that is larger than a frame. A wide row is copied several times
 * on its way to the replica, so only one of a copy's connections may have one in hand (rule 8 in
 * ARCHITECTURE.md). A connection waits for its turn outside any transaction, and gives it up after
 * each batch.
 */
public final class LargeItemPermit {
  private final Semaphore shared;
  private boolean held;

  public LargeItemPermit(Semaphore shared) {
    this.shared = shared;
  }

  /** What the permits of one copy's connections share. */
  public static Semaphore newShared() {
    return new Semaphore(1, true);
  }

  public void acquire() throws InterruptedException {
    if (!held) {
      shared.acquire();
      held = true;
    }
  }

  boolean isHeld() {
    return held;
  }

  public void release() {
    if (held) {
      held = false;
      shared.release();
    }
  }
}
