package tidemark.node.io.source.objects;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Closes the source's database with {@code ALLOW_CONNECTIONS false}, which binds superusers too.
 * PostgreSQL takes that statement only from another database.
 *
 * @param session in another database of the source's server
 * @param database the source's
 */
public record SourceStop(Session session, String database) {
  /** A session in {@code template1} holds up {@code CREATE DATABASE}, so that comes last. */
  private static final List<String> OTHER_DATABASES = List.of("postgres", "template1");

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  public static SourceStop connect(Scope scope, DatabaseUri source, String purpose)
      throws SQLException {
    SQLException failure = null;
    for (String other : OTHER_DATABASES) {
      if (other.equals(source.database())) {
        continue;
      }
      Map<String, String> keywords = new HashMap<>(source.keywords());
      keywords.put("dbname", other);
      try {
        Session session = Database.source(new DatabaseUri(keywords)).open(scope, purpose);
        // A statement that we had given up on could still close the database later.
        session.withNetworkTimeout(TIMEOUT).execute("SET lock_timeout = '10s'");
        return new SourceStop(session, source.database());
      } catch (SQLException e) {
        if (Database.isUnavailable(e)) {
          throw e;
        }
        failure = e;
      }
    }
    throw new ProblemException(
        "cannot connect to another database of the source's server",
        "A database is closed, and looked at while it is closed, from another one. "
            + Database.firstLine(failure),
        "Let Tidemark's role connect to one of %s, in pg_hba.conf too.".formatted(OTHER_DATABASES));
  }

  /** Whether a connection failed because the database is closed. */
  public static boolean refused(SQLException failure) {
    return "55000".equals(failure.getSQLState());
  }

  /** The statement that undoes the stop. */
  public static String reopening(String database) {
    return "ALTER DATABASE %s ALLOW_CONNECTIONS true;".formatted(Sql.name(database));
  }

  /**
   * The refusal for a source that is closed. No process opens one that another has closed: a site
   * that is away may take writes.
   */
  public static Problem foundClosed(DatabaseUri source) {
    return new Problem(
        "the source at %s is closed".formatted(source),
        "A planned promotion closes its source. If a site has been promoted, opening the source would leave two writable databases.",
        "If no site has been promoted, or you have given that site up, run this in another database there: "
            + reopening(source.database()));
  }

  /** Changes whenever the database is closed or opened, even if that is changed back. */
  public String version() throws SQLException {
    return session
        .first(
            """
            SELECT concat(d.xmin, '/', s.xmin) FROM pg_database d LEFT JOIN pg_db_role_setting s ON setdatabase = d.oid AND setrole = 0
            WHERE datname = ?
            """,
            row -> row.getString(1),
            database)
        .orElse("dropped");
  }

  /**
   * Closes the database, and names the transaction before it commits, so that the caller can undo a
   * commit whose answer is lost. The commit waits for no standby: it would outlive a kill, unseen,
   * and close the source whenever the standby came back.
   */
  public void close(Consumer<String> beforeCommit) throws SQLException {
    session.execute(
        "BEGIN; ALTER DATABASE %s ALLOW_CONNECTIONS false".formatted(Sql.name(database)));
    beforeCommit.accept(closedBy().orElseThrow());
    session.execute("COMMIT");
  }

  /** The transaction that last altered the database, if that is closed. */
  public Optional<String> closedBy() throws SQLException {
    return session.first(
        "SELECT xmin::text FROM pg_database WHERE datname = ? AND NOT datallowconn",
        row -> row.getString(1),
        database);
  }

  public void reopen() throws SQLException {
    session.execute(reopening(database));
  }
}
