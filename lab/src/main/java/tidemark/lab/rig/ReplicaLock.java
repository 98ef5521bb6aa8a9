package tidemark.lab.rig;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Properties;
import org.postgresql.PGConnection;
import tidemark.core.ProblemException;
import tidemark.node.base.config.Layout;

/** Someone's open transaction on the replica, holding a lock until it is closed. */
public final class ReplicaLock implements AutoCloseable {
  private final Database replica;
  private final Connection connection;
  private final int pid;

  /** Runs the statement, and keeps its transaction open. */
  public ReplicaLock(Database replica, String sql) {
    this.replica = replica;
    try {
      Properties name = new Properties();
      name.put("ApplicationName", "maintenance");
      connection = replica.connect(name);
      connection.setAutoCommit(false);
      try (Statement statement = connection.createStatement()) {
        // Real tables let only Tidemark's own sessions take such locks.
        statement.execute("SET tidemark.writer = on");
        statement.execute(sql);
      }
      pid = connection.unwrap(PGConnection.class).getBackendPID();
    } catch (SQLException e) {
      throw new ProblemException("cannot take a lock on the replica", e.toString(), "");
    }
  }

  /** Stops the one channel that carries the row, as soon as the row changes. */
  public static ReplicaLock onRow(Database replica, String table, long id) {
    String sql = "SELECT FROM %s WHERE id = %d FOR UPDATE".formatted(storageOf(replica, table), id);
    return new ReplicaLock(replica, sql);
  }

  /** Stops all the table's channels, as {@code CREATE INDEX} would. Readers go on. */
  public static ReplicaLock onTable(Database replica, String table) {
    return new ReplicaLock(replica, "LOCK " + storageOf(replica, table) + " IN SHARE MODE");
  }

  /** Where the replica keeps a table's current rows. */
  public static String storageOf(Database replica, String table) {
    if (SiteLayouts.of(replica) == Layout.TABLES) {
      return table;
    }
    return replica.value(
        "SELECT oid::regclass FROM pg_class WHERE relkind = 'r' AND relname ~ '^current_%s_[0-9]+$'"
            .formatted(table));
  }

  public int pid() {
    return pid;
  }

  public boolean blocksAWorker() {
    return blocks("tidemark apply");
  }

  /** Whether a worker has waited so long for it. One that writes early gives up sooner. */
  public boolean blocksAWorkerFor(Duration least) {
    return !replica
        .rows(
            """
            SELECT FROM pg_locks WHERE NOT granted AND pg_blocking_pids(pid) @> ARRAY[%d]
              AND waitstart < clock_timestamp() - interval '%d ms'
            """
                .formatted(pid, least.toMillis()))
        .isEmpty();
  }

  /** Whether a session waits for it whose name begins so. */
  public boolean blocks(String session) {
    return !replica
        .rows(
            "SELECT FROM pg_stat_activity WHERE application_name LIKE '%s%%'".formatted(session)
                + " AND pg_blocking_pids(pid) @> ARRAY[%d]".formatted(pid))
        .isEmpty();
  }

  @Override
  public void close() {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException serverIsGone) {
      // The lock is released with the connection.
    }
  }
}
