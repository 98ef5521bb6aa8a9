package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.ProblemException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The sessions on one server that a promotion has to end.
 *
 * @param monitorPid the process of the promotion's second session, which is spared
 */
record OtherSessions(DatabaseUri uri, Session session, int monitorPid) {
  private static final long READERS_GRACE_NANOS = Duration.ofMillis(300).toNanos();
  private static final long READERS_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

  /**
   * Terminates those of Tidemark's nodes and commands, and waits until they have gone. An
   * autovacuum would hold up the conversion, and goes too.
   */
  void endTidemarks() throws SQLException {
    String theirs =
        """
        SELECT pid::text FROM pg_stat_activity WHERE datname = current_database() AND pid NOT IN (pg_backend_pid(), ?)
          AND (application_name ~ '^tidemark ' AND pg_has_role(usesysid, 'USAGE')
            OR backend_type = 'autovacuum worker' AND current_setting('is_superuser')::bool)
          AND backend_start < ?::timestamptz
        """;
    String now = session.text("SELECT clock_timestamp()::text");
    long started = System.nanoTime();
    for (List<String> pids = session.texts(theirs, monitorPid, now);
        !pids.isEmpty();
        pids = session.texts(theirs, monitorPid, now)) {
      if (System.nanoTime() - started > READERS_TIMEOUT_NANOS) {
        throw new ProblemException(
            "Tidemark's sessions on %s do not end".formatted(uri),
            "Those are the processes %s. On a head, one may be connecting to a copy that is frozen."
                .formatted(pids),
            "Stop any such copy, or restart this server, and run \"tidemark promote\" again.");
      }
      end(session, pids);
      session.execute("SELECT pg_sleep(0.005)");
    }
  }

  /**
   * Waits briefly for the snapshots that are open now to end, and then terminates their sessions.
   * They would see the tables as they were before the rewind, with no view to hide that. Sessions
   * that have used a cut-off or pin are terminated at once, since they would go on at the present.
   */
  void awaitOrEndReaders() throws SQLException, InterruptedException {
    String atCutoffs = Sql.load(OtherSessions.class, "readers-of-cutoffs.sql");
    end(session, session.texts(atCutoffs));
    String open =
        atCutoffs
            + """
        UNION ALL
        SELECT pid || ' ' || virtualxid FROM pg_stat_activity JOIN pg_locks USING (pid)
        WHERE datname = current_database() AND backend_xmin IS NOT NULL AND virtualxid = virtualtransaction
          AND usesysid IS NOT NULL AND backend_type IS DISTINCT FROM 'walsender' AND pid NOT IN (pg_backend_pid(), ?)
        """;
    List<String> old = new ArrayList<>(session.texts(open, monitorPid));
    for (long started = System.nanoTime(); !old.isEmpty(); ) {
      List<String> pids = old.stream().map(each -> each.split(" ", -1)[0]).toList();
      if (System.nanoTime() - started > READERS_TIMEOUT_NANOS) {
        throw new ProblemException(
            "readers with old snapshots hold up the promotion of " + uri,
            "The readers are the processes " + pids + ", and this user may not end them.",
            "End them, and run \"tidemark promote\" again.");
      } else if (System.nanoTime() - started > READERS_GRACE_NANOS) {
        end(session, pids);
      }
      Thread.sleep(5);
      old.retainAll(session.texts(open, monitorPid));
    }
  }

  /** Terminates the sessions, except those that this user may not terminate. */
  static void end(Session session, List<String> pids) throws SQLException {
    if (pids.isEmpty()) {
      return;
    }
    try {
      session.call(
          "SELECT pg_terminate_backend(unnest(?::text[])::int)",
          (Object) pids.toArray(String[]::new));
    } catch (SQLException e) {
      if (!"42501".equals(e.getSQLState())) {
        throw e;
      }
      for (String pid : pids.size() > 1 ? pids : List.<String>of()) {
        end(session, List.of(pid));
      }
    }
  }
}
