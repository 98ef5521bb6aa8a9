package tidemark.core.wal.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import tidemark.core.wal.catalog.CatalogFile.Lookup;
import tidemark.core.wal.catalog.CatalogFile.Version;

/** The catalogs' rows as one transaction sees them: those that are committed, and its own. */
final class CatalogView {
  /** A cache drops its outdated entries when it has doubled, and grown by this many more. */
  private static final int SWEEP_SLACK = 64;

  /** What has been made from rows, and the slots of the keys that were looked up for it. */
  private static final class Entry<V> {
    final V value;
    final int[] slots;
    long checkedAt;

    Entry(V value, int[] slots, long checkedAt) {
      this.value = value;
      this.slots = slots;
      this.checkedAt = checkedAt;
    }
  }

  /** Keeps each result of a function until one of the rows that it has read changes. */
  final class Cache<K, V> {
    private final Map<K, Entry<V>> entries = new HashMap<>();
    private final Function<K, V> function;
    private final Cache<K, V> committed;
    private int sweepAt = SWEEP_SLACK;

    /** {@code committed} is the same cache in the view of the committed rows, or null in that. */
    Cache(Function<K, V> function, Cache<K, V> committed) {
      this.function = function;
      this.committed = committed;
    }

    V get(K key) {
      Entry<V> entry = current(key);
      if (entry == null) {
        entry = sharedOrMade(key);
        put(key, entry);
      }
      if (slotsRead != null) {
        IntStream.of(entry.slots).forEach(slotsRead::add);
      }
      return entry.value;
    }

    private Entry<V> current(K key) {
      Entry<V> entry = entries.get(key);
      if (entry != null && entry.checkedAt != changes.count()) {
        if (changes.anyChangedAfter(entry.checkedAt, entry.slots)) {
          return null;
        }
        entry.checkedAt = changes.count();
      }
      return entry;
    }

    /** What this transaction's own writes do not concern is the same as for all others. */
    private Entry<V> sharedOrMade(K key) {
      Entry<V> shared = committed == null ? null : committed.current(key);
      if (shared != null && isShared(shared)) {
        return shared;
      }
      Entry<V> made = make(key);
      if (committed != null && isShared(made)) {
        committed.put(key, made);
      }
      return made;
    }

    private boolean isShared(Entry<V> entry) {
      return IntStream.of(entry.slots).noneMatch(slotsWritten::contains);
    }

    private Entry<V> make(K key) {
      Set<Integer> outer = slotsRead;
      slotsRead = new HashSet<>();
      try {
        V value = function.apply(key);
        int[] slots = slotsRead.stream().mapToInt(Integer::intValue).toArray();
        return new Entry<>(value, slots, changes.count());
      } finally {
        slotsRead = outer;
      }
    }

    private void put(K key, Entry<V> entry) {
      if (entries.size() >= sweepAt) {
        entries.values().removeIf(old -> changes.anyChangedAfter(old.checkedAt, old.slots));
        sweepAt = 2 * entries.size() + SWEEP_SLACK;
      }
      entries.put(key, entry);
    }
  }

  private final int topXid;
  private final Function<Catalog, CatalogFile> files;
  private final ChangeCounter changes;
  private final Set<Integer> slotsWritten = new HashSet<>();

  /** Null unless an entry of a cache is being made. */
  private Set<Integer> slotsRead;

  /** With an ID of zero, only the committed rows. */
  CatalogView(int topXid, Function<Catalog, CatalogFile> files, ChangeCounter changes) {
    this.topXid = topXid;
    this.files = files;
    this.changes = changes;
  }

  void wrote(int slot) {
    slotsWritten.add(slot);
  }

  List<CatalogRow> all(Catalog catalog) {
    return rows(Lookup.all(catalog));
  }

  /** {@code column} is one of the catalog's keys. */
  List<CatalogRow> where(Catalog catalog, String column, int oid) {
    return rows(new Lookup(catalog, column, oid));
  }

  /** The row that another one refers to. */
  CatalogRow only(Catalog catalog, String column, int oid) {
    List<CatalogRow> rows = where(catalog, column, oid);
    if (rows.size() != 1) {
      throw FollowedCatalogs.lost(
          "%s has %d rows for OID %s"
              .formatted(catalog, rows.size(), Integer.toUnsignedString(oid)));
    }
    return rows.get(0);
  }

  private List<CatalogRow> rows(Lookup key) {
    if (slotsRead != null) {
      slotsRead.add(ChangeCounter.slot(key));
    }
    List<CatalogRow> rows = new ArrayList<>();
    for (Version version : files.apply(key.catalog()).find(key)) {
      if (version.isVisibleTo(topXid)) {
        rows.add(version.row);
      }
    }
    return rows;
  }
}
