package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.layout.CatalogDiff;
import tidemark.node.io.replica.layout.SecondaryIndexes;
import tidemark.node.io.replica.layout.TableLayout;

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

  /** For a change that has dropped the routines of the changed tables. */
  void addRoutines(CatalogDiff diff) {
    lackingRoutines.addAll(diff.tables());
  }

  /** The same, and the indexes that the change brings. */
  void add(CatalogDiff diff) {
    addRoutines(diff);
    Map<Integer, Table> before = diff.before().tablesById();
    for (Table table : diff.after().tables()) {
      if (!table.indexes().isEmpty()
          && (diff.renewed().contains(table.id())
              || !before.containsKey(table.id())
              || !before.get(table.id()).indexes().equals(table.indexes()))) {
        lackingIndexes.add(table.id());
      }
    }
  }

  /** The storage is that of this catalog. Large tables are left to the {@link IndexBuilder}. */
  void create(Session session, Catalog catalog) throws SQLException {
    List<String> routines = new ArrayList<>();
    for (Table table : catalog.tables()) {
      if (lackingRoutines.contains(table.id())) {
        routines.add(new TableLayout(table).routines().create());
      }
      if (lackingIndexes.contains(table.id())
          && StorageMigration.isWithin(session, new TableLayout(table), INDEXED_AT_ONCE_BYTES)) {
        new SecondaryIndexes(session, table).createMissing();
      }
    }
    if (!routines.isEmpty()) {
      session.execute(String.join("", routines));
    }
  }
}
