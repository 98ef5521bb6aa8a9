package tidemark.node.io.replica.storage;

import java.util.List;
import java.util.stream.Collectors;
import tidemark.node.base.postgres.Sql;

/**
 * Statements that take back what {@code ALTER DEFAULT PRIVILEGES} has granted on one of Tidemark's
 * own objects. They belong in the transaction that creates it; see {@code make-private.sql}.
 */
public final class PrivateObjects {
  private PrivateObjects() {}

  public static String relation(String name) {
    return relations(List.of(name));
  }

  public static String relations(List<String> names) {
    return names.stream()
        .map(Sql::literal)
        .collect(Collectors.joining(", ", "SELECT tidemark.make_private(", ")"));
  }

  /** Creates the schema too, unless Tidemark has done so before. */
  public static String createSchema(String name) {
    return "CREATE SCHEMA IF NOT EXISTS %s; SELECT tidemark.make_schema_private(%s)"
        .formatted(name, Sql.literal(name));
  }
}
