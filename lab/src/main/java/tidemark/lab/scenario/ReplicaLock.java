package tidemark.lab.scenario;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import tidemark.core.ProblemException;
import tidemark.lab.rig.Database;

/** Someone's open transaction on the replica, holding a lock until it is closed. */
final class ReplicaLock implements AutoCloseable {
  private final Database replica;
  private final Connection connection;
  private final int pid;

  private ReplicaLock(Database replica, String sql) {
    this.replica = replica;
    try {
      connection = replica.connect();
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
      pid = connection.unwrap(org.postgresql.PGConnection.class).getBackendPID();
    } catch (SQLException e) {
      throw new ProblemException("cannot take a lock on the replica", e.toString(), "");
    }
  }

  /** Stops the one channel that carries the row, as soon as the row changes. */
  static ReplicaLock onRow(Stage stage, String table, long id) {
    String sql = "SELECT FROM %s WHERE id = %d FOR UPDATE".formatted(stage.storageOf(table), id);
    return new ReplicaLock(stage.replica(), sql);
  }

  /** Stops all the table's channels, as {@code CREATE INDEX} would. Readers go on. */
  static ReplicaLock onTable(Stage stage, String table) {
    return new ReplicaLock(stage.replica(), "LOCK " + stage.storageOf(table) + " IN SHARE MODE");
  }

  int pid() {
    return pid;
  }

  boolean blocksAWorker() {
    return !replica
        .rows(
            "SELECT FROM pg_stat_activity WHERE application_name LIKE 'tidemark apply%'"
                + " AND pg_blocking_pids(pid) @> ARRAY[%d]".formatted(pid))
        .isEmpty();
  }

  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException serverIsGone) {
      // And the lock with it.
    }
  }
}
