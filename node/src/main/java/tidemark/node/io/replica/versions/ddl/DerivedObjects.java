package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;
import tidemark.node.io.replica.versions.storage.SecondaryIndexes;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * The write types, triggers and indexes that changed tables lack. They follow from a table's
 * definition alone, so they are created once, after any number of changes to its storage, forward
 * or back.
 */
final class DerivedObjects {
  /** All channels wait meanwhile. Indexing so much takes a few milliseconds. */
  private static final long INDEXED_AT_ONCE_BYTES = 1 << 20;

  private final Set<Integer> lackingRoutines = new HashSet<>();
  private final Set<Integer> lackingIndexes = new HashSet<>();

  /** The tables whose resync ends here, and has held the sites that wait for closed tables. */
  private final Set<Integer> awaited = new HashSet<>();

  /** For a change that has dropped the routines of the changed tables. */
  void addRoutines(CatalogDiff diff) {
    lackingRoutines.addAll(diff.tables());
  }

  /** The same, and the indexes that the change brings. */
  void add(CatalogDiff diff) {
    addRoutines(diff);
    Map<Integer, Table> before = diff.before().tablesById();
    for (Table table : diff.after().tables()) {
      boolean reopens =
          diff.before().closed().containsKey(table.id())
              && !diff.before().isStale(table.id())
              && !diff.after().closed().containsKey(table.id());
      if (reopens && diff.before().holdsSitesFor(table.id())) {
        awaited.add(table.id());
      }
      if (!table.indexes().isEmpty()
          && (reopens
              || diff.renewed().contains(table.id())
              || !before.containsKey(table.id())
              || !before.get(table.id()).indexes().equals(table.indexes()))) {
        lackingIndexes.add(table.id());
      }
    }
  }

  /** The storage is that of this catalog. */
  void create(Session session, Catalog catalog) throws SQLException {
    List<String> routines = new ArrayList<>();
    for (Table table : catalog.tables()) {
      if (lackingRoutines.contains(table.id())) {
        routines.add(new TableLayout(table).routines().create());
      }
      if (lackingIndexes.contains(table.id())) {
        createIndexes(session, catalog, table);
      }
    }
    if (!routines.isEmpty()) {
      session.execute(String.join("", routines));
    }
  }

  /**
   * A site that waits for a resync anyway builds the indexes at its end, which is several times
   * quicker than keeping them up meanwhile. Other large tables are left to the {@link
   * IndexBuilder}.
   */
  private void createIndexes(Session session, Catalog catalog, Table table) throws SQLException {
    ViewDeferral site = new ViewDeferral(session, false);
    if (awaited.contains(table.id()) && site.siteWaits()) {
      new SecondaryIndexes(session, table).createAfterLoad();
    } else if (!(catalog.holdsSitesFor(table.id()) && site.siteWaits())
        && StorageMigration.isWithin(session, new TableLayout(table), INDEXED_AT_ONCE_BYTES)) {
      new SecondaryIndexes(session, table).createMissing();
    }
  }
}
