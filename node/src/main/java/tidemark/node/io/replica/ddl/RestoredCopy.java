package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.reader.DemotedRole;

/**
 * A copy that has come from a dump. A restore loads all of a table's rows or none, and goes on
 * after an error. So a table that it has left empty may lack its rows; see {@code restore.sql}.
 */
public record RestoredCopy(Session session) {
  private static final String VIEW = "tidemark_data.restore_has_finished";
  private static final String FORGET = "REFRESH MATERIALIZED VIEW " + VIEW;

  /** The ids of those tables, until {@link #closeEmptyTables} has run. */
  public List<Integer> emptyTables() throws SQLException {
    return session.queryBoolean("SELECT relispopulated FROM pg_class WHERE oid = ?::regclass", VIEW)
        ? session.list("SELECT unnest(empty) FROM " + VIEW, row -> row.getInt(1))
        : List.of();
  }

  /** Quarantines those that have rows on this shard if they have any, so that they are resynced. */
  public void closeEmptyTables(Predicate<Table> isHeldHere) throws SQLException {
    if (emptyTables().isEmpty()) {
      return;
    }
    session.execute("BEGIN; " + CatalogVersions.EXCLUSIVELY);
    Catalog catalog = new CatalogVersions(session).latest().catalog();
    Lsn from = new Lsn(session.number("SELECT lsn FROM tidemark.consistent"));
    for (Table table : doubtful(catalog, isHeldHere)) {
      new QuarantineTable(session)
          .add(catalog, table.id(), from, "a restore from a dump has left the table empty");
    }
    session.execute(FORGET + "; COMMIT");
  }

  /**
   * Comes before the copy is opened. Only owners and privileges make the views refuse {@code FOR
   * SHARE}, and a restore may have left those out. The other guards that take a superuser are
   * missing too if Tidemark's role was none when it made the views.
   */
  public void forbidRowLocks() throws SQLException {
    new DemotedRole(session).takeViewsBack();
    session.execute(
        "BEGIN; SET LOCAL enable_seqscan = on; SET LOCAL enable_hashjoin = on; SET LOCAL jit = off");
    List<String> repairs = new ArrayList<>();
    repairs.addAll(session.texts(Sql.load(RestoredCopy.class, "missing-guards.sql")));
    repairs.addAll(session.texts(Sql.load(RestoredCopy.class, "forbid-row-locks.sql")));
    session.execute("COMMIT");
    for (String repair : repairs) {
      session.execute("BEGIN; SET LOCAL lock_timeout = '1s'; " + repair + "; COMMIT");
    }
  }

  /** Before a promotion: names those that {@link #closeEmptyTables} would close. */
  public Optional<String> warning(DatabaseUri uri, Predicate<Table> isHeldHere)
      throws SQLException {
    List<String> names =
        doubtful(new CatalogVersions(session).latest().catalog(), isHeldHere).stream()
            .map(Table::qualifiedName)
            .sorted()
            .toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            ("A restore from a dump has left these tables empty on %s: %s. It may have failed to load them,"
                    + " so they and their parents are left out, unless they can be resynced. If it was a restore"
                    + " of a whole dump and reported no error, keep them by running this there first: %s")
                .formatted(uri, String.join(", ", names), FORGET));
  }

  private List<Table> doubtful(Catalog catalog, Predicate<Table> isHeldHere) throws SQLException {
    return emptyTables().stream()
        .filter(id -> !catalog.isClosed(id))
        .flatMap(id -> catalog.table(id).stream())
        .filter(isHeldHere)
        .toList();
  }
}
