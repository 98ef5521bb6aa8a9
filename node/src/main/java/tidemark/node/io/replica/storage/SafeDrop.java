package tidemark.node.io.replica.storage;

import tidemark.node.base.postgres.Sql;

/**
 * Statements that drop one of Tidemark's objects on a replica, along with those of Tidemark's that
 * depend on it. They fail with SQLSTATE 2BP01, and name it, if a user's own table, view or function
 * would be dropped or changed too. Nothing else may say {@code CASCADE} there; see {@code
 * safe-drop.sql}.
 */
public final class SafeDrop {
  private SafeDrop() {}

  /** Does nothing if there is no such object. {@code kind} is as in {@code DROP kind name}. */
  public static String of(String kind, String name) {
    return "SELECT tidemark.safe_drop(%s, %s)".formatted(Sql.literal(kind), Sql.literal(name));
  }

  /**
   * For a {@code FUNCTION}, {@code TYPE} or {@code VIEW} that a schema change makes anew. It never
   * fails for a user's object, and retires what that depends on.
   */
  public static String orRetire(String kind, String name) {
    return "SELECT tidemark_data.discard(%s, %s)".formatted(Sql.literal(kind), Sql.literal(name));
  }

  /** {@code column} is not quoted. */
  public static String ofColumn(String table, String column) {
    return "SELECT tidemark.safe_drop('TABLE', %s, %s)"
        .formatted(Sql.literal(table), Sql.literal(column));
  }
}
