package tidemark.node.replica;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Moment;
import tidemark.node.config.Copy;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.task.Scope;

/** The gate's connection to one head. */
public final class HeadSession {
  private static final Duration SILENCE_WITH_A_SPARE = Duration.ofSeconds(2);
  private static final Duration SILENCE = Duration.ofMinutes(1);

  private final Session session;

  /** Connects, and installs the head if its database is empty. */
  public HeadSession(Scope scope, DatabaseUri uri, HeadLayout layout) throws SQLException {
    Duration silence = layout.site().heads().size() > 1 ? SILENCE_WITH_A_SPARE : SILENCE;
    String seconds = Long.toString(silence.toSeconds());
    session =
        new Database("head", uri)
            .open(scope, "head", Map.of("socketTimeout", seconds, "loginTimeout", seconds));
    session.execute(
        "SET client_min_messages = error; BEGIN; SELECT pg_advisory_xact_lock(hashtext('tidemark head'))");
    if (!session.holds("SELECT to_regclass('tidemark_data.head') IS NOT NULL")
        && new Installation(session).contents().isEmpty()) {
      session.impatient(SILENCE).execute(layout.install());
    }
    session.impatient(silence).execute("COMMIT");
    if (!session.holds("SELECT to_regclass('tidemark_data.head') IS NOT NULL")
        || !session.holds("SELECT replicator = ? FROM tidemark_data.head", layout.replicator())) {
      throw new ProblemException(
          "the head at " + uri + " is not empty",
          "It is not a head of this replicator.",
          "Give it a new database.");
    }
    // Queues that were rebuilt come with a new count of turns, as on the shards.
    session.call(
        "WITH rebuilt AS (UPDATE tidemark_data.head SET queues = ? WHERE queues <> ? RETURNING 1)"
            + " UPDATE tidemark.consistent SET epoch = 0 FROM rebuilt",
        layout.queues(),
        layout.queues());
  }

  /** Begins a turn as the active head, not yet serving. It shuts out the gates of earlier turns. */
  public Moment activate(long epoch) throws SQLException {
    session.execute("BEGIN");
    Moment consistent =
        update("UPDATE tidemark.consistent SET epoch = ? WHERE epoch < ?", epoch, epoch);
    session.execute(
        "DELETE FROM tidemark.serving; ALTER DATABASE %s RESET default_transaction_read_only; COMMIT"
            .formatted(Sql.name(session.text("SELECT current_database()"))));
    return consistent;
  }

  public void ping() throws SQLException {
    session.call("SELECT");
  }

  public void standBy(long activeEpoch) throws SQLException {
    session.call("SELECT tidemark_data.stand_by(?)", activeEpoch);
  }

  /** Sends new reads of the copy's shard to it. Any copy is safe: one that is behind refuses. */
  public void readFrom(Copy copy) throws SQLException {
    List<String> options =
        session.texts(
            "SELECT option_name FROM pg_foreign_server JOIN pg_user_mappings USING (srvname),"
                + " pg_options_to_table(srvoptions || umoptions) WHERE srvname = ? AND usename = current_user",
            HeadLayout.server(copy.shard().number()));
    session.execute("BEGIN; " + HeadLayout.pointAt(copy, options) + "; COMMIT");
  }

  /** Ends the readers that have been waiting for a shard since before this long ago. */
  public void endHungReaders(Duration since) throws SQLException {
    session.call(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database()"
            + " AND state = 'active' AND (wait_event_type = 'Extension' OR wait_event = 'AppendReady')"
            + " AND xact_start < now() - ? * interval '1 ms'",
        since.toMillis());
  }

  public Moment publish(long epoch, Moment reached) throws SQLException {
    return update(
        "UPDATE tidemark.consistent SET lsn = greatest(lsn, ?), micros = greatest(micros, ?) WHERE epoch = ?",
        reached.lsn().bits(),
        reached.micros(),
        epoch);
  }

  /**
   * Lets readers in, for the length of the lease or else until the server next starts. The lease is
   * counted from a time that the head has already told us: a request that lay in a paused head's
   * socket must not open it when it wakes.
   */
  public void serve(long epoch, Optional<Duration> lease) throws SQLException {
    double now = session.first("SELECT tidemark.uptime()", row -> row.getDouble(1)).orElseThrow();
    session.call(
        "SELECT tidemark_data.serve(?, ?)",
        epoch,
        lease.map(length -> now + length.toMillis() / 1e3).orElse(Double.POSITIVE_INFINITY));
  }

  private Moment update(String statement, Object... parameters) throws SQLException {
    return session
        .first(statement + " RETURNING lsn, micros", PublishSession::consistent, parameters)
        .orElseThrow(() -> new SQLException("another gate has taken this head over", "40001"));
  }
}
