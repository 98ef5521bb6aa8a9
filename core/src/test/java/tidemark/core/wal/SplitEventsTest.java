package tidemark.core.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.wal.SyntheticCatalogs.tableRow;
import static tidemark.core.wal.SyntheticWal.PG_CLASS;
import static tidemark.core.wal.SyntheticWal.START;
import static tidemark.core.wal.SyntheticWal.TABLE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Fixtures;
import tidemark.core.capture.Capture;
import tidemark.core.capture.ChannelWatermarks;
import tidemark.core.capture.SplitEvents;
import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.Router;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;
import tidemark.core.wal.SyntheticWal.Draft;
import tidemark.core.wal.tuple.RowPrinter;

/** Rows that are printed and split in batches, against the same rows one by one. */
class SplitEventsTest {
  private static final int CHANNELS = 4;
  private static final int LARGEST_ROW_BYTES = 1 << 20;

  /** Longer than most rows. The splitter leaves a batch to its taker from such a row on. */
  private static final int SPLITTERS_LIMIT_BYTES = 20_000;

  private static final Catalog CATALOG = catalog(TABLE);
  private static final RoutingPlan PLAN = plan(List.of(0, 1, 2, 3));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void whereverBatchesEndTheyGiveTheSameRowsAndFrames(int seed) {
    Random random = new Random(seed);
    byte[] wal = history(random);
    List<SourceEvent> expected = oneByOne(wal);
    Outcome plain = new Outcome();
    expected.forEach(plain);

    Outcome batched = new Outcome();
    List<Router> guesses =
        List.of(
            batched.capture.router(),
            batched.capture.router().withCatalog(CATALOG),
            new Router(CATALOG, plan(List.of(3, 1))),
            new Router(
                catalog(TABLE + 5),
                new RoutingPlan(Lsn.ZERO, CHANNELS, 1, Map.of(TABLE + 5, List.of(0)))));
    SplitEvents.Splitter splitter = splitter(SPLITTERS_LIMIT_BYTES);
    List<SplitEvents> split = new ArrayList<>();
    for (StoredEvents batch : batches(wal, random)) {
      split.add(splitter.split(batch, guesses.get(random.nextInt(guesses.size()))));
    }
    List<SourceEvent> events = new ArrayList<>();
    split.forEach(batch -> events.addAll(taken(batch)));
    events.forEach(batched);

    assertThat(events).anyMatch(each -> each.event() instanceof WalEvent.Rows);
    assertThat(plain.capture.catalog().closed()).isEmpty();
    assertThat(batched.events).isEqualTo(plain.events);
    assertThat(batched.committed).hasSizeGreaterThan(200).isEqualTo(plain.committed);
  }

  @Test
  void aBatchKeepsNoTextThatIsFarLongerThanItCounts() {
    assertThat(isSplitAhead(100)).isTrue();
    assertThat(isSplitAhead(5000)).isFalse();
  }

  /** For a text of which a hundred bytes are stored. */
  private static boolean isSplitAhead(int textBytes) {
    SyntheticWal wal = new SyntheticWal();
    wal.append(SyntheticWal.compressedInsert(10, 100, textBytes));
    wal.append(SyntheticWal.commit(10));
    WalDecoder decoder = decoder();
    byte[] bytes = wal.take();
    decoder.feed(START.bits(), bytes, 0, bytes.length);
    decoder.decodeBatch();
    decoder.endBatch();
    List<SourceEvent> events =
        taken(splitter(LARGEST_ROW_BYTES).split(decoder.pollBatch(), new Router(CATALOG, PLAN)));
    assertThat(events.get(1).sizeBytes()).isGreaterThan(textBytes);
    return events.get(1).event() instanceof WalEvent.Rows;
  }

