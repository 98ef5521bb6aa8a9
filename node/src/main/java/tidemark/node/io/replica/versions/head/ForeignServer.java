package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/** A head's connection to one copy: a {@code postgres_fdw} server, with its user mapping. */
public record ForeignServer(Session session, String name) {
  /** Where the copy is, and all that its URI demands of a connection. */
  public static final List<String> SERVER_KEYWORDS =
      List.of(
          "host",
          "port",
          "dbname",
          "sslmode",
          "sslrootcert",
          "sslcert",
          "sslkey",
          "channel_binding",
          "require_auth",
          "gssencmode",
          "krbsrvname");

  public static final List<String> LOGIN_KEYWORDS = List.of("user", "password");

  /**
   * A condition on a copy's {@code pg_stat_activity}: the sessions of heads that our role may end.
   * A reader can rename its own with {@code postgres_fdw.application_name}, so they are also known
   * by their last statement.
   */
  public static final String READERS_SESSIONS =
      "pg_has_role(usesysid, 'USAGE') AND (application_name = 'tidemark reader' OR usename = session_user AND query ~ '^("
          + "(START|COMMIT|ABORT) TRANSACTION|DEALLOCATE ALL$|EXPLAIN SELECT |(RELEASE |ROLLBACK TO )?SAVEPOINT s[0-9]"
          + "|(DECLARE|CLOSE|FETCH [0-9]+ FROM|MOVE BACKWARD ALL IN) c[0-9])')";

  /**
   * The same for those that {@code postgres_fdw} is still setting up, or whose statements the
   * server does not track. That may fit an operator's new session too.
   */
  public static final String UNTOLD_SESSIONS =
      "usename = session_user AND NOT application_name ^@ 'tidemark ' AND backend_type = 'client backend'"
          + " AND query ~ '^($|SET (search_path = pg_catalog$|timezone = |datestyle = ISO$|intervalstyle = postgres$|extra_float_digits = 3$))'";

  /**
   * Estimates are asked of the shards, since the guard keeps a foreign table from being analyzed.
   */
  private static final String SERVER_OPTIONS =
      "use_remote_estimate 'true', async_capable 'true', fetch_size '5000', updatable 'false',"
          + " parallel_commit 'true', connect_timeout '2',"
          + " keepalives_idle '5', keepalives_interval '5', keepalives_count '5',"
          + " application_name 'tidemark reader'";

  /** The first names an object without which the copy refuses the connection. */
  private static final String REMOTE_SETTINGS =
      "-c default_text_search_config=%s"
          // The arrays in a reader's conditions are sent as text.
          + " -c array_nulls=on"
          // The copy must notice a head that is gone: its snapshots would keep old rows for hours.
          + " -c tcp_keepalives_idle=10 -c tcp_keepalives_interval=5 -c tcp_keepalives_count=3"
          + " -c tcp_user_timeout=60000";

  /**
   * How long a copy may leave packets unacknowledged, which Linux counts from the second
   * retransmission, after 0.4 s. Nothing else frees a reader in the middle of a statement, so the
   * timeout is short where there is another copy to try.
   */
  private static final int UNACKNOWLEDGED_MILLIS = 3000;

  private static final int UNACKNOWLEDGED_MILLIS_WITH_A_SPARE = 100;

  /** The options of all of a head's servers, by name, in one round trip. */
  static Map<String, Map<String, String>> allOptions(Session session) throws SQLException {
    return optionsLike(session, "%");
  }

  /** Call it in a transaction: the address and the login must change together. */
  void pointAt(Copy copy) throws SQLException {
    Map<String, String> options = optionsLike(session, name).getOrDefault(name, Map.of());
    // Any ALTER, even to the same values, makes every reader reconnect and plan again.
    if (!pointsAt(copy, options)) {
      Map<String, String> wanted = copy.uri().keywordsWithPassword();
      // The mapping is changed in place: a reader that has just looked it up would miss a new one.
      session.execute(
          "ALTER SERVER %1$s OPTIONS (%2$s); ALTER USER MAPPING FOR CURRENT_USER SERVER %1$s OPTIONS (%3$s)"
              .formatted(
                  name,
                  changes(SERVER_KEYWORDS, wanted, options.keySet()),
                  changes(LOGIN_KEYWORDS, wanted, options.keySet())));
    }
  }

