package tidemark.core.wal;

import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import tidemark.core.wal.LayoutIndex.CatalogKind;

/**
 * A commit that may have changed the layouts. No DDL is interpreted: the evidence is which catalogs
 * the transaction wrote to, which relations it invalidated and which files it dropped. An
 * invalidation alone is no evidence, because {@code VACUUM} and {@code ANALYZE} send those too.
 *
 * @param anyTable whether the text of any table's rows may have changed
 * @param publications whether the set of published tables may have changed
 */
record LayoutChange(TransactionEnd commit, boolean anyTable, boolean publications) {

  /** Empty if the commit, which wrote to {@code catalogs}, leaves the layouts as they are. */
  static Optional<LayoutChange> of(
      TransactionEnd commit, Set<CatalogKind> catalogs, LayoutIndex layouts) {
    if (catalogs.isEmpty() && commit.droppedFiles().isEmpty()) {
      return Optional.empty();
    }
    Set<Integer> altered =
        catalogs.contains(CatalogKind.RELATIONS) ? commit.invalidatedRelations() : Set.of();
    boolean publications = catalogs.contains(CatalogKind.PUBLICATIONS);
    boolean anyTable =
        catalogs.contains(CatalogKind.TYPES)
            || commit.invalidatedRelations().contains(TransactionEnd.ALL_RELATIONS)
            || !Collections.disjoint(altered, layouts.layouts().rowTypeRelations())
            // After a catalog has moved, the transaction's later writes to it were not recognized.
            || commit.droppedFiles().stream().anyMatch(file -> layouts.catalog(file) != null);
    boolean matters =
        anyTable
            || publications
            || altered.stream().anyMatch(layouts::isWatched)
            || commit.droppedFiles().stream().anyMatch(layouts::isWatched);
    return matters
        ? Optional.of(new LayoutChange(commit, anyTable, publications))
        : Optional.empty();
  }

  /** Whether the layouts from before and after this commit could disagree about these writes. */
  boolean mayAlter(WriteSet writes) {
    return mayAlterRows(writes) || (publications && writes.hasUnpublished());
  }

  /**
   * The same as {@link #mayAlter}, except for rows that were ignored and whose table may be
   * published now. That is for a caller who has the later layouts, and can look it up.
   */
  boolean mayAlterRows(WriteSet writes) {
    return (anyTable && writes.hasTables())
        || writes.hasAnyTable(commit.invalidatedRelations())
        || writes.hasAnyUnpublished(commit.droppedFiles())
        || (publications && writes.truncates());
  }
}
