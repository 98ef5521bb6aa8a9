package tidemark.node.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.promote.convert.ForeignTables;
import tidemark.node.promote.convert.Phase;
import tidemark.node.promote.convert.Steps;

/** A head's ways to its shards: those that it had as a replica, and those that it gets. */
final class HeadSteps {
  private static final Set<String> SERVER =
      Set.of("host", "port", "dbname", "sslmode", "sslrootcert", "sslcert", "sslkey");
  private static final Set<String> LOGIN = Set.of("user", "password");

  private HeadSteps() {}

  /** The copies that this database reads, if it is a head. */
  static List<DatabaseUri> shardsOf(Session session) throws SQLException {
    Map<String, Map<String, String>> servers = new HashMap<>();
    session.list(
        """
        SELECT srvname, option_name, option_value FROM pg_foreign_server JOIN pg_user_mappings USING (srvname),
               pg_options_to_table(srvoptions || umoptions)
        WHERE srvname ~ '^tidemark_\\d+$' AND usename = current_user
        """,
        row ->
            servers
                .computeIfAbsent(row.getString(1), name -> new HashMap<>())
                .put(row.getString(2), row.getString(3)));
    List<DatabaseUri> uris = new ArrayList<>();
    for (Map<String, String> keywords : servers.values()) {
      keywords.keySet().removeIf(name -> !SERVER.contains(name) && !LOGIN.contains(name));
      if (keywords.containsKey("host")) {
        uris.add(new DatabaseUri(keywords));
      }
    }
    return uris;
  }

  /**
   * All roles reach the shards as Tidemark's user did, and only through the head's tables, where
   * their own rights are checked.
   */
  static void connect(Steps steps, DatabaseUri head, List<Server> shards) {
    for (Server shard : shards) {
      steps.require(
          Phase.CONVERT,
          "the way to shard " + shard.shard().number(),
          """
          CREATE SERVER %1$s FOREIGN DATA WRAPPER postgres_fdw OPTIONS (%2$s, use_remote_estimate 'true', fetch_size '5000');
          CREATE USER MAPPING FOR PUBLIC SERVER %1$s OPTIONS (%3$s, password_required 'false')"""
              .formatted(
                  ForeignTables.server(shard.shard().number()),
                  options(shard.uri(), SERVER),
                  options(shard.uri(), LOGIN)));
    }
    steps.require(
        Phase.OPEN,
        "the head's settings",
        ("ALTER DATABASE %1$s RESET default_transaction_read_only;"
                + " ALTER DATABASE %1$s RESET default_transaction_isolation")
            .formatted(Sql.name(head.database())));
    steps.note(
        "Write through the head. A transaction that writes on several shards is not atomic across"
            + " them, and an update that would move a row to another shard fails.");
  }

  /** Clients that ask for a writable server then pass over it. */
  static void retire(Server head) throws SQLException {
    head.session()
        .execute(
            "ALTER DATABASE %s SET default_transaction_read_only = on"
                .formatted(Sql.name(head.uri().database())));
  }

  private static String options(DatabaseUri uri, Set<String> names) {
    return uri.keywordsWithPassword().entrySet().stream()
        .filter(keyword -> names.contains(keyword.getKey()))
        .map(keyword -> Sql.name(keyword.getKey()) + " " + Sql.literal(keyword.getValue()))
        .collect(Collectors.joining(", "));
  }
}
