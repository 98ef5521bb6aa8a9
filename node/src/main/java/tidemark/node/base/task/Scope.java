package tidemark.node.base.task;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Threads and resources that end together: the first failure ends them all. */
public final class Scope implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scope.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration QUIET_RETRY_DELAY = Duration.ofSeconds(1);
  public static final Duration SOON = Duration.ofMillis(1500);

  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final Set<Thread> threads = new HashSet<>();
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private boolean closed;

  public synchronized void spawn(String name, Task task) {
    if (!closed) {
      Thread thread = new Thread(() -> run(task), name);
      thread.setDaemon(true);
      threads.add(thread);
      thread.start();
    }
  }

  /** Runs the work on a thread of this scope, again and again until it returns. */
  public void spawnWithRetry(Retry retry, Retry.Work work) {
    spawn(retry.subject(), () -> retry.run(work));
  }

  /**
   * Like {@link #spawnWithRetry}, for background work that only observes or reports. The work
   * restarts a second after it returns or its database fails. That failure is not logged here,
   * because whatever depends on the database reports it.
   */
  public void spawnQuietlyWithRetry(String name, Retry.Work work) {
    Retry retry = new Retry(name);
    spawn(
        name,
        () -> {
          for (; ; Thread.sleep(QUIET_RETRY_DELAY.toMillis())) {
            retry.run(scope -> quietly(name, work, scope));
          }
        });
  }

  private static void quietly(String name, Retry.Work work, Scope scope) throws Exception {
    try {
      work.run(scope);
    } catch (IOException | SQLException e) {
      LOG.debug("{} failed", name, e);
    }
  }

  /**
   * Like {@link #spawnWithRetry} after a short delay, so as not to slow down other work at startup.
   */
  public void spawnSoonWithRetry(Retry retry, Retry.Work work) {
    spawnAfterWithRetry(SOON, retry, work);
  }

  /** Starts the thread only after the delay: starting one waits for a CPU, and all may be busy. */
  public void spawnAfterWithRetry(Duration delay, Retry retry, Retry.Work work) {
    CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
        .execute(() -> spawnWithRetry(retry, work));
  }

  /** Closes the resource when the scope ends, latest first; at once if it has ended. */
  public <T extends AutoCloseable> T own(T resource) {
    synchronized (this) {
      if (!closed) {
        resources.push(resource);
        return resource;
      }
    }
    closeQuietly(resource);
    return resource;
  }

  /** Closes one of its resources now, and forgets it. */
  public void release(AutoCloseable resource) {
    synchronized (this) {
      if (closed || !resources.remove(resource)) {
        return;
      }
    }
    closeQuietly(resource);
  }

  /** Owns a connection by aborting it, since closing would wait for a statement that hangs. */
  public Connection ownConnection(Connection connection) {
    own(() -> connection.abort(Runnable::run));
    return connection;
  }

  public void fail(Exception cause) {
    failure.complete(cause);
  }

  /** Whether it has failed or been closed. */
  public boolean hasEnded() {
    return failure.isDone();
  }

  /** Waits for the first failure, and throws it. */
  @SuppressWarnings("DoNotCallSuggester")
  public void join() throws Exception {
    throw failure.get();
  }

  /**
   * Runs one task on a thread of this scope, and returns when it is done. Unlike a plain call, the
   * wait ends at an interrupt or when the scope fails, even if the task is blocked on a socket.
   */
  public void runInterruptibly(String name, Task task) throws Exception {
    runAll(name, 1, List.of(task));
  }

  /** Runs the tasks on some threads of this scope, and returns when all are done. */
  public void runAll(String name, int parallelism, List<Task> tasks) throws Exception {
    if (tasks.isEmpty()) {
      return;
    }
    ConcurrentLinkedQueue<Task> waiting = new ConcurrentLinkedQueue<>(tasks);
    AtomicInteger running = new AtomicInteger(parallelism);
    CompletableFuture<Void> done = new CompletableFuture<>();
    for (int i = 0; i < parallelism; i++) {
      spawn(
          name + "-" + i,
          () -> {
            for (Task task = waiting.poll(); task != null; task = waiting.poll()) {
              task.run();
            }
            if (running.decrementAndGet() == 0) {
              done.complete(null);
            }
          });
    }
    CompletableFuture.anyOf(done, failure).get();
    if (!done.isDone()) {
      join();
    }
  }

  @Override
  public void close() {
    List<Thread> running;
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      running = List.copyOf(threads);
    }
    fail(new InterruptedException());
    boolean interrupted = Thread.interrupted();
    running.forEach(Thread::interrupt);
    resources.forEach(Scope::closeQuietly);
    long deadline = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (Thread thread : running) {
        TimeUnit.NANOSECONDS.timedJoin(thread, deadline - System.nanoTime());
      }
    } catch (InterruptedException e) {
      interrupted = true;
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Task task) {
    try {
      task.run();
    } catch (Exception e) {
      fail(e);
    } catch (Error e) {
      fail(new IllegalStateException(e));
    } finally {
      synchronized (this) {
        threads.remove(Thread.currentThread());
      }
    }
  }

  private static void closeQuietly(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LOG.debug("could not close {}", resource, e);
    }
  }
}
