package tidemark.node.io.replica.layout;

import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The types that hold text on a server, in place of those that it cannot have. Only the server
 * knows them all, since it decides by itself whether it can install an extension.
 */
public final class StandInTypes {
  static final String QUERY = Sql.load(StandInTypes.class, "stand-ins.sql");

  private StandInTypes() {}

  /** The reason for each, by the type's qualified name. */
  public static Map<String, String> on(Session session) throws SQLException {
    return session.list(QUERY, row -> Map.entry(row.getString(1), row.getString(2))).stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