  /** Makes a copy that lacks the marker refuse new connections. Readers reconnect. */
  void require(String marker) throws SQLException {
    String settings = REMOTE_SETTINGS.formatted(marker);
    if (!settings.equals(optionsLike(session, name).getOrDefault(name, Map.of()).get("options"))) {
      session.execute(
          "ALTER SERVER %s OPTIONS (SET options %s)".formatted(name, Sql.literal(settings)));
    }
  }

  /** The copies that this database reads, one of each shard; none unless it is a head. */
  public static List<DatabaseUri> copiesRead(Session session) throws SQLException {
    return copiesBehind(session, "tidemark_\\d+");
  }

  /** All copies that its site had when this head was last active. */
  public static List<DatabaseUri> copiesProbed(Session session) throws SQLException {
    return copiesBehind(session, "tidemark_probe_\\d+");
  }

  private static List<DatabaseUri> copiesBehind(Session session, String servers)
      throws SQLException {
    List<DatabaseUri> copies = new ArrayList<>();
    allOptions(session)
        .forEach(
            (name, options) -> {
              options
                  .keySet()
                  .removeIf(key -> !SERVER_KEYWORDS.contains(key) && !LOGIN_KEYWORDS.contains(key));
              if (name.matches(servers) && options.containsKey("host")) {
                copies.add(new DatabaseUri(options));
              }
            });
    return copies;
  }

  static String create(String name, String marker, boolean hasSpare) {
    return ("CREATE SERVER IF NOT EXISTS %1$s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (%2$s, tcp_user_timeout '%3$d', options '%4$s');"
            + " SELECT tidemark_data.require_own_server('%1$s');"
            + " CREATE USER MAPPING IF NOT EXISTS FOR CURRENT_USER SERVER %1$s;")
        .formatted(
            name,
            SERVER_OPTIONS,
            hasSpare ? UNACKNOWLEDGED_MILLIS_WITH_A_SPARE : UNACKNOWLEDGED_MILLIS,
            REMOTE_SETTINGS.formatted(marker));
  }

  static boolean pointsAt(Copy copy, Map<String, String> options) {
    Map<String, String> keywords = copy.uri().keywordsWithPassword();
    return Stream.concat(SERVER_KEYWORDS.stream(), LOGIN_KEYWORDS.stream())
        .allMatch(key -> Objects.equals(options.get(key), keywords.get(key)));
  }

  static boolean hasAddressOf(Copy copy, Map<String, String> options) {
    return SERVER_KEYWORDS.stream()
        .allMatch(key -> Objects.equals(options.get(key), copy.uri().keywords().get(key)));
  }

  private static String changes(
      List<String> names, Map<String, String> wanted, Collection<String> current) {
    List<String> changes = new ArrayList<>();
    for (String name : names) {
      if (wanted.containsKey(name)) {
        changes.add(
            (current.contains(name) ? "SET " : "ADD ")
                + name
                + " "
                + Sql.literal(wanted.get(name)));
      } else if (current.contains(name)) {
        changes.add("DROP " + name);
      }
    }
    return String.join(", ", changes);
  }

  static String nameOf(int shard) {
    return "tidemark_" + shard;
  }

  private static Map<String, Map<String, String>> optionsLike(Session session, String pattern)
      throws SQLException {
    Map<String, Map<String, String>> servers = new HashMap<>();
    session
        .list(
            "SELECT srvname, option_name, option_value FROM pg_foreign_server JOIN pg_user_mappings USING (srvname),"
                + " pg_options_to_table(srvoptions || umoptions) WHERE srvname LIKE ? AND usename = current_user",
            row -> List.of(row.getString(1), row.getString(2), row.getString(3)),
            pattern)
        .forEach(
            option ->
                servers
                    .computeIfAbsent(option.get(0), server -> new HashMap<>())
                    .put(option.get(1), option.get(2)));
    return servers;
  }
}
