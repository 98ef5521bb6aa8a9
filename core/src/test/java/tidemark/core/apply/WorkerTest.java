package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.core.Fixtures.KEPT;
import static tidemark.core.Fixtures.NULL;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;
import static tidemark.core.log.Change.Kind.DELETE;
import static tidemark.core.log.Change.Kind.INSERT;
import static tidemark.core.log.Change.Kind.UPDATE;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.Fixtures;
import tidemark.core.ProblemException;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Change;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.FrameItem;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Catalog;

class WorkerTest {
  private static final int TABLE = 7;
  private static final int BATCH_BYTES = 100_000;
  private static final StagedChanges NOTHING_STAGED =
      new StagedChanges() {
        @Override
        public Optional<Staged> nextChunk(int channel, long stream, long after) {
          return Optional.empty();
        }

        @Override
        public BarrierState barrierState(long barrier) {
          return BarrierState.GATHERING;
        }

        @Override
        public Optional<Tuple> handedOver(long handover, TimedLsn commit) {
          return Optional.empty();
        }
      };

  private final Worker worker =
      new Worker(0, ChannelProgress.start(at(0), QueueOffset.start(at(0))));
  private final Batch batch =
      new Batch(Catalog.of(List.of(Fixtures.table(TABLE))), Map.of(TABLE, Fixtures.table(TABLE)));
  private int keys;

  @Test
  void aPartAboveTheGateWaitsWhileTheResolvedLsnMovesUpToTheGate() {
    receive(10, change(INSERT, "1", "a", "x"));
    receive(30, change(INSERT, "2", "b", "y"));

    ChannelProgress progress = fill(20);

    assertThat(writes()).containsExactly("inserted [1, a, x] from 10");
    assertThat(progress.applied()).isEqualTo(at(10));
    assertThat(progress.resolved()).isEqualTo(at(20));
  }

  @Test
  void aNewPartBelowWhatIsPublishedStopsTheChannel() {
    Worker idle =
        new Worker(0, ChannelProgress.start(at(0), QueueOffset.start(at(0))), at(20).lsn());
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Part(at(10), 10, FrameItem.NO_STREAM, List.of(insertInto(TABLE))).writeTo(body);
    idle.receive(new Frame(0, 1, false, idle.received(), at(10), false, body.toArray()));
    ApplyLimit limit = new ApplyLimit(at(30), TimedLsn.MAX, DurableWatermark.UNKNOWN);

    assertThatThrownBy(() -> idle.fill(batch, limit, NOTHING_STAGED, BATCH_BYTES))
        .hasMessageContaining("without the commit at");
    assertThat(writes()).isEmpty();
  }

  @Test
  void everyCommittedVersionOfARowIsKept() {
    receive(10, change(UPDATE, "1", "a", "x"));
    receive(20, change(UPDATE, "1", "b", "x"));
    receive(30, change(UPDATE, "1", "c", "x"));

    fill(30);

    assertThat(writes())
        .containsExactly(
            "passing [1, a, x] from 10 to 20",
            "passing [1, b, x] from 20 to 30",
            "updated [1, c, x] from 30 to 10");
  }

  @Test
  void aRowThatLivesOnlyInsideOneTransactionLeavesNoTrace() {
    receive(10, change(INSERT, "1", "a", "x"), change(DELETE, "1", NULL, NULL));

    fill(10);

    assertThat(writes()).isEmpty();
  }

  @Test
  void aRowThatIsDeletedAndInsertedAgainIsAbsentInBetweenAndItsReturnLeavesATrace() {
    receive(10, change(DELETE, "1", NULL, NULL));
    receive(20, change(INSERT, "1", "b", "y"));

    fill(20);

    assertThat(writes())
        .containsExactly("passing [1, b, y] from 20 to 20", "updated [1, b, y] from 20 to 10");
  }

  @Test
  void aKeptColumnComesFromTheBatchIfItIsThereAndIsLeftToTheReplicaIfNot() {
    receive(10, change(UPDATE, "1", "a", KEPT));
    receive(20, change(UPDATE, "1", "b", "new"));
    receive(30, change(UPDATE, "1", "c", KEPT));

    fill(30);

    assertThat(writes())
        .containsExactly(
            "passing [1, a, (kept)] from 10 to 20",
            "passing [1, b, new] from 20 to 30",
            "updated [1, c, new] from 30 to 10");
  }

  @Test
  void copiesOfAKeptValueCountTowardsTheSizeOfTheBatch() {
    receive(1, change(INSERT, "1", "a", "x".repeat(BATCH_BYTES / 10)));
    for (int commit = 2; commit <= 500; commit++) {
      receive(commit, change(UPDATE, "1", "b", KEPT));
    }

    fill(500);

    assertThat(batch.writes().get(0).passing()).hasSizeBetween(5, 10);
  }

