package tidemark.lab.ledger;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.function.IntSupplier;
import tidemark.core.ProblemException;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ReconnectingConnection;
import tidemark.lab.rig.Wait;

/** Makes the {@link SchemaChanges} on the source as they fall due, on a thread of its own. */
final class Administrator implements AutoCloseable {
  private static final String UNIQUE_VIOLATION = "23505";
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /**
   * Tellers queue behind a change that waits for its lock, so it gives up soon. The check for
   * deadlocks comes before that, since it is also what cancels an autovacuum.
   */
  private static final String BE_BRIEF =
      "SET LOCAL lock_timeout = '200ms'; SET LOCAL deadlock_timeout = '10ms'";

  private final ReconnectingConnection source;
  private final SchemaChanges changes;
  private final IntSupplier firstUncommitted;
  private volatile boolean open = true;

  private volatile int done;
  private volatile String lastFailure = "";

  Administrator(Database source, SchemaChanges changes, IntSupplier firstUncommitted) {
    this.source = new ReconnectingConnection(source::connect);
    this.changes = changes;
    this.firstUncommitted = firstUncommitted;
  }

  void start() {
    Thread thread = new Thread(this::work, "administrator");
    thread.setDaemon(true);
    thread.start();
  }

  boolean hasPartitionsFor(int number) {
    return number < changes.partitionedBelow(done);
  }

  void awaitPartitionsFor(int number) throws SQLException {
    if (!hasPartitionsFor(number) && !Wait.until(RETRY, () -> hasPartitionsFor(number))) {
      throw new SQLException("waiting for the next day's partitions. " + lastFailure);
    }
  }

  /** Waits until so many changes are reported that no other is due. */
  void awaitAllDue(IntSupplier reported) {
    if (!Wait.until(TIMEOUT, () -> !isDue(reported.getAsInt()))) {
      throw new ProblemException("a schema change fails on the source", lastFailure, "");
    }
  }

  private boolean isDue(int step) {
    return firstUncommitted.getAsInt() >= changes.dueBefore(step);
  }

  private void work() {
    while (open) {
      if (isDue(done)) {
        attempt(done);
      } else {
        Wait.sleep(POLL);
      }
    }
  }

  private void attempt(int step) {

    try {
      make(source.get(), step);
    } catch (SQLException failure) {
      source.drop();
      // If its row exists, an earlier attempt committed and only its answer was lost.
      if (!UNIQUE_VIOLATION.equals(failure.getSQLState())) {
        lastFailure = failure.toString();
        Wait.sleep(RETRY);
        return;
      }
    }
    done = step + 1;
  }

  /** The lock is held for one round trip, and for the commit. */
  private void make(Connection connection, int step) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement record =
            connection.prepareStatement("INSERT INTO operations VALUES (?, ?, ?)");
        Statement sql = connection.createStatement()) {
      record.setInt(1, SchemaChanges.numberOf(step));
      record.setInt(2, changes.table(step).index());
      record.setString(3, changes.statement(step));
      record.execute();
      sql.execute(BE_BRIEF + "; " + changes.statement(step) + "; COMMIT");
    }
  }

  @Override
  public void close() {
    open = false;
    source.drop();
  }
}
