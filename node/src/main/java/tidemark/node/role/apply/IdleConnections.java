package tidemark.node.role.apply;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import tidemark.node.base.task.Signal;

/**
 * The lanes that wait for work, under the dispatcher's lock.
 *
 * <p>The latest is called first, since its caches and its server process's are warm. All that are
 * needed are called at once: a {@link java.util.concurrent.locks.Condition} would wake them one
 * after the other, each when the last has let go of the lock.
 */
final class IdleConnections {
  private final ReentrantLock lock;
  private final Deque<Signal> waiting = new ArrayDeque<>();
  private final List<Signal> toWake = new ArrayList<>();
  private int onTheirWay;

  IdleConnections(ReentrantLock lock) {
    this.lock = lock;
  }

  /** Gives up the lock, which must be held once, until called or for this long. */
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

  /** Sees to it that so many lanes come, counting those that have been called before. */
  void call(long lanes) {
    for (; onTheirWay < lanes && !waiting.isEmpty(); onTheirWay++) {
      toWake.add(waiting.pop());
    }
  }

  /** Wakes the called lanes only now, or they would go back to sleep on the lock. */
  void unlock() {
    List<Signal> called = List.copyOf(toWake);
    toWake.clear();
    lock.unlock();
    called.forEach(Signal::raise);
  }
}
