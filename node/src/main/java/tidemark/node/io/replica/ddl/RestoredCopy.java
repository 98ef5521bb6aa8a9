package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.List;
import java.util.function.Predicate;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/**
 * A copy that has come from a dump. A restore loads all of a table's rows or none, and goes on
 * after an error. So a table that it has left empty may lack its rows; see {@code restore.sql}.
 */
public record RestoredCopy(Session session) {
  private static final String VIEW = "tidemark_data.restore_has_finished";

  /** The ids of those tables, until {@link #closeEmptyTables} has run. */
  public List<Integer> emptyTables() throws SQLException {
    return session.queryBoolean("SELECT relispopulated FROM pg_class WHERE oid = ?::regclass", VIEW)
        ? session.list("SELECT unnest(empty) FROM " + VIEW, row -> row.getInt(1))
        : List.of();
  }

  /** Quarantines those that have rows on this shard if they have any, so that they are resynced. */
  public void closeEmptyTables(Predicate<Table> isHeldHere) throws SQLException {
    List<Integer> empty = emptyTables();
    if (empty.isEmpty()) {
      return;
    }
    session.execute("BEGIN; " + CatalogVersions.EXCLUSIVELY);
    Catalog catalog = new CatalogVersions(session).latest().catalog();
    Lsn from = new Lsn(session.number("SELECT lsn FROM tidemark.consistent"));
    for (int id : empty) {
      if (catalog.table(id).filter(isHeldHere).isPresent() && !catalog.isClosed(id)) {
        new QuarantineTable(session)
            .add(catalog, id, from, "a restore from a dump has left the table empty");
      }
    }
    session.execute("REFRESH MATERIALIZED VIEW " + VIEW + "; COMMIT");
  }
}