  /**
   * Three transactions at a time, some large, with savepoints, rollbacks and a table's renaming.
   */
  private static byte[] history(Random random) {
    SyntheticWal wal = new SyntheticWal();
    for (int round = 0; round < 60; round++) {
      List<List<Draft>> open = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        open.add(
            transaction(random, 100 + 100 * round + 10 * i, random.nextInt(20) == 0 ? 2500 : 5));
      }
      while (!open.isEmpty()) {
        wal.append(open.get(random.nextInt(open.size())).remove(0));
        open.removeIf(List::isEmpty);
      }
      if (round == 30) {
        wal.append(SyntheticWal.insert(3150, 0, 7, 3));
        wal.append(
            SyntheticWal.catalogUpdate(
                3150, PG_CLASS, 1, 50, tableRow("notes", TABLE), tableRow("memos", TABLE), 14));
        wal.append(SyntheticWal.insert(3150, 0, 8, 3));
        wal.append(SyntheticWal.commit(3150));
      }
    }
    return wal.take();
  }

  private static List<Draft> transaction(Random random, int xid, int mostRows) {
    List<Draft> records = new ArrayList<>();
    List<Integer> released = new ArrayList<>();
    for (int savepoint = 0, last = random.nextInt(4); savepoint <= last; savepoint++) {
      records.add(SyntheticWal.insert(xid + savepoint, savepoint == 0 ? 0 : xid, 1, 1));
      for (int left = random.nextInt(mostRows); left > 0; left--) {
        records.add(change(random, xid + savepoint));
      }
      if (savepoint > 0 && random.nextBoolean()) {
        records.add(SyntheticWal.abort(xid + savepoint));
      } else if (savepoint > 0) {
        released.add(xid + savepoint);
      }
    }
    records.add(
        random.nextInt(8) == 0
            ? SyntheticWal.abort(xid)
            : SyntheticWal.commit(xid, released.stream().mapToInt(Integer::intValue).toArray()));
    return records;
  }

  private static Draft change(Random random, int xid) {
    return switch (random.nextInt(8)) {
      case 0 -> SyntheticWal.update(xid);
      case 1 -> SyntheticWal.delete(xid);
      case 2 -> SyntheticWal.multiInsert(xid);
      default ->
          SyntheticWal.insert(
              xid,
              0,
              random.nextInt(1000),
              random.nextInt(random.nextInt(200) == 0 ? 30_000 : 600));
    };
  }

  private static WalDecoder decoder() {
    return new WalDecoder(
        SyntheticCatalogs.follower(), SyntheticWal.NO_LZ4, START, START, LARGEST_ROW_BYTES);
  }

  private static List<SourceEvent> oneByOne(byte[] wal) {
    WalDecoder decoder = decoder();
    decoder.feed(START.bits(), wal, 0, wal.length);
    List<SourceEvent> events = new ArrayList<>();
    for (SourceEvent event = decoder.poll(); event != null; event = decoder.poll()) {
      events.add(event);
    }
    return events;
  }

  private static List<StoredEvents> batches(byte[] wal, Random random) {
    WalDecoder decoder = decoder();
    List<StoredEvents> batches = new ArrayList<>();
    for (int from = 0, to; from < wal.length; from = to) {
      to = Math.min(wal.length, from + 1 + random.nextInt(1 << random.nextInt(19)));
      decoder.feed(START.bits() + from, wal, from, to);
      for (boolean more = true; more; ) {
        more = decoder.decodeBatch();
        decoder.endBatch();
        for (StoredEvents batch = decoder.pollBatch(); batch != null; batch = decoder.pollBatch()) {
          batches.add(batch);
        }
      }
    }
    return batches;
  }

  private static SplitEvents.Splitter splitter(int largestRowBytes) {
    return new SplitEvents.Splitter(() -> new RowPrinter(SyntheticWal.LZ4_OF_X, largestRowBytes));
  }

  private static List<SourceEvent> taken(SplitEvents batch) {
    RowPrinter printer = new RowPrinter(SyntheticWal.LZ4_OF_X, LARGEST_ROW_BYTES);
    List<SourceEvent> events = new ArrayList<>();
    while (batch.hasNext()) {
      events.add(batch.next(printer));
    }
    return events;
  }

  private static Catalog catalog(int table) {
    List<Table.Column> columns =
        List.of(
            new Table.Column(1, "id", 23, -1, "integer"),
            new Table.Column(2, "body", 25, -1, "text"));
    return Catalog.of(
        List.of(
            new Table(
                table,
                "public",
                "notes",
                columns,
                List.of(Table.KeyColumn.at(0)),
                List.of(),
                List.of(),
                0)));
  }

  private static RoutingPlan plan(List<Integer> channels) {
    return new RoutingPlan(Lsn.ZERO, CHANNELS, 1, Map.of(TABLE, channels));
  }

  /** What a capture makes of events. Where chunks end may differ, so they are joined. */
  private static final class Outcome implements Consumer<SourceEvent> {
    final List<String> events = new ArrayList<>();
    final List<String> committed = new ArrayList<>();
    final Capture capture;
    private final List<String> parts = new ArrayList<>();
    private final Map<List<Long>, List<Change>> streams = new HashMap<>();

    Outcome() {
      QueueOffset empty = QueueOffset.start(TimedLsn.ZERO);
      Capture.Input usual = Fixtures.subject(CHANNELS, Map.of());
      capture =
          new Capture(
              new Capture.Settings(200_000, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, false),
              new Capture.Input(
                  CATALOG,
                  PLAN,
                  usual.messageCodec(),
                  usual.history(),
                  usual.hasRows(),
                  usual.announce(),
                  usual.spilled()),
              new Capture.Recovered(
                  1,
                  Collections.nCopies(CHANNELS + 1, empty),
                  new ChannelWatermarks(
                      CapturePartition.whole(CHANNELS),
                      Collections.nCopies(CHANNELS, TimedLsn.ZERO),
                      TimedLsn.ZERO),
                  CommitDigest.NONE),
              this::read);
    }

    @Override
    public void accept(SourceEvent next) {
      WalEvent event = next.event();
      for (WalEvent each :
          event instanceof WalEvent.Rows rows ? rows.origin().rows() : List.of(event)) {
        events.add(EventText.whole(SourceEvent.of(each)));
      }
      capture.unnoted().observe(event);
      capture.accept(event);
      if (event instanceof WalEvent.Commit commit) {
        capture.flush(false);
        committed.add(capture.unnoted().upTo(commit.commit().lsn()).toString());
        Collections.sort(parts);
        committed.addAll(parts);
        parts.clear();
      }
    }

    private void read(Frame frame) {
      for (ByteReader in = new ByteReader("a frame", frame.body());
          in.position() < frame.body().length; ) {
        FrameItem item = FrameItem.read(in);
        if (item instanceof FrameItem.Chunk chunk) {
          stream(frame, chunk.stream())
              .addAll(Change.readAll(new ByteReader("a chunk", chunk.encoded())));
        } else if (item instanceof FrameItem.Rollback undone) {
          stream(frame, undone.stream())
              .removeIf(change -> change.savepoint() >= undone.savepoint());
        } else if (item instanceof FrameItem.Part part) {
          List<Change> all = new ArrayList<>(stream(frame, part.stream()));
          all.addAll(part.changes());
          ByteWriter out = new ByteWriter(0);
          Change.writeAll(all, out);
          parts.add(
              "%d %s %d %d"
                  .formatted(
                      frame.queue(), part.commit(), all.size(), Arrays.hashCode(out.toArray())));
        }
      }
    }

    private List<Change> stream(Frame frame, long stream) {
      return streams.computeIfAbsent(
          List.of((long) frame.queue(), stream), unused -> new ArrayList<>());
    }
  }
}
