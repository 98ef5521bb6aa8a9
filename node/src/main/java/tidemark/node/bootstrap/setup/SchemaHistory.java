package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.ProblemException;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.task.Task;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * The catalogs since the queues began, kept in ZooKeeper by commit LSN, for a role that starts in
 * the middle of the WAL. Each is written before any frame of its commit. They are derived from the
 * WAL and the stored early closures alone, so a deposed capture can write nothing that its
 * successor would not.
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

  /**
   * Copies have catalogs of their own, so a copy that is behind needs none of these. Only a rebuild
   * asks for one below the gate, that of its snapshot.
   */
  private static final int KEPT_BELOW_GATE = 512;

  /** The names of all entries must fit into one answer of ZooKeeper's, which has a megabyte. */
  private static final int MOST_ABOVE_GATE = 8192;

  /** A whole catalog is written after this many commits, or this much text of schema changes. */
  private static final int LONGEST_CHAIN = 64;

  private static final int MAX_CHAIN_CHARACTERS = 1 << 20;

  /** Ends a delta's name. A deposed capture can thus never put one in place of a whole catalog. */
  private static final String DELTA = "+";

  /** Ends the name of a znode which says that the entries before its LSN have been deleted. */
  private static final String FORGOTTEN = "-";

  /** Stands for the commit of the set-up's catalog, which has no entry. */
  private static final long SET_UP = 0;

  /** How far every copy has come, and how far every queue. */
  public record Passed(Lsn consistent, Lsn gate) {}

  /** The history no longer reaches back to the LSN. */
  public static final class ForgottenException extends IOException {
    private static final long serialVersionUID = 1;

    ForgottenException(Lsn lsn) {
      super("the source's schema at " + lsn + " is no longer known");
    }
  }

  /**
   * The schema changes of one commit, and the commit whose catalog they apply to, or {@link
   * #SET_UP}.
   */
  record Delta(long previous, List<String> schemaChanges) {}

  /** The entries since the last whole one. */
  private record Chain(long last, int length, long characters) {}

  private record Found(Catalog catalog, Chain chain) {}

  private final ZooKeeperSession zooKeeper;
  private final Setup setup;
  private final String folder;
  private boolean remembers;
  private Optional<Chain> chain = Optional.empty();

  /** What {@link #resumeAt} gave, until an entry is added. */
  private Optional<Found> resumed = Optional.empty();

  /** What {@link #find} gave last. */
  private volatile Optional<Found> known = Optional.empty();

  public SchemaHistory(ZooKeeperSession zooKeeper, Setup setup) {
    this.zooKeeper = zooKeeper;
    this.setup = setup;
    folder = Znodes.CATALOGS + Long.toHexString(setup.queues());
  }

  /** For a spare, which asks again and again, and only for LSNs that the gate has passed. */
  public SchemaHistory remembering() {
    remembers = true;
    return this;
  }

  /** Starts from the catalog that the other has found last, and so reads only what came since. */
  public SchemaHistory knowing(SchemaHistory other) {
    known = other.folder.equals(folder) ? other.known : known;
    return this;
  }

  public Setup setup() {
    return setup;
  }

  /** The catalog at an LSN that capture has read, and whose WAL the source may not yet recycle. */
  public Catalog at(Lsn lsn) throws Exception {
    return find(lsn).catalog();
  }

  /** The same for a capture that goes on from there, whose first entry then need not be whole. */
  public synchronized Catalog resumeAt(Lsn lsn) throws Exception {
    resumed = Optional.of(find(lsn));
    return resumed.get().catalog();
  }

  private Found find(Lsn lsn) throws Exception {
    List<String> names = zooKeeper.children(folder);
    if (names.stream().anyMatch(name -> name.endsWith(FORGOTTEN) && commitOf(name) > lsn.bits())) {
      throw new ForgottenException(lsn);
    }
    NavigableMap<Long, Boolean> whole = entries(names);
    long last = Objects.requireNonNullElse(whole.floorKey(lsn.bits()), SET_UP);
    long since = last;
    Deque<Delta> deltas = new ArrayDeque<>();
    Optional<Found> base = known;
    long baseCommit = base.map(it -> it.chain().last()).orElse(-1L);
    while (since != SET_UP && since != baseCommit && !whole.getOrDefault(since, false)) {
      deltas.push(zooKeeper.read(folder + "/" + since + DELTA, Delta.class).orElseThrow());
      since = deltas.element().previous();
    }
    Found start =
        since == baseCommit
            ? base.orElseThrow()
            : new Found(
                since == SET_UP
                    ? setup.catalog()
                    : zooKeeper.read(folder + "/" + since, Catalog.class).orElseThrow(),
                new Chain(since, 0, 0));
    Catalog catalog = start.catalog();
    long characters = start.chain().characters();
    for (Delta delta : deltas) {
      for (String encodedChange : delta.schemaChanges()) {
        characters += encodedChange.length();
        catalog =
            ((SchemaChange) SourceMessageCodec.CODEC.read(encodedChange))
                .applyTo(catalog)
                .catalog();
      }
    }
    Found found =
        new Found(catalog, new Chain(last, start.chain().length() + deltas.size(), characters));
    known = remembers ? Optional.of(found) : known;
    return found;
  }

  private static Catalog after(Catalog start, List<SchemaChange> schemaChanges) {
    Catalog catalog = start;
    for (SchemaChange schemaChange : schemaChanges) {
      catalog = schemaChange.applyTo(catalog).catalog();
    }
    return catalog;
  }

  /**
   * Adds a catalog. From time to time this also deletes the entries that are no longer needed.
   *
   * @param schemaChanges the schema changes that lead to the catalog from the one that this
   *     instance was last given
   */
  public synchronized void add(
      Lsn commit, Catalog catalog, List<SchemaChange> schemaChanges, Passed passed)
      throws Exception {
    if (resumed.isPresent()
        && schemaChanges.size() <= LONGEST_CHAIN
        && after(resumed.get().catalog(), schemaChanges).equals(catalog)) {
      chain = Optional.of(resumed.get().chain());
    }
    resumed = Optional.empty();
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
    List<String> names = zooKeeper.children(folder);
    forget(names, passed);
    if (entries(names).tailMap(passed.gate().bits(), false).headMap(commit.bits()).size()
        > MOST_ABOVE_GATE) {
      throw new ProblemException(
          "capture is too many schema changes ahead of a queue",
          "The queues have not acknowledged the last %d commits with DDL."
              .formatted(MOST_ABOVE_GATE),
          "Nothing to do: capture goes on when every queue accepts frames.");
    }
  }

  /** The last few stay, with those before them back to a whole catalog. */
  private void forget(List<String> names, Passed passed) throws Exception {
    NavigableMap<Long, Boolean> whole = entries(names);
    long oldestKept =
        Math.max(
            oldestKept(whole, passed.consistent(), KEPT),
            oldestKept(whole, passed.gate(), KEPT_BELOW_GATE));
    if (whole.headMap(oldestKept).isEmpty()) {
      return;
    }
    zooKeeper.write(folder + "/" + oldestKept + FORGOTTEN, true);
    for (String name : names) {
      if (commitOf(name) < oldestKept) {
        zooKeeper.delete(folder + "/" + name);
      }
    }
  }

  private static long oldestKept(NavigableMap<Long, Boolean> whole, Lsn passed, int kept) {
    return whole.headMap(passed.bits(), true).descendingMap().entrySet().stream()
        .skip(kept - 1)
        .filter(Map.Entry::getValue)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(0);
  }

  /** The last commit that has an entry; zero if there is none. */
  public Lsn last() throws Exception {
    NavigableMap<Long, Boolean> entries = entries(zooKeeper.children(folder));
    return entries.isEmpty() ? Lsn.ZERO : new Lsn(entries.lastKey());
  }

  /** Fails if {@code resync --all} has abandoned these queues. */
  public void confirmCurrent() throws Exception {
    setup.confirmCurrent(zooKeeper);
  }

  void erase() throws Exception {
    ZooKeeperSession.together(
        zooKeeper.children(folder).stream()
            .<Task>map(entry -> () -> zooKeeper.delete(folder + "/" + entry))
            .toList());
    zooKeeper.delete(folder);
  }

  /** For each commit that has an entry, whether its catalog is there whole. */
  private static NavigableMap<Long, Boolean> entries(List<String> names) {
    NavigableMap<Long, Boolean> whole = new TreeMap<>();
    for (String name : names) {
      if (!name.endsWith(FORGOTTEN)) {
        whole.merge(commitOf(name), !name.endsWith(DELTA), Boolean::logicalOr);
      }
    }
    return whole;
  }

  private static long commitOf(String name) {
    return Long.parseLong(name.replace(DELTA, "").replace(FORGOTTEN, ""));
  }
}
