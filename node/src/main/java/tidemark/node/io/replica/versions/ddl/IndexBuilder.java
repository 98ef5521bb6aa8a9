package tidemark.node.io.replica.versions.ddl;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.storage.DeclaredIndexes;
import tidemark.node.io.replica.versions.storage.SecondaryIndexes;
import tidemark.node.io.replica.versions.storage.UsersIndexes;

/**
 * Builds the indexes of large tables, and drops all that the source has dropped, in the background.
 */
public final class IndexBuilder {
  private static final long PAUSE_MILLIS = 500;
  private static final long RETRY_MILLIS = 2000;

  private final Session session;
  private final CatalogVersions catalogVersions;
  private final UsersIndexes usersIndexes;
  private final DeclaredIndexes declaredIndexes;

  /** The ids of the tables whose indexes may differ from their definitions. */
  private final Set<Integer> due = new LinkedHashSet<>();

  private long seenExtensions;
  private long seenCatalogNumber = -1;
  private Catalog catalog = Catalog.EMPTY;
  private Map<Integer, Table> tables = Map.of();
  private Set<String> seenIndexes = Set.of();

  public IndexBuilder(Session session, Optional<DeclaredIndexes.Backup> backup) throws Exception {
    this.session = session;
    session.execute("SET maintenance_work_mem = '256MB'");
    usersIndexes = new UsersIndexes(session);
    declaredIndexes =
        new DeclaredIndexes(session, backup, Sql.load(IndexBuilder.class, "declared.sql"));
    catalogVersions = new CatalogVersions(session);
  }

  public void run() throws Exception {
    while (true) {
      followCatalog();
      followExtensions();
      boolean settled = true;
      // A closed table gets its indexes at a barrier, and stays due until it has reopened.
      for (int id : List.copyOf(Sets.difference(due, catalog.closed().keySet()))) {
        due.remove(id);
        if (tables.containsKey(id) && !reconcile(tables.get(id))) {
          due.add(id);
          settled = false;
        }
      }
      declaredIndexes.reconcile(catalog, seenCatalogNumber);
      usersIndexes.buildPending(catalog);
      Thread.sleep(settled ? PAUSE_MILLIS : RETRY_MILLIS);
    }
  }

  /** It holds no lock, so a barrier may change or drop the table at any point. */
  private boolean reconcile(Table table) throws SQLException {
    try {
      return new SecondaryIndexes(session, table).reconcile(() -> isCurrent(table));
    } catch (SQLException e) {
      if (Database.isUnavailable(e) || isCurrent(table)) {
        throw e;
      }
      return false;
    }
  }

  private boolean isCurrent(Table table) throws SQLException {
    followCatalog();
    return table.equals(tables.get(table.id())) && !catalog.closed().containsKey(table.id());
  }

  /** An index that was left out may have needed an extension, which comes with its commit. */
  private void followExtensions() throws SQLException {
    long extensions = session.number("SELECT sum(oid::int8)::int8 FROM pg_extension");
    if (extensions != seenExtensions) {
      due.addAll(Maps.filterValues(tables, table -> !table.indexes().isEmpty()).keySet());
      seenExtensions = extensions;
    }
  }

  private void followCatalog() throws SQLException {
    Optional<CatalogVersions.Entry> latest = catalogVersions.latestAfter(seenCatalogNumber);
    if (latest.isEmpty()) {
      return;
    }
    for (Table table : latest.get().catalog().tables()) {
      if (!table.equals(tables.get(table.id())) || catalog.closed().containsKey(table.id())) {
        due.add(table.id());
      }
    }
    // An index that was created and dropped between two polls leaves its table's definition as it
    // was. It has to be dropped all the same: its expression may fail on later rows.
    Map<String, Integer> indexes = SecondaryIndexes.tablesByIndexName(session);
    due.addAll(Maps.filterKeys(indexes, name -> !seenIndexes.contains(name)).values());
    seenIndexes = indexes.keySet();
    catalog = latest.get().catalog();
    tables = catalog.tablesById();
    seenCatalogNumber = latest.get().number();
  }
}
