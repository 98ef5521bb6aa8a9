package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

/** A table that is resynced gets each transaction once: from the snapshot, or by the replay. */
class ReplayTest {
  private static final int TABLE = 7;
  private static final long TOKEN = 99;
  private static final Catalog COPYING =
      Catalog.of(List.of(Fixtures.table(TABLE)))
          .withClosed(
              Map.of(TABLE, ClosureReason.of(ClosureReason.Cause.REQUESTED, "").withToken(TOKEN)));

  private final Worker worker =
      new Worker(0, ChannelProgress.start(at(0), QueueOffset.start(at(0))));
  private final DeferredChunks stage = new DeferredChunks();
  private long lastCommit;

  @Test
  void onlyWhatTheSnapshotDoesNotSeeIsReplayed() {
    insertInTransactions(100, 104, 102, 103, 105);

    assertThat(replayed(TOKEN, "102:104:102")).containsExactly("104", "102", "105");
  }

  @Test
  void transactionIdsMayWrapAround() {
    insertInTransactions(-3, -2, 3, 4, 5);
    long epoch = 1L << 32;

    assertThat(replayed(TOKEN, "%1$d:%2$d:%1$d".formatted(epoch - 2, epoch + 4)))
        .containsExactly("-2", "4", "5");
  }

  @Test
  void theEndOfASupersededResyncReplaysNothing() {
    insertInTransactions(100);

    assertThat(replayed(TOKEN + 1, "90:90:")).isEmpty();
  }

  /** New queues keep a channel's position, and start its cursor afresh. */
  @Test
  void aReplayGoesOnWhereItWasAfterTheQueuesAreLost() {
    insertInTransactions(100, 101);
    TimedLsn commit = at(++lastCommit);
    ByteWriter body = new ByteWriter(0);
    Change replay = XidSnapshot.parse("90:90:").asReplay(TABLE, TOKEN);
    new FrameItem.Part(commit, 200, FrameItem.NO_STREAM, List.of(replay)).writeTo(body);
    ApplyLimit all = new ApplyLimit(commit, TimedLsn.MAX, DurableWatermark.UNKNOWN);
    worker.receive(new Frame(0, 0, false, worker.received(), commit, false, body.toArray()));
    ChannelProgress half = worker.fill(new Batch(COPYING, COPYING.tablesById()), all, stage, 1);
    stage.chunks.remove(0);

    ChannelProgress.Cursor start = ChannelProgress.Cursor.start(QueueOffset.start(half.applied()));
    Worker next =
        new Worker(
            0,
            new ChannelProgress(
                half.applied(), half.ordinal(), half.digest(), half.resolved(), start));
    next.receive(new Frame(0, 0, false, next.received(), commit, false, body.toArray()));
    Batch rest = new Batch(COPYING, COPYING.tablesById());
    next.fill(rest, all, stage, 1 << 20);

    assertThat(rest.writes().stream().flatMap(writes -> writes.inserted().stream()))
        .extracting(version -> version.row().text(0))
        .containsExactly("101");
  }

  /** The old queues' replay had got two changes into a deferred chunk. */
  @Test
  void halfAReplaySkipsNoBarrierWhenTheResyncIsLostWithTheQueues() {
    insertInTransactions(100);
    TimedLsn before = at(lastCommit);
    TimedLsn commit = at(++lastCommit);
    List<Change> changes =
        List.of(
            XidSnapshot.parse("90:90:").asReplay(TABLE, Catalog.STALE),
            new Change(Change.Kind.BARRIER, 0, 0, 1, row()),
            new Change(Change.Kind.BARRIER, 0, 0, 2, row()));
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Part(commit, 200, FrameItem.NO_STREAM, changes).writeTo(body);
    ApplyLimit all = new ApplyLimit(commit, TimedLsn.MAX, DurableWatermark.UNKNOWN);
    ChannelProgress.Cursor start = ChannelProgress.Cursor.start(QueueOffset.start(before));
    Worker next = new Worker(0, new ChannelProgress(before, 2, 0, before, start));
    next.receive(new Frame(0, 0, false, next.received(), commit, false, body.toArray()));

    Batch first = new Batch(COPYING, COPYING.tablesById());
    next.fill(first, all, stage, 1 << 20);
    assertThat(first.steps())
        .containsExactly(new StagedChanges.RollBack(0, StagedChanges.deferredStream(TABLE), 0));
    stage.chunks.clear();

    Batch second = new Batch(COPYING, COPYING.tablesById());
    next.fill(second, all, stage, 1 << 20);
    assertThat(second.steps()).containsExactly(new StagedChanges.Arrive(0, 1, 2));
  }

  /** The rows are only in these queues, so no position may count some of them. */
  @Test
  void aPieceIsTakenWholeEvenByTheSmallestBatch() {
    TimedLsn commit = at(++lastCommit);
    List<Change> piece =
        List.of(
            new Change(Change.Kind.LOAD, TABLE, 0, 0, row("1", "a", "b")),
            new Change(Change.Kind.LOAD, TABLE, 0, 0, row("2", "a", "b")));
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Part(commit, 200, FrameItem.NO_STREAM, piece).writeTo(body);
    worker.receive(new Frame(0, 0, false, worker.received(), commit, false, body.toArray()));
    BatchLimit smallest = BatchLimit.NONE.halved(BatchLimit.MAX_HALVINGS);

    ChannelProgress progress =
        worker.fill(
            new Batch(COPYING, COPYING.tablesById(), Map.of(), smallest),
            new ApplyLimit(commit, TimedLsn.MAX, DurableWatermark.UNKNOWN),
            stage,
            1);

    assertThat(progress.ordinal()).isZero();
    assertThat(progress.applied()).isEqualTo(commit);
  }

