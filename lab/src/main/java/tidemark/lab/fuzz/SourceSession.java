package tidemark.lab.fuzz;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import tidemark.lab.rig.Database;

/** One of the workload's connections. Its statements run on a thread of their own, and may wait. */
final class SourceSession implements AutoCloseable {
  static final String APPLICATION = SimpleQueries.APPLICATION + "-session";

  /** The number of the one session that is a superuser's. */
  static final int SUPERUSER = 0;

  /** The ordinary role that all other sessions have. */
  static final String ROLE = "app";

  private final BaseConnection connection;
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private Future<Optional<SQLException>> running;
  private int line;

  SourceSession(Database source, int number) throws SQLException {
    connection = SimpleQueries.connect(source, "session-" + number).unwrap(BaseConnection.class);
    if (number != SUPERUSER) {
      SimpleQueries.execute(connection, "SET SESSION AUTHORIZATION " + ROLE);
    }
  }

  void start(String sql, int lineInLog) {
    line = lineInLog;
    running =
        thread.submit(
            () -> {
              try {
                SimpleQueries.execute(connection, sql);
                return Optional.empty();
              } catch (SQLException e) {
                return Optional.of(e);
              }
            });
  }

  /** Whether a statement has been started, and its outcome not been taken. */
  boolean isBusy() {
    return running != null;
  }

  /** The line in the statement log of the last statement that was started. */
  int line() {
    return line;
  }

  boolean endsWithin(Duration time) {
    try {
      running.get(time.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException stillRunning) {
      return false;
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Waits for the statement to end, and returns its error if it failed. */
  Optional<SQLException> takeOutcome() {
    try {
      return running.get();
    } catch (InterruptedException | ExecutionException e) {
      throw new IllegalStateException(e);
    } finally {
      running = null;
    }
  }

  TransactionState transactionState() {
    return connection.getTransactionState();
  }

  int pid() {
    return connection.getBackendPID();
  }

  /** For looking at the catalog as this session's transaction sees it. */
  Connection connection() {
    return connection;
  }

  @Override
  public void close() {
    SimpleQueries.discard(connection);
    thread.shutdownNow();
  }
}
