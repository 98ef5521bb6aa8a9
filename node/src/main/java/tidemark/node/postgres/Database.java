package tidemark.node.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import tidemark.core.Problem;
import tidemark.node.config.DatabaseUri;
import tidemark.node.task.Scope;

/** Opens sessions that all spell values alike, whatever the server's defaults are. */
public final class Database {
  /** Values travel as text, so both sides must agree on every setting that shapes text. */
  private static final String SESSION =
      """
      SET search_path = pg_catalog; SET DateStyle = ISO; SET IntervalStyle = postgres;
      SET TimeZone = UTC; SET extra_float_digits = 3; SET bytea_output = hex; SET lc_monetary = 'C';
      SET xmloption = content; SET array_nulls = on; SET standard_conforming_strings = on;
      SET quote_all_identifiers = off; SET row_security = off; SET jit = off;
      SET statement_timeout = 0; SET lock_timeout = 0; SET idle_session_timeout = 0;
      SET idle_in_transaction_session_timeout = 0; SET default_transaction_read_only = off;
      SET default_transaction_isolation = 'read committed'; SET synchronous_commit = on;
      SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout'
      """;

  private static final int OLDEST_VERSION = 15;

  private final String role;
  private final DatabaseUri uri;

  /** {@code role} is what messages call it: the source or the replica. */
  public Database(String role, DatabaseUri uri) {
    this.role = role;
    this.uri = uri;
  }

  /** A session in autocommit, shown in {@code pg_stat_activity} as "tidemark PURPOSE". */
  public Session open(Scope scope, String purpose) throws SQLException {
    return open(scope, purpose, Map.of());
  }

  public Session open(Scope scope, String purpose, Map<String, String> driverSettings)
      throws SQLException {
    Properties properties = new Properties();
    for (String same :
        List.of("user", "password", "sslmode", "sslrootcert", "sslcert", "sslkey", "options")) {
      Optional.ofNullable(uri.keywords().get(same)).ifPresent(v -> properties.put(same, v));
    }
    String timeout = uri.keywords().getOrDefault("connect_timeout", "10");
    properties.put("connectTimeout", timeout);
    properties.put("loginTimeout", timeout);
    properties.put("ApplicationName", "tidemark " + purpose);
    properties.put("assumeMinServerVersion", "10");
    properties.put("tcpKeepAlive", "true");
    properties.put("prepareThreshold", "1");
    properties.put("logServerErrorDetail", "false");
    properties.put("socketFactory", AbortableSockets.class.getName());
    properties.put("channelBinding", uri.keywords().getOrDefault("channel_binding", "prefer"));
    if (uri.hasSeveralHosts()) {
      properties.put("targetServerType", "primary");
      // A host that does not answer must leave time for the next.
      properties.remove("loginTimeout");
      properties.put("socketTimeout", timeout);
    }
    properties.putAll(driverSettings);
    String url =
        "jdbc:postgresql://" + uri.address() + "/" + URLEncoder.encode(uri.database(), UTF_8);
    Session session =
        new Session(scope.ownConnection(DriverManager.getConnection(url, properties)));
    int version = session.connection().getMetaData().getDatabaseMajorVersion();
    if (version < OLDEST_VERSION) {
      throw new SQLException("it runs PostgreSQL " + version, "0A000");
    }
    session.execute(SESSION);
    return session.impatient(Duration.ZERO);
  }

  /** Whether the server may just be down for now, as opposed to being given wrongly. */
  public static boolean isAway(SQLException failure) {
    String state = Objects.toString(failure.getSQLState(), "08");
    return (state.startsWith("08") && !state.equals("08004")) || state.startsWith("57P");
  }

  /** Whether a statement gave up waiting for a lock, or was chosen to end a deadlock. */
  public static boolean isLockWait(SQLException failure) {
    return "55P03".equals(failure.getSQLState()) || "40P01".equals(failure.getSQLState());
  }

  public Problem cannotUse(SQLException failure) {
    String hint =
        switch (Objects.toString(failure.getSQLState(), "")) {
          case "28P01", "08004" -> "Put the right password in the URI, PGPASSWORD or ~/.pgpass.";
          case "28000" -> "Check the user's name, and that pg_hba.conf lets it in.";
          case "3D000" ->
              "Check the name, or run: CREATE DATABASE %s;".formatted(Sql.name(uri.database()));
          case "0A000" -> "Tidemark needs PostgreSQL " + OLDEST_VERSION + " or newer.";
          case "42501" -> "Connect as a user with more rights.";
          default ->
              failure.getMessage() != null
                      && failure.getMessage().matches("(?s).*(SSL|ertificate|PgjdbcHostname).*")
                  ? "Check sslmode and sslrootcert, and that the server's certificate names this host."
                  : "Check the host and port, and that the server is running.";
        };
    return new Problem("cannot use the " + role + " at " + uri, failure.getMessage(), hint);
  }

  public DatabaseUri uri() {
    return uri;
  }
}
