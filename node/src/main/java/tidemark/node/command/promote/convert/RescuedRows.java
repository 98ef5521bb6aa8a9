package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.storage.PrivateObjects;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * Private copies of the real tables that a promotion leaves out. A real table is emptied when its
 * site passes the closure, and with the source lost, its rows may be the only ones left.
 *
 * <p>A copy is an ordinary table, which counts as the users' own, so no later change drops its
 * types. Its schema is named after the LSN of its rows.
 */
public record RescuedRows(Session session) {
  private static final String SCHEMA = "tidemark_retired_tables_at_";

  /** {@code name} has the schema, and needs no quotes. */
  record Copy(String name, Lsn lsn) {}

  /**
   * Copies those of the tables that are whole on a site that waits, unless an earlier attempt has.
   *
   * @param tables by the source's OIDs
   */
  public void copy(Set<Integer> tables, Consumer<String> say) throws SQLException {
    // The leader keeps trying the closure, and would end a session that only held the table.
    new CatalogVersions(session).beginHoldingOffChanges();
    Lsn lsn = new Installation(session).consistent().orElseThrow();
    Catalog catalog = new CatalogVersions(session).readableAt(lsn);
    String schema = SCHEMA + Long.toHexString(lsn.bits());
    for (Table table : catalog.tables()) {
      String name = schema + "." + new TableLayout(table).name("whole");
      if (tables.contains(table.id())
          && !catalog.isClosed(table.id())
          && !session.hasRelation(name)) {
        say.accept("copying the last whole rows of " + table.qualifiedName());
        try {
          session.execute(PrivateObjects.createSchema(schema));
          session.execute(session.text(Sql.load(getClass(), "rescue-rows.sql"), name, table.id()));
        } catch (SQLException e) {
          throw failure(e, table, schema, name);
        }
      }
    }
    session.execute("COMMIT");
  }

  private static ProblemException failure(
      SQLException cause, Table table, String schema, String name) throws SQLException {
    if (Database.isUnavailable(cause)) {
      throw cause;
    }
    return new ProblemException(
        "cannot keep the last whole rows of " + table.qualifiedName(),
        Database.firstLine(cause),
        "Nothing has been given up. Fix that, and run the command again. To do without those rows,"
            + " first run this on the replica, as Tidemark's role:\n"
            + "SET default_transaction_read_only = off; CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE %s ();"
                .formatted(schema, name));
  }

  /** The latest copy of the table. */
  Optional<Copy> of(Table table) throws SQLException {
    List<Copy> copies =
        session.list(
            """
            SELECT nspname || '.' || relname, substr(nspname, length(prefix) + 1)
            FROM CAST(? AS text) prefix, pg_class JOIN pg_namespace n ON n.oid = relnamespace
            WHERE nspname ~ ('^' || prefix || '[0-9a-f]{1,15}$') AND relname ~ ('^whole_\\w*_' || ? || '$')
              AND pg_get_userbyid(nspowner) = current_user AND relkind = 'r' AND relnatts > 0
            ORDER BY length(nspname) DESC, nspname DESC
            """,
            row -> new Copy(row.getString(1), new Lsn(Long.parseLong(row.getString(2), 16))),
            SCHEMA,
            table.oid());
    return copies.stream().findFirst();
  }
}
