package tidemark.node.base.security;

import java.io.Closeable;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Limits the connections to one port that have not yet authenticated. At the limit, the one that
 * has waited longest is closed rather than the new one, so idle unauthenticated clients cannot keep
 * a cluster member out.
 */
public final class HandshakeLimiter {
  private static final int TIMEOUT_SECONDS = 10;
  private static final ScheduledThreadPoolExecutor TIMER = timer();

  private final int capacity;
  private final Map<Closeable, Future<?>> waiting = new LinkedHashMap<>();

  /** {@code room} times what one connection can make its server allocate must fit in memory. */
  public HandshakeLimiter(int capacity) {
    this.capacity = capacity;
  }

  /** The connection will be closed unless it {@link #leave leaves} soon. */
  public void enter(Closeable connection) {
    Closeable oldest;
    synchronized (this) {
      waiting.put(
          connection, TIMER.schedule(() -> reject(connection), TIMEOUT_SECONDS, TimeUnit.SECONDS));
      if (waiting.size() <= capacity) {
        return;
      }
      oldest = waiting.keySet().iterator().next();
      leave(oldest);
    }
    close(oldest);
  }

  /** Call when the connection has authenticated or ended. Returns whether it was still waiting. */
  public synchronized boolean leave(Closeable connection) {
    Future<?> deadline = waiting.remove(connection);
    if (deadline != null) {
      deadline.cancel(false);
    }
    return deadline != null;
  }

  /** Closes the connection, unless it has left. */
  public void reject(Closeable connection) {
    if (leave(connection)) {
      close(connection);
    }
  }

  private static void close(Closeable connection) {
    try {
      connection.close();
    } catch (IOException e) {
      // The connection has already ended.
    }
  }

  private static ScheduledThreadPoolExecutor timer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = new Thread(task, "ending slow handshakes");
              thread.setDaemon(true);
              return thread;
            });
    timer.setRemoveOnCancelPolicy(true);
    return timer;
  }
}
