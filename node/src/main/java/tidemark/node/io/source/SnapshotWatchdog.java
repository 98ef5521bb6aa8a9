package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.Map;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Keeps the readers of an exported snapshot out of the way of the source's own statements. It is a
 * loop that runs on the server, so it also acts while this process is frozen or cut off.
 *
 * <ul>
 *   <li>A reader is ended once a statement has waited 200 ms for a table that it has locked. Its
 *       caller should read the piece again.
 *   <li>The snapshot is ended if a statement such as {@code CREATE INDEX CONCURRENTLY} waits for it
 *       while this process has been silent for a second; and after a minute of silence in any case.
 * </ul>
 */
public final class SnapshotWatchdog {
  /** The first key of the advisory lock by which the loop knows its readers: "tr" in ASCII. */
  private static final int READER_LOCK = 0x7472;

  private static final long HEARTBEAT_MILLIS = 250;

  private final Session holder;
  private final int holderPid;
  private final Session heartbeat;
  private volatile boolean stopped;

  /**
   * Takes over the export's holder. The scope fails if the snapshot is ended.
   *
   * @param heartbeat a session outside any transaction; others who use it must synchronize on it
   */
  public SnapshotWatchdog(Scope scope, ExportedSnapshot export, Session heartbeat)
      throws SQLException {
    holder = export.holder();
    holderPid = holder.backendPid();
    this.heartbeat = heartbeat;
    heartbeat.execute("SET idle_session_timeout = '60s'");
    String loop =
        Sql.template(
            SnapshotWatchdog.class,
            "snapshot-watchdog.sql",
            Map.of(
                "heartbeat", Integer.toString(heartbeat.backendPid()),
                "reader_lock", Integer.toString(READER_LOCK)));
    scope.spawn("snapshot watchdog", () -> runOnServer(loop));
    scope.spawn("snapshot heartbeat", this::keepBeating);
  }

  /** Puts a session that will read in the snapshot under the watchdog. */
  public void watch(Session reader) throws SQLException {
    reader.call("SELECT pg_advisory_lock_shared(?, ?)", READER_LOCK, holderPid);
  }

  /** Ends the snapshot without failing the scope. The caller then closes the heartbeat session. */
  void stop() throws SQLException {
    synchronized (heartbeat) {
      stopped = true;
    }
    holder.connection().abort(Runnable::run);
  }

  private void runOnServer(String loop) throws SQLException {
    try {
      holder.execute(loop);
      throw new SQLException(
          "the source ended Tidemark's snapshot, because this process had stopped responding",
          "57P05");
    } catch (SQLException e) {
      if (!stopped) {
        throw e;
      }
    }
  }

  private void keepBeating() throws SQLException, InterruptedException {
    while (true) {
      Thread.sleep(HEARTBEAT_MILLIS);
      synchronized (heartbeat) {
        if (stopped) {
          return;
        }
        heartbeat.ping();
      }
    }
  }
}
