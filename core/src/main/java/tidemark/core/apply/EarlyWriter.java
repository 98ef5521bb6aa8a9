package tidemark.core.apply;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;

/**
 * Writes one channel's staged chunks in place while their transaction is open, and revokes them if
 * it is rolled back (rule 9 in ARCHITECTURE.md). See {@link TagRange}.
 *
 * <p>It does not rely on the source's row locks: a rollback can be reported late, and a new capture
 * sends chunks again of a transaction that has long ended. Instead, every write is preceded by a
 * {@link Revocation} of all other uncommitted tags at its key. So a stream that is still live at
 * its commit has had its rows to itself, and they are what they would be if written now. Its chunks
 * stay staged until then.
 */
final class EarlyWriter {
  /** Each rollback of written rows takes one more, and readers look through them. */
  private static final int MAX_LIVE_RANGES = 16;

  private final int channel;

  /** The streams that may have chunks to write, in the order of their turns. */
  private final Set<Long> waiting = new LinkedHashSet<>();

  /** The streams whose next chunk has to wait for the commit. */
  private final Set<Long> refused = new HashSet<>();

  /**
   * As last read. Since then a revocation or a schema change may have killed some, so they are read
   * again before a decision that needs one to be live.
   */
  private List<TagRange> ranges = List.of();

  private Map<Integer, List<TagRange>> byTable = Map.of();
  private boolean isStale = true;
  private boolean hasRead;
  private boolean mayRevoke;

  /** The current batch may change the ranges, so they cannot be read until it has committed. */
  private boolean changesRanges;

  EarlyWriter(int channel) {
    this.channel = channel;
  }

  boolean hasWork() {
    return !waiting.isEmpty() || mayRevoke;
  }

  void beginBatch(StoredTags stored) {
    changesRanges = false;
    if (isStale) {
      read(stored);
    }
  }

  private void read(StoredTags stored) {
    ranges = stored.ranges(channel);
    byTable = byTable(range -> true);
    mayRevoke = ranges.stream().anyMatch(EarlyWriter::isDead);
    if (!hasRead) {
      ranges.stream().filter(range -> !isDead(range)).forEach(range -> staged(range.stream()));
    }
    hasRead = true;
    isStale = false;
  }

  private Map<Integer, List<TagRange>> byTable(Predicate<TagRange> wanted) {
    Map<Integer, List<TagRange>> found = new HashMap<>();
    for (TagRange range : ranges) {
      if (wanted.test(range)) {
        range
            .tables()
            .forEach(id -> found.computeIfAbsent(id, none -> new ArrayList<>()).add(range));
      }
    }
    return found;
  }

  /** The current batch stages a chunk of the stream. */
  void staged(long stream) {
    if (!refused.contains(stream)) {
      waiting.add(stream);
    }
  }

  void passedBarrier() {
    isStale |= !ranges.isEmpty();
  }

  /** Comes with every change to a row that a commit makes. */
  void clearWayFor(Change change, Lsn commit, Batch batch) {
    if (!byTable.isEmpty()) {
      changesRanges |= revokeAt(change, byTable, commit, batch);
    }
  }

  private static boolean revokeAt(
      Change change, Map<Integer, List<TagRange>> inTheWay, Lsn commit, Batch batch) {
    List<TagRange> from = inTheWay.get(change.table());
    if (from == null || change.kind() == Change.Kind.FRAGMENT) {
      return false;
    }
    // Without a key, one more row that is alike changes none of the others.
    Optional<Table> table =
        batch
            .tableOf(change)
            .filter(found -> !found.isKeyless() || change.kind() != Change.Kind.INSERT);
    table.ifPresent(found -> batch.revoke(found, change.row(), from, commit));
    return table.isPresent();
  }

