package tidemark.node.role.apply;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import tidemark.node.base.task.Signal;

/**
 * The apply connections that wait for work, guarded by the scheduler's lock.
 *
 * <p>The one that became idle last is woken first, since its caches and its backend's are warm. All
 * that are needed are woken at once: a {@link java.util.concurrent.locks.Condition} would wake them
 * one after the other, each when the previous one has released the lock.
 */
final class IdleConnections {
  private final ReentrantLock lock;
  private final Deque<Signal> waiting = new ArrayDeque<>();
  private final List<Signal> toWake = new ArrayList<>();
  private int onTheirWay;

  IdleConnections(ReentrantLock lock) {
    this.lock = lock;
  }

  /** Releases the lock, which must be held exactly once, until woken or for this long. */
  void await(long nanos) throws InterruptedException {
    Signal call = new Signal();
    waiting.push(call);
    unlock();
    try {
      call.await(nanos);
    } finally {
      lock.lock();
      onTheirWay -= waiting.remove(call) ? 0 : 1;
    }
  }

  /**
   * Ensures that this many connections will be woken, counting those that have already been called.
   */
  void call(long connections) {
    for (; onTheirWay < connections && !waiting.isEmpty(); onTheirWay++) {
      toWake.add(waiting.pop());
    }
  }

  /**
   * Releases the lock and only then wakes the called connections, which would otherwise block on
   * it.
   */
  void unlock() {
    List<Signal> called = List.copyOf(toWake);
    toWake.clear();
    lock.unlock();
    called.forEach(Signal::raise);
  }
}
