package tidemark.node.bootstrap.setup;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.SourceMessageCodec;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * The catalogs since the queues began, kept in ZooKeeper by commit LSN, for a role that starts in
 * the middle of the WAL. Each is written before any frame of its commit. They are derived from the
 * WAL alone, so a deposed capture can write nothing that its successor would not.
 *
 * <p>With thousands of tables, writing a whole catalog would be most of what a schema change costs
 * capture. So most entries hold only their commit's schema changes, and name the previous entry.
 */
public final class SchemaHistory {
  /**
   * Old entries are kept, since a new capture attempt can resume a little below the gate that its
   * predecessor knew.
   */
  private static final int KEPT = 16;

  /** A whole catalog is written after this many commits, or this much text of schema changes. */
  private static final int LONGEST_CHAIN = 64;

  private static final int MAX_CHAIN_CHARACTERS = 1 << 20;

  /** Ends a delta's name. A deposed capture can thus never put one in place of a whole catalog. */
  private static final String DELTA = "+";

  /** The schema changes of one commit, and the commit whose catalog they apply to. */
  record Delta(long previous, List<String> schemaChanges) {}

  /** The entries that this instance has added since its last whole one. */
  private record Chain(long last, int length, long characters) {}

  private final ZooKeeperSession zooKeeper;
  private final Setup setup;
  private final String folder;
  private Optional<Chain> chain = Optional.empty();

  public SchemaHistory(ZooKeeperSession zooKeeper, Setup setup) {
    this.zooKeeper = zooKeeper;
    this.setup = setup;
    folder = "/catalogs/" + Long.toHexString(setup.queues());
  }

  public Setup setup() {
    return setup;
  }

  /** The catalog at an LSN that capture has read, and whose WAL the source may not yet recycle. */
  public Catalog at(Lsn lsn) throws Exception {
    NavigableMap<Long, Boolean> whole = entries();
    Long since = whole.floorKey(lsn.bits());
    if (since == null) {
      return setup.catalog();
    }
    Deque<Delta> deltas = new ArrayDeque<>();
    while (!whole.getOrDefault(since, false)) {
      deltas.push(zooKeeper.read(folder + "/" + since + DELTA, Delta.class).orElseThrow());
      since = deltas.element().previous();
    }
    Catalog catalog = zooKeeper.read(folder + "/" + since, Catalog.class).orElseThrow();
    for (Delta delta : deltas) {
      for (String encodedChange : delta.schemaChanges()) {
        catalog =
            ((SchemaChange) SourceMessageCodec.CODEC.read(encodedChange))
                .applyTo(catalog)
                .catalog();
      }
    }
    return catalog;
  }

  /**
   * Adds a catalog. From time to time this also deletes the entries that were replaced at or below
   * {@code passed}.
   *
   * @param schemaChanges the schema changes that lead to the catalog from the one that this
   *     instance was last given
   */
  public synchronized void add(
      Lsn commit, Catalog catalog, List<SchemaChange> schemaChanges, Lsn passed) throws Exception {
    Optional<Chain> before =
        chain.filter(it -> it.length() < LONGEST_CHAIN && it.last() < commit.bits());
    chain = Optional.empty(); // Until this entry is known to be there.
    if (before.isPresent()) {
      List<String> texts = new ArrayList<>();
      long characters = before.get().characters();
      for (int i = 0; i < schemaChanges.size() && characters <= MAX_CHAIN_CHARACTERS; i++) {
        texts.add(SourceMessageCodec.CODEC.write(schemaChanges.get(i)));
        characters += texts.get(i).length();
      }
      if (characters <= MAX_CHAIN_CHARACTERS) {
        zooKeeper.write(
            folder + "/" + commit.bits() + DELTA, new Delta(before.get().last(), texts));
        chain = Optional.of(new Chain(commit.bits(), before.get().length() + 1, characters));
        return;
      }
    }
    zooKeeper.write(folder + "/" + commit.bits(), catalog);
    chain = Optional.of(new Chain(commit.bits(), 0, 0));
    forget(passed);
  }

  /** The last few stay, with those before them back to a whole catalog. */
  private void forget(Lsn passed) throws Exception {
    long oldestKept =
        entries().headMap(passed.bits(), true).descendingMap().entrySet().stream()
            .skip(KEPT - 1)
            .filter(Map.Entry::getValue)
            .mapToLong(Map.Entry::getKey)
            .findFirst()
            .orElse(0);
    for (String name : zooKeeper.children(folder)) {
      if (commitOf(name) < oldestKept) {
        zooKeeper.delete(folder + "/" + name);
      }
    }
  }

  /** Fails if {@code resync --all} has abandoned these queues. */
  public void confirmCurrent() throws Exception {
    setup.confirmCurrent(zooKeeper);
  }

  void erase() throws Exception {
    for (String entry : zooKeeper.children(folder)) {
      zooKeeper.delete(folder + "/" + entry);
    }
    zooKeeper.delete(folder);
  }

  /** For each commit that has an entry, whether its catalog is there whole. */
  private NavigableMap<Long, Boolean> entries() throws Exception {
    NavigableMap<Long, Boolean> whole = new TreeMap<>();
    for (String name : zooKeeper.children(folder)) {
      whole.merge(commitOf(name), !name.endsWith(DELTA), Boolean::logicalOr);
    }
    return whole;
  }

  private static long commitOf(String name) {
    return Long.parseLong(name.replace(DELTA, ""));
  }
}