  /** Returns whether rows that it has written are rolled back. */
  boolean rollBack(long stream, int savepoint, Batch batch) {
    boolean cuts = false;
    for (TagRange range : ranges) {
      if (range.isLiveIn(stream)
          && range.newest().orElse(TagRange.Slice.NONE).newestSavepoint() >= savepoint) {
        record(new StoredTags.Cut(range, savepoint), batch);
        cuts = true;
      }
    }
    mayRevoke |= cuts;
    boolean wasRefused = refused.remove(stream);
    if (savepoint == 0) {
      waiting.remove(stream);
    } else if (cuts || wasRefused) {
      waiting.add(stream);
    }
    return cuts;
  }

  void rollBackAll(Batch batch) {
    ranges.stream().map(TagRange::stream).distinct().forEach(stream -> rollBack(stream, 0, batch));
    waiting.clear();
    refused.clear();
  }

  /** Whether {@link #commit} has to wait for the next batch. */
  boolean isUncertainOf(long stream) {
    return changesRanges && !liveIn(stream).isEmpty();
  }

  /**
   * Makes the rows that it has written of the stream those of this commit. If there is anything to
   * record, returns how much of the stream they are, and the channel's share of the batch must end.
   */
  Optional<TagRange.Slice> commit(long stream, Lsn commit, Batch batch, StoredTags stored) {
    if (!liveIn(stream).isEmpty()) {
      read(stored);
    }
    waiting.remove(stream);
    refused.remove(stream);
    if (liveIn(stream).isEmpty()) {
      return Optional.empty();
    }
    TagRange.Slice written = written(stream);
    record(new StoredTags.Commit(channel, stream, commit, written.chunk()), batch);
    return Optional.of(written);
  }

  /**
   * Takes one step, as the channel's only share of the batch. Returns whether it did.
   *
   * @param unpublished an LSN that the copy has not published
   */
  boolean fill(Batch batch, StagedChanges staged, long maxBytes, Lsn unpublished) {
    // Commits wait for the batch, so it takes the slice of only one channel.
    if (batch.hasSlice() || !staged.tags().keepsCatalog(channel, batch.catalog())) {
      return false;
    }
    read(staged.tags());
    while (!waiting.isEmpty()) {
      long stream = waiting.iterator().next();
      waiting.remove(stream);
      if (write(stream, batch, staged, maxBytes)) {
        waiting.add(stream);
        return changesRanges;
      }
    }
    Optional<TagRange> dead =
        ranges.stream()
            .filter(range -> isDead(range) && range.tables().stream().noneMatch(batch::quarantines))
            .findFirst();
    mayRevoke = dead.isPresent();
    dead.ifPresent(range -> revoke(range, batch, staged.tags(), unpublished));
    return changesRanges;
  }

  /** Returns whether the stream may have more to write. */
  private boolean write(long stream, Batch batch, StagedChanges staged, long maxBytes) {
    List<TagRange> live = liveIn(stream);
    Optional<TagRange> roomy =
        live.stream().reduce((older, newer) -> newer).filter(last -> last.nextTag() <= last.last());
    if (live.stream().anyMatch(range -> range.state() == TagRange.State.STOPPED)
        || (roomy.isEmpty()
            && ranges.stream().filter(range -> !isDead(range)).count() >= MAX_LIVE_RANGES)) {
      refused.add(stream);
      return false;
    }
    TagRange.Slice before = written(stream);
    List<Change> changes = new ArrayList<>();
    Set<Integer> tables = new TreeSet<>();
    long number = before.chunk();
    for (long bytes = 0; bytes < maxBytes && changes.size() < FrameItem.Chunk.FULL_CHANGES; ) {
      Optional<StagedChanges.Staged> chunk = staged.nextChunk(channel, stream, number);
      if (chunk.isEmpty()) {
        break;
      }
      List<Change> more = chunk.get().changes();
      Set<Integer> together = new TreeSet<>(tables);
      more.forEach(change -> together.add(change.table()));
      if (chunk.get().encoded().length > Frame.MAX_BODY_BYTES
          || !more.stream().allMatch(change -> mayBeWritten(change, batch))
          || !together.stream().map(batch::table).allMatch(staged.tags()::hidesTags)) {
        if (number == before.chunk()) {
          refused.add(stream);
        }
        break;
      }
      if (!batch.admitsAll(together)) {
        break;
      }
      tables = together;
      changes.addAll(more);
      number = chunk.get().number();
      bytes += chunk.get().encoded().length;
    }
    if (number == before.chunk()) {
      return false;
    } else if (roomy.isEmpty()) {
      record(new StoredTags.Begin(channel, stream), batch);
    } else {
      TagRange.Slice slice =
          new TagRange.Slice(
              roomy.get().nextTag(),
              number,
              changes.stream()
                  .mapToInt(Change::savepoint)
                  .reduce(before.newestSavepoint(), Math::max),
              before.changes() + changes.size(),
              before.digest() + ChannelProgress.digestOf(changes));
      byte[] keys = writeRows(stream, changes, TagRange.asCommit(slice.tag()), batch);
      record(new StoredTags.AddSlice(roomy.get(), slice, tables, keys), batch);
    }
    return true;
  }

