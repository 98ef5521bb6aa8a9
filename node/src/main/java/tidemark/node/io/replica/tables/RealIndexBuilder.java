package tidemark.node.io.replica.tables;

import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.layout.SecondaryIndexes;
import tidemark.node.io.replica.layout.TrustedNames;

/** Builds and drops indexes concurrently. A schema change may cancel that at any moment. */
final class RealIndexBuilder {
  private static final long PAUSE_MILLIS = 250;
  private static final String CANCELLED = "57014";

  private static final String SETTINGS = "SET maintenance_work_mem = '256MB'";

  private record Index(String name, String definition, boolean isValid) {}

  private final Session session;
  private final CatalogVersions catalogs;

  /** The tables whose indexes may differ from their definitions. */
  private final Set<Integer> due = new LinkedHashSet<>();

  private long catalogNumber = -1;
  private long extensions;
  private Catalog catalog = Catalog.EMPTY;
  private Map<Integer, Table> tables = Map.of();

  RealIndexBuilder(Session session) {
    this.session = session;
    catalogs = new CatalogVersions(session);
  }

  void run() throws SQLException, InterruptedException {
    session.execute(SETTINGS);
    while (true) {
      followCatalog();
      for (int id : List.copyOf(due)) {
        if (!catalog.closed().containsKey(id) && due.remove(id) && tables.containsKey(id)) {
          tryToReconcile(tables.get(id));
        }
      }
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  private void followCatalog() throws SQLException {
    // An index that was left out may have needed an extension.
    long installed = session.number("SELECT sum(oid::int8)::int8 FROM pg_extension");
    if (installed != extensions) {
      due.addAll(tables.keySet());
      extensions = installed;
    }
    Optional<CatalogVersions.Entry> latest = catalogs.latestAfter(catalogNumber);
    if (latest.isPresent()) {
      due.addAll(
          session.list(
              "SELECT DISTINCT unnest(touched) FROM tidemark_data.catalog WHERE number > ?",
              row -> row.getInt(1),
              catalogNumber));
      catalog = latest.get().catalog();
      catalog.tables().stream()
          .filter(table -> !table.equals(tables.get(table.id())))
          .forEach(table -> due.add(table.id()));
      tables = catalog.tablesById();
      catalogNumber = latest.get().number();
    }
  }

  private boolean isCurrent(Table table) throws SQLException {
    followCatalog();
    return table.equals(tables.get(table.id())) && !catalog.closed().containsKey(table.id());
  }

  private void tryToReconcile(Table table) throws SQLException {
    try {
      reconcile(table);
    } catch (SQLException e) {
      boolean isOvertaken =
          CANCELLED.equals(e.getSQLState())
              || Database.isLockWait(e)
              || (Database.isRejection(e) && !isCurrent(table));
      if (!isOvertaken && !"2BP01".equals(e.getSQLState())) {
        throw e;
      }
      due.add(table.id());
    }
  }

  private void reconcile(Table table) throws SQLException {
    Set<String> missing = new LinkedHashSet<>(table.indexes());
    for (Index index : indexesOf(table)) {
      if ((!index.isValid() || !missing.remove(index.definition())) && isCurrent(table)) {
        drop(index);
      }
    }
    for (String definition : missing) {
      try {
        if (isCurrent(table)) {
          session.execute(TrustedNames.in(definition));
          session.execute(new RealStorage(table).createIndex("CONCURRENTLY", definition));
        }
      } catch (SQLException e) {
        if (!Database.isRejection(e) || !isCurrent(table)) {
          throw e;
        }
        SecondaryIndexes.leaveOut(table, definition, e);
        for (Index index : indexesOf(table).stream().filter(it -> !it.isValid()).toList()) {
          drop(index);
        }
      }
    }
  }

  private List<Index> indexesOf(Table table) throws SQLException {
    return session.list(
        "SELECT index::text, definition, is_valid FROM tidemark_data.indexes_of(?)",
        row -> new Index(row.getString(1), row.getString(2), row.getBoolean(3)),
        table.id());
  }

  private void drop(Index index) throws SQLException {
    session.execute("DROP INDEX CONCURRENTLY IF EXISTS " + index.name());
  }
}
