package tidemark.core.wal.catalog;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.wal.tuple.RelationFile;

/** The row versions in one catalog's file that any transaction sees or may come to see. */
final class CatalogFile {
  /**
   * The rows of a catalog that have an OID in a column.
   *
   * @param column null for all its rows
   */
  record Lookup(Catalog catalog, String column, int oid) {
    static Lookup all(Catalog catalog) {
      return new Lookup(catalog, null, 0);
    }
  }

  /** One version of a row. */
  final class Version {
    final long tid;
    final CatalogRow row;

    /** Null once the insert has committed. */
    CatalogWrites inserter;

    /** Null unless an open transaction has deleted or updated it. */
    CatalogWrites deleter;

    private Version(long tid, CatalogRow row) {
      this.tid = tid;
      this.row = row;
    }

    /** With an ID of zero, whether it is committed. */
    boolean isVisibleTo(int topXid) {
      return (inserter == null || inserter.topXid == topXid)
          && (deleter == null || deleter.topXid != topXid);
    }

    List<Lookup> keys() {
      List<Lookup> keys = new ArrayList<>(3);
      for (String column : catalog().keys()) {
        int oid = row.int32(column);
        if (oid != 0) {
          keys.add(new Lookup(catalog(), column, oid));
        }
      }
      return keys;
    }

    void remove() {
      if (byTid.remove(tid, this)) {
        bytes -= row.heapBytes();
        for (Lookup key : keys()) {
          List<Version> versions = byKey.get(key);
          versions.remove(this);
          if (versions.isEmpty()) {
            byKey.remove(key);
          }
        }
      }
    }
  }

  final CatalogColumns columns;
  final RelationFile name;
  private final Map<Long, Version> byTid = new HashMap<>();
  private final Map<Lookup, List<Version>> byKey = new HashMap<>();
  private long bytes;

  CatalogFile(CatalogColumns columns, RelationFile name) {
    this.columns = columns;
    this.name = name;
  }

  Catalog catalog() {
    return columns.catalog();
  }

  /** Adds a committed version at a place that is free. */
  Version add(long tid, CatalogRow row) {
    Version version = new Version(tid, row);
    for (Lookup key : version.keys()) {
      byKey.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(version);
    }
    byTid.put(tid, version);
    bytes += row.heapBytes();
    return version;
  }

  /** Null if there is none. */
  Version at(long tid) {
    return byTid.get(tid);
  }

  Collection<Version> find(Lookup key) {
    return key.column() == null ? byTid.values() : byKey.getOrDefault(key, List.of());
  }

  CatalogSnapshot.Table committed() {
    Map<Long, CatalogRow> rows = new HashMap<>();
    for (Version version : byTid.values()) {
      if (version.inserter == null) {
        rows.put(version.tid, version.row);
      }
    }
    return new CatalogSnapshot.Table(columns, name, rows);
  }

  /** A hash of the committed rows' keys, which a rewrite of the catalog does not change. */
  long fingerprint() {
    return byTid.values().stream()
        .filter(version -> version.inserter == null)
        .mapToLong(version -> (1L << 32) + version.keys().hashCode())
        .sum();
  }

  long heapBytes() {
    return bytes;
  }
}