  @Test
  void aSecondInsertOfAKeyIsAnError() {
    receive(10, change(INSERT, "1", "a", "x"));
    receive(20, change(INSERT, "1", "b", "y"));

    assertThatThrownBy(() -> fill(20))
        .isInstanceOf(ProblemException.class)
        .hasMessageContaining("second insert for key (1)");
  }

  @Test
  void aGapInTheChainStopsTheChannel() {
    Frame afterAGap =
        new Frame(0, 1, false, new QueueOffset(1, 70, at(10)), at(20), false, new byte[0]);

    assertThatThrownBy(() -> worker.receive(afterAGap))
        .isInstanceOf(ProblemException.class)
        .hasMessageContaining("do not form a chain");
  }

  @Test
  void aFrameThatWasWrittenAgainIsNotTakenUpHalfWay() {
    QueueOffset start = worker.received();
    Frame again = new Frame(0, 2, true, start, at(10), false, rollbacks());

    assertRefused(new ChannelProgress.Cursor(start, 1, 0, 0, 1), again);
    assertRefused(new ChannelProgress.Cursor(start, 0, 5, 0, 1), again);
    assertThat(new ChannelProgress.Cursor(start, 0, 0, 0, 1).leadsTo(again)).isTrue();
  }

  /** The attempt's earlier frames may have chunks that the worker has never staged. */
  @Test
  void anAttemptIsNotJoinedAfterItsFirstFrame() {
    QueueOffset second = new QueueOffset(1, 100, at(5));

    assertRefused(
        new ChannelProgress.Cursor(second, 0, 0, 0, 1),
        new Frame(0, 2, false, second, at(10), false, rollbacks()));
  }

  private static byte[] rollbacks() {
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Rollback(1, 2).writeTo(body);
    new FrameItem.Rollback(2, 2).writeTo(body);
    return body.toArray();
  }

  private void assertRefused(ChannelProgress.Cursor cursor, Frame frame) {
    Worker resumed = new Worker(0, new ChannelProgress(at(5), cursor.passed(), 0, at(5), cursor));
    resumed.receive(Frame.decode(frame.encode()));

    assertThat(cursor.leadsTo(frame)).isFalse();
    assertThatThrownBy(() -> resumed.fill(batch, ApplyLimit.NONE, NOTHING_STAGED, BATCH_BYTES))
        .hasMessageContaining("do not form a chain");
  }

  @Test
  void aWorkerBeyondTheEndOfARolledBackQueueDoesNotFollowItsGate() {
    receive(10, change(INSERT, "1", "a", "x"));
    receive(20, change(INSERT, "2", "b", "y"));
    fill(20);

    ApplyLimit regrown =
        new ApplyLimit(at(90), TimedLsn.MAX, new DurableWatermark(1, 5000, at(90)));

    assertThat(worker.fill(batch, regrown, NOTHING_STAGED, BATCH_BYTES).resolved())
        .isEqualTo(at(20));
  }

  @Test
  void aRunOfBarriersSpansCommitsAndEndsAtTheFirstRow() {
    receive(10, change(INSERT, "1", "a", "x"), barrier(1), barrier(2));
    receive(20, barrier(3), change(INSERT, "2", "b", "y"), barrier(4));

    fill(20);

    assertThat(batch.steps()).contains(new StagedChanges.Arrive(0, 1, 3));
  }

  @Test
  void aRunOfBarriersEndsAtTheGate() {
    receive(10, barrier(1), barrier(2));
    receive(20, barrier(3));

    fill(15);

    assertThat(batch.steps()).contains(new StagedChanges.Arrive(0, 1, 2));
  }

  @Test
  void theRollbacksOfAllSavepointsOfAStreamAreOneStep() {
    ByteWriter body = new ByteWriter(0);
    for (int savepoint = 2; savepoint < 5000; savepoint++) {
      new FrameItem.Rollback(1, savepoint).writeTo(body);
    }
    new FrameItem.Rollback(2, 9).writeTo(body);
    new FrameItem.Rollback(2, 8).writeTo(body);
    worker.receive(new Frame(0, 1, false, worker.received(), at(10), false, body.toArray()));

    fill(10);

    assertThat(batch.steps())
        .containsExactly(
            new StagedChanges.Clear(0),
            new StagedChanges.RollBack(0, 1, 2),
            new StagedChanges.RollBack(0, 2, 8));
  }

