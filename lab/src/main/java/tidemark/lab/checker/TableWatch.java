package tidemark.lab.checker;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;

/**
 * Finds out whether any table refuses reads. It reads all tables in turn, and repeats a read that
 * was refused, its own or another reader's, until it is answered.
 */
final class TableWatch implements AutoCloseable {
  private static final int TABLES_IN_A_READ = 10;
  private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(10).toNanos();

  /** A read of ten rows that takes this long is waiting for a lock, and counts as refused. */
  private static final long BLOCKED_NANOS = Duration.ofMillis(500).toNanos();

  private final SqlClient client;
  private final List<String> probes;
  private final AtomicReference<List<String>> refusedElsewhere;
  private volatile boolean open = true;
  private volatile boolean refused;
  private volatile boolean reading;
  private volatile long readingSinceNanos;

  private TableWatch(
      SqlClient client, List<String> probes, AtomicReference<List<String>> refusedElsewhere) {
    this.client = client;
    this.probes = probes;
    this.refusedElsewhere = refusedElsewhere;
  }

  /** {@code refusedElsewhere} is where other readers leave the queries of a refused read. */
  static TableWatch start(
      SqlClient client, List<String> probes, AtomicReference<List<String>> refusedElsewhere) {
    TableWatch watch = new TableWatch(client, probes, refusedElsewhere);
    if (!probes.isEmpty()) {
      Thread thread = new Thread(watch::watch, "table-watch");
      thread.setDaemon(true);
      thread.start();
    }
    return watch;
  }

  boolean isAnyRefusing() {
    return refused || (reading && System.nanoTime() - readingSinceNanos > BLOCKED_NANOS);
  }

  private void watch() {
    try (client) {
      for (int next = 0;
          open;
          next = next + TABLES_IN_A_READ < probes.size() ? next + TABLES_IN_A_READ : 0) {
        long began = System.nanoTime();
        List<String> suspect = refusedElsewhere.getAndSet(List.of());
        if (!suspect.isEmpty()) {
          readUntilAnswered(suspect);
        }
        readUntilAnswered(probes.subList(next, Math.min(probes.size(), next + TABLES_IN_A_READ)));
        LockSupport.parkNanos(began + INTERVAL_NANOS - System.nanoTime());
      }
    }
  }

  private void readUntilAnswered(List<String> queries) {
    readingSinceNanos = System.nanoTime();
    reading = true;
    while (open && client.read(queries, false).isEmpty()) {
      refused = true;
      LockSupport.parkNanos(RETRY_NANOS);
    }
    reading = false;
    refused = false;
  }

  @Override
  public void close() {
    open = false;
    client.close();
  }
}
