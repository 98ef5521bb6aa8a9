package tidemark.core.wal;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import tidemark.core.wal.tuple.RelationFile;
import tidemark.core.wal.tuple.SourceLayouts;
import tidemark.core.wal.tuple.TableLayout;

/** Finds the relations of one {@link SourceLayouts} by the names that WAL records use for them. */
final class LayoutIndex {
  /** How a change to a watched system catalog can alter what {@code pgoutput} sends. */
  enum CatalogKind {
    /** It alters only relations that its transaction invalidates, as {@code pg_attribute} does. */
    RELATIONS,
    /** It alters which tables are published, and keeps no writer out meanwhile. */
    PUBLICATIONS,
    /** It may alter the text of any row, and keeps no writer out, as {@code pg_enum} does. */
    TYPES
  }

  private final SourceLayouts layouts;
  private final Map<RelationFile, TableLayout> tables = new HashMap<>();
  private final Set<RelationFile> toastFiles = new HashSet<>();
  private final Map<RelationFile, CatalogKind> catalogs = new HashMap<>();
  private final Set<Integer> tableOids = new HashSet<>();
  private final Set<Integer> toastOids = new HashSet<>();

  LayoutIndex(SourceLayouts layouts) {
    this.layouts = layouts;
    for (TableLayout table : layouts.tables()) {
      tables.put(table.file(), table);
      tableOids.add(table.oid());
      table.toast().ifPresent(toast -> toastFiles.add(toast.file()));
      table.toast().ifPresent(toast -> toastOids.add(toast.oid()));
    }
    layouts.catalogs().forEach(catalog -> catalogs.put(catalog.file(), kindOf(catalog)));
  }

  private static CatalogKind kindOf(SourceLayouts.WatchedCatalog catalog) {
    if (catalog.name().startsWith("pg_publication")) {
      return CatalogKind.PUBLICATIONS;
    }
    return catalog.perRelation() ? CatalogKind.RELATIONS : CatalogKind.TYPES;
  }

  SourceLayouts layouts() {
    return layouts;
  }

  int database() {
    return layouts.server().database();
  }

  /** Null unless the file holds a published table. */
  TableLayout table(RelationFile file) {
    return tables.get(file);
  }

  /** Null unless the file holds a watched catalog. */
  CatalogKind catalog(RelationFile file) {
    return catalogs.get(file);
  }

  boolean isToast(RelationFile file) {
    return toastFiles.contains(file);
  }

  boolean isPublished(int oid) {
    return tableOids.contains(oid);
  }

  boolean isWatched(RelationFile file) {
    return tables.containsKey(file) || isToast(file) || catalogs.containsKey(file);
  }

  boolean isWatched(int oid) {
    return oid == TransactionEnd.ALL_RELATIONS
        || isPublished(oid)
        || toastOids.contains(oid)
        || layouts.rowTypeRelations().contains(oid);
  }

  /** Whether the layouts already include what this commit did to the catalogs. */
  boolean includes(TransactionEnd commit) {
    return commit.lsn() <= layouts.readAt().bits() && layouts.snapshot().sees(commit.xid());
  }
}
