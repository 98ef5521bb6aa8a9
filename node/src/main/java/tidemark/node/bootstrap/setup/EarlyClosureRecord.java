package tidemark.node.bootstrap.setup;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.node.SourceMessageCodec;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/** Keeps the {@link EarlyClosures} in ZooKeeper, where only the leader can write them. */
public final class EarlyClosureRecord {
  private static final String PATH = Znodes.EARLY_CLOSURES;

  /** A new attempt can resume a little below what its predecessor knew to be published. */
  private static final int KEPT = 4;

  /**
   * The closures take care of all lapses of the event triggers up to their version {@code
   * triggers}.
   */
  record Stored(String slot, Map<Long, List<String>> byCommit, long triggers) {}

  private final Leadership leadership;
  private final String slot;
  private final NavigableMap<Long, List<String>> byCommit = new TreeMap<>();
  private final Lsn inherited;
  private long triggers;

  public EarlyClosureRecord(ZooKeeperSession zooKeeper, Leadership leadership, String slot)
      throws Exception {
    this.leadership = leadership;
    this.slot = slot;
    zooKeeper
        .read(PATH, Stored.class)
        .filter(stored -> stored.slot().equals(slot))
        .ifPresent(
            stored -> {
              byCommit.putAll(stored.byCommit());
              triggers = stored.triggers();
            });
    inherited = byCommit.isEmpty() ? Lsn.ZERO : new Lsn(byCommit.lastKey());
  }

  public void copyTo(EarlyClosures closures) {
    byCommit.keySet().stream().map(Lsn::new).forEach(commit -> closures.add(commit, at(commit)));
  }

  public List<SchemaChange> at(Lsn commit) {
    return byCommit.getOrDefault(commit.bits(), List.of()).stream()
        .map(text -> (SchemaChange) SourceMessageCodec.CODEC.read(text))
        .toList();
  }

  boolean has(Lsn commit) {
    return byCommit.containsKey(commit.bits());
  }

  /** The last commit that an earlier attempt added; zero if there is none. */
  public Lsn inherited() {
    return inherited;
  }

  /**
   * Returns false if an earlier attempt has taken that commit. Forgets old ones at or below {@code
   * published}. Closures replace the commit's earlier closures, and marks of sequences its marks.
   */
  public boolean add(Lsn commit, List<SchemaChange> changes, Lsn published) throws Exception {
    if (inherited.covers(commit)) {
      return false;
    }
    while (byCommit.headMap(published.bits(), true).size() > KEPT) {
      byCommit.pollFirstEntry();
    }
    boolean ofSequences = changes.get(0) instanceof SchemaChange.SequencesMoved;
    Stream<SchemaChange> others =
        at(commit).stream()
            .filter(old -> (old instanceof SchemaChange.SequencesMoved) != ofSequences);
    byCommit.put(
        commit.bits(),
        Stream.concat(others, changes.stream()).map(SourceMessageCodec.CODEC::write).toList());
    leadership.write(PATH, new Stored(slot, byCommit, triggers));
    return true;
  }

  public long triggers() {
    return triggers;
  }

  /** For when all has been closed that their lapses up to this version call for. */
  public void setTriggers(long version) throws Exception {
    if (version != triggers) {
      leadership.write(PATH, new Stored(slot, byCommit, version));
      triggers = version;
    }
  }
}
