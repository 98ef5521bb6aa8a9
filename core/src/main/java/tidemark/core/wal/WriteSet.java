package tidemark.core.wal;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import tidemark.core.wal.tuple.RelationFile;

/**
 * The relations that some stretch of WAL wrote to. It tells whether other layouts could have
 * decoded that WAL differently. Writes that were rolled back stay in it, which errs on the safe
 * side.
 */
final class WriteSet {
  /** Beyond this many unpublished files, any file is assumed to be among them. */
  private static final int MAX_UNPUBLISHED_FILES = 256;

  private final Set<Integer> tables = new HashSet<>();
  private final Set<RelationFile> unpublishedFiles = new HashSet<>();
  private int lastTable;
  private boolean truncates;

  /** A row of this published table was decoded. */
  void addTable(int oid) {
    if (oid != lastTable) {
      lastTable = oid;
      tables.add(oid);
    }
  }

  /** A row was ignored because the layouts do not know its file. */
  void addUnpublished(RelationFile file) {
    if (!hasOverflowed()) {
      unpublishedFiles.add(file);
    }
  }

  void addTruncate() {
    truncates = true;
  }

  void addAll(WriteSet other) {
    tables.addAll(other.tables);
    other.unpublishedFiles.forEach(this::addUnpublished);
    truncates |= other.truncates;
  }

  /** The part of this set that later layouts must still be checked against; see the caller. */
  WriteSet unpublishedOnly() {
    WriteSet part = new WriteSet();
    part.unpublishedFiles.addAll(unpublishedFiles);
    return part;
  }

  boolean hasTables() {
    return !tables.isEmpty();
  }

  boolean hasAnyTable(Set<Integer> oids) {
    return !Collections.disjoint(oids, tables);
  }

  boolean hasUnpublished() {
    return !unpublishedFiles.isEmpty();
  }

  boolean hasAnyUnpublished(Set<RelationFile> files) {
    return hasOverflowed() ? !files.isEmpty() : !Collections.disjoint(files, unpublishedFiles);
  }

  boolean truncates() {
    return truncates;
  }

  /** Whether these layouts would have decoded and ignored the same rows. */
  boolean isPublishedAlikeIn(LayoutIndex layouts) {
    return !hasOverflowed()
        && tables.stream().allMatch(layouts::isPublished)
        && unpublishedFiles.stream().noneMatch(layouts::isWatched);
  }

  private boolean hasOverflowed() {
    return unpublishedFiles.size() > MAX_UNPUBLISHED_FILES;
  }
}
