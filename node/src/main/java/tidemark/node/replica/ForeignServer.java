package tidemark.node.replica;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import tidemark.node.config.Copy;
import tidemark.node.postgres.Session;

/** One of a head's ways to a copy. */
record ForeignServer(Session session, String name) {
  boolean leadsTo(Copy copy) throws SQLException {
    return HeadLayout.pointsAt(copy, options());
  }

  /** Call it in a transaction: the address and the login must change together. */
  void pointAt(Copy copy) throws SQLException {
    Map<String, String> options = options();
    // Any change, even to the same, makes every reader connect and plan again.
    if (!HeadLayout.pointsAt(copy, options)) {
      session.execute(HeadLayout.pointAt(name, copy, options.keySet()));
    }
  }

  private Map<String, String> options() throws SQLException {
    Map<String, String> options = new HashMap<>();
    session
        .list(
            "SELECT option_name, option_value FROM pg_foreign_server JOIN pg_user_mappings USING (srvname),"
                + " pg_options_to_table(srvoptions || umoptions) WHERE srvname = ? AND usename = current_user",
            row -> Map.entry(row.getString(1), row.getString(2)),
            name)
        .forEach(option -> options.put(option.getKey(), option.getValue()));
    return options;
  }
}
