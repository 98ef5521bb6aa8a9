package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.time.Duration;
import tidemark.node.base.postgres.Session;

/**
 * Names, finds and terminates the walsenders that read the WAL for one installation of {@link
 * SourceObjects}.
 */
public final class WalReaders {
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(5);

  private WalReaders() {}

  /** Those that Tidemark has in this database count as free, since it may be running. */
  public static long freeWalsenders(Session session) throws SQLException {
    return session.number(
        """
        SELECT current_setting('max_wal_senders')::int - count(*)
        FROM pg_stat_replication JOIN pg_stat_activity a USING (pid)
        WHERE (a.application_name ^@ 'tidemark ' AND a.datname = current_database()) IS NOT TRUE
        """);
  }

  /** The purpose, in {@code application_name}, of a connection that streams the physical WAL. */
  public static String physicalReader(String name) {
    return "physical " + name;
  }

  /** The same for the connection that reads that WAL again. */
  public static String secondReader(String name) {
    return "reread " + name;
  }

  /** How the names of the slot's spare copies begin. */
  public static String sparePrefix(String name) {
    return name + "_second_spare_";
  }

  /** Ends the sessions that keep spare copies of the slot. */
  public static void endSpares(Session session, String name) throws SQLException {
    terminateUntilGone(
        session,
        "SELECT pg_terminate_backend(active_pid), pg_sleep(0.01) FROM pg_replication_slots"
            + " WHERE starts_with(slot_name, ?) AND database = current_database()",
        sparePrefix(name));
  }

  /** Whether either decoder is reading this installation's WAL. */
  public static boolean isBeingRead(Session session, String name) throws SQLException {
    return session.queryBoolean(
        "SELECT active OR EXISTS (SELECT FROM pg_stat_replication WHERE application_name = ?) "
            + SourceObjects.SLOT,
        "tidemark " + physicalReader(name),
        name);
  }

  /**
   * Terminates the walsender that holds the slot, since that of a dead or paused reader would
   * linger. A walsender whose socket is full hangs while it sends its last error, until it is
   * signalled a second time. A reader of the physical WAL does not hold the slot, and is ended too.
   */
  public static void terminateWalsender(Session session, String name) throws SQLException {
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = ? AND usename = session_user"
            + " AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = ? AND database <> current_database())",
        "tidemark " + physicalReader(name),
        name);
    terminateUntilGone(
        session,
        "SELECT pg_terminate_backend(active_pid), pg_sleep(0.01) "
            + SourceObjects.SLOT
            + " AND active",
        name);
  }

  /**
   * Ends the physical walsenders that are older than this session. One whose reader is frozen
   * survives the signal from {@link #terminateWalsender}: it blocks for ever while sending its
   * error message, until it gets another.
   */
  public static void terminateEarlierPhysicalWalsenders(Session session, String name)
      throws SQLException {
    terminateUntilGone(
        session,
        "SELECT pg_terminate_backend(pid), pg_sleep(0.01) FROM pg_stat_activity"
            + " WHERE application_name = ANY (?::text[]) AND usename = session_user AND backend_start <"
            + " (SELECT backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid())",
        "{tidemark %s,tidemark %s}".formatted(physicalReader(name), secondReader(name)));
  }

  /**
   * pg_terminate_backend can wait by itself, but looks only every 100 ms, and signals only once.
   */
  private static void terminateUntilGone(Session session, String terminate, String parameter)
      throws SQLException {
    long deadline = System.nanoTime() + EVICTION_TIMEOUT.toNanos();
    boolean found;
    do {
      found = !session.texts(terminate, parameter).isEmpty();
    } while (found && System.nanoTime() - deadline < 0);
  }
}
