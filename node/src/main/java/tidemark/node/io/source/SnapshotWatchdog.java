package tidemark.node.io.source;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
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
 *   <li>It is also ended if such a statement waits while nothing has been read for ten seconds.
 * </ul>
 */
public final class SnapshotWatchdog {
  /** The first key of the advisory lock by which the loop knows its readers: "tr" in ASCII. */
  private static final int READER_LOCK = 0x7472;

  private static final long HEARTBEAT_MILLIS = 250;

  private static final Duration IDLE_LIMIT = Duration.ofSeconds(10);

  /** The SQLSTATE with which the scope fails if the snapshot has been ended. */
  public static final String GAVE_WAY = "57P05";

  private static final String WAITERS = Sql.load(SnapshotWatchdog.class, "snapshot-waiters.sql");

  private static final String ANY_AT_WORK =
      "SELECT bool_or(coalesce(wait_event_type, '') NOT IN ('Client', 'Lock'))"
          + " FROM pg_stat_get_activity(NULL) WHERE pid = ANY (?)";

  private final Session holder;
  private final int holderPid;
  private final Session heartbeat;
  private final Set<Integer> readers = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;
  private volatile boolean hasRead;
  private volatile String cause = "this process had stopped responding";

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
    readers.add(reader.backendPid());
  }

  /** Call whenever a reader has got rows, or the way has been cleared for more. */
  public void rowsMoved() {
    if (!hasRead) {
      hasRead = true;
    }
  }

  /** Whether a statement on the source is waiting for the snapshot to end. */
  boolean isWaitedFor() throws SQLException {
    int[] pids = IntStream.concat(IntStream.of(holderPid), readerPids()).toArray();
    synchronized (heartbeat) {
      return heartbeat.queryBoolean(WAITERS, (Object) pids);
    }
  }

  private IntStream readerPids() {
    return readers.stream().mapToInt(Integer::intValue);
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
      throw new SQLException("the source ended Tidemark's snapshot, because " + cause, GAVE_WAY);
    } catch (SQLException e) {
      if (!stopped) {
        throw e;
      }
    }
  }

  private void keepBeating() throws SQLException, InterruptedException {
    for (long movedNanos = System.nanoTime(); ; ) {
      Thread.sleep(HEARTBEAT_MILLIS);
      synchronized (heartbeat) {
        if (stopped) {
          return;
        }
        if (heartbeat.queryBoolean(ANY_AT_WORK, (Object) readerPids().toArray()) || hasRead) {
          hasRead = false;
          movedNanos = System.nanoTime();
        } else if (System.nanoTime() - movedNanos > IDLE_LIMIT.toNanos() && isWaitedFor()) {
          cause = "no rows were being read in it, and a statement was waiting for it";
          heartbeat.connection().abort(Runnable::run); // This ends the loop on the server.
          return;
        }
      }
    }
  }
}
