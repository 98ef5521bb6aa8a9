package tidemark.core.wal.catalog;

import java.util.ArrayList;
import java.util.List;
import tidemark.core.wal.catalog.CatalogFile.Version;
import tidemark.core.wal.tuple.RelationFile;
import tidemark.core.wal.tuple.UndecodableWalException;

/** What one open transaction or subtransaction has done to the catalogs. */
final class CatalogWrites {
  final int topXid;
  final List<Version> inserted = new ArrayList<>();
  final List<Version> deleted = new ArrayList<>();
  final Alterations alterations = new Alterations();

  /** The file that it has made for its next row of {@code pg_class}, or null. */
  RelationFile createdFile;

  /** Why the catalogs are unknown if it commits, or null. */
  UndecodableWalException doubt;

  CatalogWrites(int topXid) {
    this.topXid = topXid;
  }

  void insert(Version version) {
    version.inserter = this;
    inserted.add(version);
  }

  void delete(Version version) {
    version.deleter = this;
    deleted.add(version);
  }

  void commit() {
    inserted.forEach(version -> version.inserter = null);
    deleted.forEach(Version::remove);
  }

  void rollBack() {
    inserted.forEach(Version::remove);
    deleted.forEach(version -> version.deleter = null);
    inserted.clear();
    deleted.clear();
  }
}
