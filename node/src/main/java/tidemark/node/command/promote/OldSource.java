package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.DefinitionReader;
import tidemark.node.io.definitions.DefinitionReading;
import tidemark.node.io.sequence.SequenceReader;
import tidemark.node.io.sequence.SequenceReading;

/** The source of a planned promotion, which has to stop taking writes. */
final class OldSource {
  /**
   * The clients, other than Tidemark, that connected before a given time. Not every role may see
   * when a client connected.
   */
  private static final String EARLIER =
      """
      SELECT pid::text FROM pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL
        AND coalesce(backend_type = 'client backend' AND backend_start < ?::timestamptz, true) AND application_name !~ '^tidemark '
      """;

  private static final Duration DDL_TIMEOUT = Duration.ofSeconds(30);

  private final Session session;
  private final String database;
  private String stoppedAt = "infinity";
  private boolean stoppedByUs;

  OldSource(Scope scope, DatabaseUri uri) {
    database = Sql.name(uri.database());
    Database source = Database.source(uri);
    try {
      session = source.open(scope, "promote");
    } catch (SQLException e) {
      throw new ProblemException(
          source.cannotUse(e).message(),
          e.getMessage(),
          "A planned promotion needs the source. If it is gone for good, add --source-lost.");
    }
  }

  void checkCanStop() throws SQLException {
    if (!mayStopWriters() && !(isReadOnly() && session.texts(EARLIER, stoppedAt).isEmpty())) {
      throw new ProblemException(
          "Tidemark's role may not stop the source's writers",
          "The role has to own the database, and to be a member of pg_signal_backend and pg_read_all_stats.",
          "Have an administrator run this, disconnect all clients, and try again: "
              + setting("SET", " = on"));
    }
  }

  /** Tries the read-only setting and rolls it back. */
  private boolean mayStopWriters() throws SQLException {
    try {
      session.execute("BEGIN; " + setting("SET", " = on"));
      return session.queryBoolean(
          "SELECT pg_has_role('pg_signal_backend', 'USAGE') AND pg_has_role('pg_read_all_stats', 'USAGE')");
    } catch (SQLException e) {
      if (!Database.isDenied(e)) {
        throw e;
      }
      return false;
    } finally {
      session.execute("ROLLBACK");
    }
  }

  /** An LSN that covers all that has committed, and that capture is sure to pass. */
  Lsn endOfWal() throws SQLException {
    return session.lsn("SELECT pg_logical_emit_message(true, 'tidemark promote', '')::text");
  }

  /** Makes new sessions read-only, and then terminates the older ones. */
  void stopWrites() throws SQLException {
    if (!isReadOnly()) {
      session.execute(setting("SET", " = on"));
      stoppedByUs = true;
    }
    stoppedAt = session.text("SELECT clock_timestamp()::text");
    endEarlierSessions();
    if (session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())")) {
      throw new ProblemException(
          "the source has prepared transactions",
          "Those transactions could still commit there, and would be lost.",
          "Finish those in pg_prepared_xacts, and try again.");
    }
  }

  /** Returns whether there were any. One that was just connecting may be missed the first time. */
  boolean endEarlierSessions() throws SQLException {
    boolean any = false;
    while (session.queryBoolean(
        "SELECT count(pg_terminate_backend(pid::int)) > 0 FROM (" + EARLIER + ") clients",
        stoppedAt)) {
      any = true;
      session.execute("SELECT pg_sleep(0.02)");
    }
    return any;
  }

  void allowWrites() throws SQLException {
    if (stoppedByUs) {
      session.execute(setting("RESET", ""));
    }
  }

  /**
   * All current definitions. This retries, since autovacuum and Tidemark itself may still lock a
   * table briefly.
   */
  String definitions() throws SQLException, InterruptedException {
    DefinitionReader reader = new DefinitionReader(session);
    try {
      for (long since = System.nanoTime(); System.nanoTime() - since < DDL_TIMEOUT.toNanos(); ) {
        Optional<DefinitionReading> reading = reader.tryRead().filter(DefinitionReading::isExact);
        if (reading.isPresent()) {
          return reading.get().body();
        }
        Thread.sleep(100);
      }
    } finally {
      session.execute("SET lock_timeout = 0");
    }
    throw new ProblemException(
        "cannot read the source's definitions",
        "Although it is read-only by default now, a session keeps changing or locking its tables.",
        "Find that session in pg_locks, end it, and try again.");
  }

  SequenceReading sequences() throws SQLException {
    return new SequenceReader(session).next();
  }

  private boolean isReadOnly() throws SQLException {
    return session.queryBoolean(
        """
        SELECT 'default_transaction_read_only=on' = ANY (setconfig) FROM pg_db_role_setting
        JOIN pg_database d ON d.oid = setdatabase WHERE datname = current_database() AND setrole = 0
        """);
  }

  private String setting(String verb, String value) {
    return "ALTER DATABASE %s %s default_transaction_read_only%s".formatted(database, verb, value);
  }
}
