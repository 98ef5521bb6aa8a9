package tidemark.node.replica.head;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Session;

/** One of a head's ways to a copy. */
record ForeignServer(Session session, String name) {
  /** The options of all of a head's servers, by name, in one round trip. */
  static Map<String, Map<String, String>> allOptions(Session session) throws SQLException {
    return optionsLike(session, "%");
  }

  /** Call it in a transaction: the address and the login must change together. */
  void pointAt(Copy copy) throws SQLException {
    Map<String, String> options = optionsLike(session, name).getOrDefault(name, Map.of());
    // Any change, even to the same, makes every reader connect and plan again.
    if (!HeadLayout.pointsAt(copy, options)) {
      session.execute(HeadLayout.pointAt(name, copy, options.keySet()));
    }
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