  @Test
  void aPartOfManyTablesIsSplitByTheLocksThatItNeeds() {
    receive(10, insertInto(1), insertInto(2), insertInto(1), insertInto(3), insertInto(4));

    assertThat(tablesOfEachBatch(BatchLimit.ofLocks(6)))
        .containsExactly(List.of(1, 2), List.of(3, 4));
  }

  @Test
  void aBatchThatIsHalvedOftenEnoughHasOneChange() {
    receive(10, insertInto(1), insertInto(1), insertInto(2));

    assertThat(tablesOfEachBatch(BatchLimit.NONE.halved(BatchLimit.MAX_HALVINGS)))
        .containsExactly(List.of(1), List.of(1), List.of(2));
  }

  private Change insertInto(int table) {
    return new Change(INSERT, table, 0, 0, row(String.valueOf(++keys), "a", "x"));
  }

  /** Also checks that the commit at 10 is resolved by the last batch alone. */
  private List<List<Integer>> tablesOfEachBatch(BatchLimit limit) {
    Catalog catalog = Catalog.of(Stream.of(1, 2, 3, 4).map(Fixtures::table).toList());
    QueueOffset end = worker.received();
    ApplyLimit all =
        new ApplyLimit(
            at(10), TimedLsn.MAX, new DurableWatermark(end.frames(), end.bytes(), end.watermark()));
    List<List<Integer>> tables = new ArrayList<>();
    while (worker.hasWork(all)) {
      Batch next = new Batch(catalog, catalog.tablesById(), Map.of(), limit);
      ChannelProgress progress = worker.fill(next, all, NOTHING_STAGED, BATCH_BYTES);
      assertThat(progress.resolved().covers(at(10))).isEqualTo(!next.isFull());
      tables.add(next.writes().stream().map(writes -> writes.table().id()).toList());
    }
    return tables;
  }

  private static Change barrier(long name) {
    return new Change(Change.Kind.BARRIER, 0, 0, name, row());
  }

  private static Change change(Change.Kind kind, String... columns) {
    return new Change(kind, TABLE, 0, 0, row(columns));
  }

  @Test
  void forgottenFramesAreAskedForOnlyOnceTheirPartMayBeApplied() {
    receive(10, change(INSERT, "1", "a", "x"));
    QueueOffset second = worker.received();
    receive(30, change(INSERT, "2", "b", "y"));
    QueueOffset end = worker.received();
    DurableWatermark tail = new DurableWatermark(end.frames(), end.bytes(), end.watermark());
    fill(20);

    worker.forgetFrames();

    assertThat(worker.heldBytes()).isZero();
    assertThat(worker.received()).isEqualTo(second);
    ApplyLimit below = new ApplyLimit(at(25), TimedLsn.MAX, tail);
    assertThat(worker.hasWork(below)).isFalse();
    assertThat(worker.advanceWithoutWriting(below).timedLsn()).isEqualTo(at(25));
    assertThat(worker.hasWork(new ApplyLimit(at(30), TimedLsn.MAX, tail))).isTrue();

    receive(30, change(INSERT, "2", "b", "y"));
    fill(30);
    assertThat(writes())
        .containsExactlyInAnyOrder("inserted [1, a, x] from 10", "inserted [2, b, y] from 30");
  }

  private void receive(long commit, Change... changes) {
    ByteWriter body = new ByteWriter(0);
    new FrameItem.Part(at(commit), (int) commit, FrameItem.NO_STREAM, List.of(changes))
        .writeTo(body);
    worker.receive(new Frame(0, 1, false, worker.received(), at(commit), false, body.toArray()));
  }

  private ChannelProgress fill(long gate) {
    QueueOffset end = worker.received();
    DurableWatermark watermark = new DurableWatermark(end.frames(), end.bytes(), end.watermark());
    return worker.fill(
        batch, new ApplyLimit(at(gate), TimedLsn.MAX, watermark), NOTHING_STAGED, BATCH_BYTES);
  }

  private List<String> writes() {
    List<String> lines = new ArrayList<>();
    for (TableWrites writes : batch.writes()) {
      writes.passing().forEach(version -> lines.add(describe("passing", version)));
      writes.deleted().forEach(version -> lines.add(describe("deleted", version)));
      writes.updated().forEach(version -> lines.add(describe("updated", version)));
      writes.inserted().forEach(version -> lines.add(describe("inserted", version)));
    }
    return lines;
  }

  private static String describe(String how, TableWrites.Version version) {
    String to = version.to().equals(Lsn.MAX) ? "" : " to " + version.to().bits();
    return "%s %s from %d%s"
        .formatted(how, Fixtures.columns(version.row()), version.from().bits(), to);
  }
}
