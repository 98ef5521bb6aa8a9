package tidemark.node.base.postgres;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.schema.Table;

/**
 * The role as which a {@link RestrictedTableReader} can read a table. Names are quoted.
 *
 * @param owner the role that can put code into the table; empty if any role may
 * @param trusted whether that role already has all our privileges
 * @param reader a role that we can act as, and that has no privilege which the owner should not
 *     get: the owner, or else the role that {@code tidemark grants} creates for this purpose
 * @param readsAllRows whether that role can read the whole table with its own privileges
 * @param canCreateRole whether we can create a reader role if there is none
 */
public record TableAccess(
    String table,
    String owner,
    boolean trusted,
    Optional<String> reader,
    boolean readsAllRows,
    boolean canCreateRole) {
  private static final String BY_NAME = query("to_regclass(?)");
  private static final String BY_OIDS =
      "SELECT access.*, name FROM unnest(?::int4[], ?::text[]) given(id, name), LATERAL (\n%s OFFSET 0) access"
          .formatted(query("given.id::oid"));

  private static String query(String table) {
    return Sql.template(TableAccess.class, "table-access.sql", Map.of("table", table));
  }

  /**
   * Leaves out the tables that are gone. Unlike a name, an OID can be looked up without rights on
   * its schema.
   */
  public static List<TableAccess> ofAll(Session session, List<Table> tables) throws SQLException {
    return session.list(
        BY_OIDS,
        row -> read(row.getString("name"), row),
        tables.stream().mapToInt(Table::id).toArray(),
        tables.stream().map(Sql::name).toArray(String[]::new));
  }

  /** The session must not be in an old snapshot. */
  public static TableAccess of(Session session, String table) throws SQLException {
    return session
        .first(BY_NAME, row -> read(table, row), table)
        .orElseThrow(() -> new SQLException("table " + table + " is gone", "42P01"));
  }

  private static TableAccess read(String table, ResultSet row) throws SQLException {
    return new TableAccess(
        table,
        row.getString(1),
        row.getBoolean(2),
        Optional.ofNullable(row.getString(3)),
        row.getBoolean(4),
        row.getBoolean(5));
  }

  /** Why there is no safe way to read the table, if there is none. */
  public Optional<Problem> refusal() {
    return trusted || reader.isPresent() || canCreateRole
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "reading %s could run code of %s with Tidemark's rights"
                    .formatted(table, owner.isEmpty() ? "another role" : owner),
                "Tidemark has no less privileged role to read it as.",
                "Have a superuser run the output of \"tidemark grants\"."
                    + (owner.isEmpty()
                        ? ""
                        : " Or grant %s to Tidemark's role, and TEMPORARY on the database to both."
                            .formatted(owner))));
  }
}
