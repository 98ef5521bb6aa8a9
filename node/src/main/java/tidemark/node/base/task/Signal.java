package tidemark.node.base.task;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Wakes one thread. Raising it many times before that thread looks is the same as once. */
public final class Signal {
  private final AtomicBoolean raised = new AtomicBoolean();
  private volatile Thread waiter;

  public void raise() {
    if (!raised.get() && !raised.getAndSet(true)) {
      LockSupport.unpark(waiter);
    }
  }

  /** Returns once raised, or after the timeout at the latest. */
  public void await(long timeoutNanos) throws InterruptedException {
    waiter = Thread.currentThread();
    long deadline = System.nanoTime() + timeoutNanos;
    for (long left = timeoutNanos;
        !raised.getAndSet(false) && left > 0 && !waiter.isInterrupted(); ) {
      LockSupport.parkNanos(left);
      left = deadline - System.nanoTime();
    }
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}