  /** Returns their keys. */
  private byte[] writeRows(long stream, List<Change> changes, Lsn tag, Batch batch) {
    Map<Integer, List<TagRange>> others = byTable(range -> !range.isLiveIn(stream));
    List<Change> keys = new ArrayList<>(changes.size());
    for (Change change : changes) {
      revokeAt(change, others, tag, batch);
      batch.add(change, tag);
      Table table = batch.tableOf(change).orElseThrow();
      keys.add(new Change(Change.Kind.DELETE, table.id(), 0, 0, table.keyOf(change.row())));
    }
    ByteWriter out = new ByteWriter(32 * keys.size());
    Change.writeAll(keys, out);
    return out.toArray();
  }

  /** No index would find a deleted row of a keyless table again. */
  private static boolean mayBeWritten(Change change, Batch batch) {
    Optional<Table> table = batch.tableOf(change);
    if (table.isEmpty()
        || change.row().largeBytes() > 0
        || batch.catalog().closed().containsKey(change.table())
        || batch.quarantines(change.table())) {
      return false;
    }
    return change.kind() == Change.Kind.INSERT
        || (!table.get().isKeyless()
            && (change.kind() == Change.Kind.UPDATE || change.kind() == Change.Kind.DELETE));
  }

  private void revoke(TagRange range, Batch batch, StoredTags stored, Lsn unpublished) {
    if (range.newest().isEmpty()) {
      record(new StoredTags.End(range), batch);
      return;
    }
    long tag = range.newest().get().tag();
    List<Change> keys = Change.readAll(new ByteReader("the keys of a slice", stored.keys(tag)));
    keys.removeIf(key -> !range.tables().contains(key.table()));
    Set<Integer> tables = new TreeSet<>();
    keys.forEach(key -> tables.add(key.table()));
    if (batch.effort() == 0 || batch.admitsAll(tables)) {
      // A later range of the stream may have replaced these versions, and died too.
      Map<Integer, List<TagRange>> dead = byTable(EarlyWriter::isDead);
      keys.forEach(key -> revokeAt(key, dead, unpublished, batch));
      record(new StoredTags.RemoveSlice(tag), batch);
    }
  }

  private void record(StoredTags.Step step, Batch batch) {
    batch.add(step);
    changesRanges = true;
    isStale = true;
  }

  private List<TagRange> liveIn(long stream) {
    return ranges.stream().filter(range -> range.isLiveIn(stream)).toList();
  }

  private TagRange.Slice written(long stream) {
    return liveIn(stream).stream()
        .flatMap(range -> range.newest().stream())
        .reduce(TagRange.Slice.NONE, (older, newer) -> newer);
  }

  private static boolean isDead(TagRange range) {
    return range.state() == TagRange.State.DEAD;
  }
}
