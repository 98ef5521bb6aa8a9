package tidemark.node.base.postgres;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.postgresql.PGStatement;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;

/**
 * Refuses a pooler that shares one server session among its clients, as PgBouncer does in
 * transaction mode. There Tidemark's settings would stay behind for the application, and be missing
 * for its own next statement. The check leaves nothing in the sessions that it borrows.
 */
final class PoolerCheck {
  /** The SQLSTATE of the refusal. */
  static final String SHARED_SESSIONS = "TM003";

  /** Beside other clients, one round can find nothing by chance. */
  private static final int ROUNDS = 30;

  /** The SQLSTATE with which a pooler in statement mode refuses a transaction block. */
  private static final String PROTOCOL_VIOLATION = "08P01";

  /** A pool's mode can be changed while it runs, so the verdict expires. */
  private static final Cache<DatabaseUri, Boolean> PASSED =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(5)).build();

  private PoolerCheck() {}

  /** The process that runs this connection's next statement. It needs no setting. */
  static int backendPid(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(0);
      try (ResultSet row = statement.executeQuery("SELECT pg_catalog.pg_backend_pid()")) {
        row.next();
        return row.getInt(1);
      }
    }
  }

  /**
   * A second client holds a transaction open between two statements of the first. A pooler that
   * shares sessions gives it the first one's session, or gives the first one another. Both are
   * plain connections, since a pooler never shares one for replication.
   */
  static void requireOwnSessions(Scope parent, DatabaseUri uri) throws SQLException {
    if (PASSED.getIfPresent(uri) != null) {
      return;
    }
    DriverSettings settings = DriverSettings.of(uri, "tidemark check", Map.of());
    try (Scope scope = parent.own(new Scope())) {
      Connection first = connect(scope, settings);
      Session second = new Session(connect(scope, settings));
      int own = backendPid(first);
      for (int round = 0; round < ROUNDS; round++) {
        second.execute("BEGIN");
        boolean shared = backendPid(second.connection()) == own || backendPid(first) != own;
        second.execute("ROLLBACK");
        if (shared) {
          throw refusal("transaction");
        }
      }
    } catch (SQLException e) {
      throw PROTOCOL_VIOLATION.equals(e.getSQLState()) && e.getMessage().contains("statement pool")
          ? refusal("statement")
          : e;
    }
    PASSED.put(uri, true);
  }

  private static Connection connect(Scope scope, DriverSettings settings) throws SQLException {
    return scope.ownConnection(DriverManager.getConnection(settings.url(), settings.properties()));
  }

  private static SQLException refusal(String mode) {
    return new SQLException(
        "The address is that of a connection pooler in %s mode, which would share Tidemark's sessions with other clients."
            .formatted(mode),
        SHARED_SESSIONS);
  }
}