  /** The first time, capture had dropped the row of the table that is now closed. */
  @Test
  void aPartThatComesAgainWithOtherChangesIsRefused() {
    Change closed = new Change(Change.Kind.INSERT, TABLE, 0, 0, row("1", "a", "b"));
    Change first = new Change(Change.Kind.INSERT, TABLE + 1, 0, 0, row("1", "a", "b"));
    Change second = new Change(Change.Kind.INSERT, TABLE + 1, 0, 0, row("2", "a", "b"));
    ChannelProgress half =
        takeOne(ChannelProgress.start(at(0), QueueOffset.start(at(0))), first, second);

    assertThat(takeOne(half, first, second).applied()).isEqualTo(at(1));
    assertThatThrownBy(() -> takeOne(half, closed, first, second))
        .hasMessageContaining("has come again with other changes");
  }

  /** From new queues, which have one part. */
  private ChannelProgress takeOne(ChannelProgress from, Change... changes) {
    ChannelProgress.Cursor start = ChannelProgress.Cursor.start(QueueOffset.start(at(0)));
    Worker next =
        new Worker(0, new ChannelProgress(at(0), from.ordinal(), from.digest(), at(0), start));
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Part(at(1), 200, FrameItem.NO_STREAM, List.of(changes)).writeTo(body);
    next.receive(new Frame(0, 0, false, next.received(), at(1), false, body.toArray()));
    Catalog catalog =
        Catalog.of(List.of(Fixtures.table(TABLE), Fixtures.table(TABLE + 1)))
            .withClosed(COPYING.closed());
    BatchLimit smallest = BatchLimit.NONE.halved(BatchLimit.MAX_HALVINGS);
    return next.fill(
        new Batch(catalog, catalog.tablesById(), Map.of(), smallest),
        new ApplyLimit(at(1), TimedLsn.MAX, DurableWatermark.UNKNOWN),
        stage,
        1 << 20);
  }

  @Test
  void aCopyThatAwaitsAResyncLetsNoOtherShardWaitForAMovedRow() {
    Catalog stale =
        COPYING.withClosed(Map.of(TABLE, ClosureReason.of(ClosureReason.Cause.NOT_COPIED, "")));
    Batch batch = new Batch(stale, stale.tablesById());
    Change move = new Change(Change.Kind.HAND_OVER, TABLE, 0, 5, row("1", "a", "b"));

    batch.addToClosed(0, move, new FrameItem.Part(at(9), 100, FrameItem.NO_STREAM, List.of(move)));

    assertThat(batch.steps()).hasSize(2).startsWith(new StagedChanges.LoseHandover(5, at(9).lsn()));
    assertThat(((StagedChanges.Defer) batch.steps().get(1)).stream())
        .as("the change is kept for a promotion, and not for a replay")
        .isEqualTo(StagedChanges.missedStream(TABLE));
  }

  /** Each inserts a row whose key is the transaction's id. They commit in this order. */
  private void insertInTransactions(int... xids) {
    for (int xid : xids) {
      Tuple row = row(Integer.toString(xid), "a", "b");
      assertThat(apply(xid, new Change(Change.Kind.INSERT, TABLE, 0, 0, row)).writes()).isEmpty();
    }
  }

  private List<String> replayed(long token, String snapshot) {
    return apply(200, XidSnapshot.parse(snapshot).asReplay(TABLE, token)).writes().stream()
        .flatMap(writes -> writes.inserted().stream())
        .map(version -> version.row().text(0))
        .toList();
  }

  private Batch apply(int xid, Change change) {
    TimedLsn commit = at(++lastCommit);
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Part(commit, xid, FrameItem.NO_STREAM, List.of(change)).writeTo(body);
    worker.receive(new Frame(0, 0, false, worker.received(), commit, false, body.toArray()));
    QueueOffset end = worker.received();
    ApplyLimit all =
        new ApplyLimit(
            commit, TimedLsn.MAX, new DurableWatermark(end.frames(), end.bytes(), commit));
    Batch batch = new Batch(COPYING, COPYING.tablesById());
    assertThat(worker.fill(batch, all, stage, 1 << 20).applied()).isEqualTo(commit);
    for (StagedChanges.Step step : batch.steps()) {
      if (step instanceof StagedChanges.Defer defer
          && defer.stream() == StagedChanges.deferredStream(TABLE)) {
        stage.chunks.add(
            new StagedChanges.Staged(stage.chunks.size(), Integer.MAX_VALUE, defer.encoded()));
      }
    }
    return batch;
  }

  private static final class DeferredChunks implements StagedChanges {
    final List<Staged> chunks = new ArrayList<>();

    @Override
    public Optional<Staged> nextChunk(int channel, long stream, long after) {
      assertThat(stream).isEqualTo(StagedChanges.deferredStream(TABLE));
      return chunks.stream().filter(chunk -> chunk.number() > after).findFirst();
    }

    @Override
    public BarrierState barrierState(long barrier) {
      return BarrierState.GATHERING;
    }

    @Override
    public Optional<Tuple> handedOver(long handover, TimedLsn commit) {
      return Optional.empty();
    }
  }
}
