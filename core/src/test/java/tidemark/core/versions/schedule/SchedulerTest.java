package tidemark.core.versions.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.apply.Batches;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.apply.FrameCache;
import tidemark.core.apply.Worker;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

class SchedulerTest {
  private static final int CHANNELS = 20;
  private static final int GROUP_SIZE = 5;
  private static final int MANY_TABLES = 500;
  private static final long LITTLE = 100;
  private static final long MUCH = 100 << 20;
  private static final TimedLsn GATE = new TimedLsn(new Lsn(1000), 0);

  private final List<ScheduledChannel<Void>> channels =
      IntStream.range(0, CHANNELS)
          .mapToObj(id -> new ScheduledChannel<Void>(id, new FrameCache(MUCH)))
          .toList();
  private Scheduler<ScheduledChannel<Void>> scheduler;
  private long now;

  @Test
  void aLittleWorkOnFewTablesIsOneTurn() {
    start(12, 3, id -> LITTLE);

    assertThat(dispatch()).singleElement().satisfies(turn -> assertThat(ids(turn)).hasSize(20));
  }

  @Test
  void onManyTablesEachGroupKeepsToOneConnection() {
    start(12, MANY_TABLES, id -> LITTLE);

    for (int round = 0; round < 3; round++) {
      List<Turn<ScheduledChannel<Void>>> turns = dispatch();
      assertThat(turns).hasSize(4);
      for (Turn<ScheduledChannel<Void>> turn : turns) {
        assertThat(ids(turn)).hasSize(5).allMatch(id -> id / GROUP_SIZE == turn.connection());
        finish(turn);
      }
    }
  }

  @Test
  void aBacklogUsesAllConnectionsEachForItsOwnGroup() {
    start(12, MANY_TABLES, id -> MUCH);

    assertThat(dispatch())
        .hasSize(12)
        .allMatch(turn -> ids(turn).get(0) / GROUP_SIZE == turn.connection() % 4);
  }

  @Test
  void aGroupThatIsFarBehindBorrowsButLeavesEachGroupItsFirstConnection() {
    start(12, MANY_TABLES, id -> id < GROUP_SIZE ? MUCH : 0);

    assertThat(dispatch()).hasSize(5).extracting(Turn::connection).doesNotContain(1, 2, 3);
  }

  @Test
  void aBacklogOfWhichInStepModeAllowsLittleIsOneTurnForEachGroup() {
    start(12, MANY_TABLES, id -> 100_000);
    List<QueueEnd> ends = channels.stream().map(channel -> channel.limitAndEnd().end()).toList();

    setApplyLimit(GATE, new TimedLsn(new Lsn(5), 0), ends);

    assertThat(dispatch()).hasSize(4).allMatch(turn -> ids(turn).size() == GROUP_SIZE);
  }

  @Test
  void theChannelThatIsFurthestBehindGoesFirst() {
    start(1, 3, id -> MUCH);
    channels.forEach(channel -> claim(channel, channel.id == 7 ? 10 : 20, 0));

    assertThat(ids(dispatch().get(0))).containsExactly(7);
  }

  @Test
  void aChannelThatWaitsForAMovedRowDoesNotGoBeforeTheOneThatHasIt() {
    start(1, 3, id -> id < 2 ? MUCH : 0);
    claim(channels.get(0), 0, 1);
    claim(channels.get(1), 0, 1);
    Turn<ScheduledChannel<Void>> first = dispatch().get(0);
    assertThat(ids(first)).containsExactly(0);

    channels.get(0).awaitOthers(now);
    finish(first);

    assertThat(ids(dispatch().get(0))).containsExactly(1);
  }

  @Test
  void aChannelThatFoundNoRoomInSeveralBatchesGetsItsOwnTurn() {
    start(12, 3, id -> LITTLE);
    for (int turn = 0; turn < 3; turn++) {
      channels.get(4).filled(Batches.full(), channels.get(4).progress(), 0);
    }

    assertThat(dispatch()).map(SchedulerTest::ids).contains(List.of(4));
  }

  @Test
  void aChannelThatHasFailedGetsTurnsAmidABacklog() {
    start(1, 3, id -> MUCH);
    channels.get(3).failed();

    List<Integer> served =
        IntStream.range(0, 2 * CHANNELS)
            .mapToObj(i -> ids(finish(dispatch().get(0))).get(0))
            .toList();

    assertThat(served).contains(3);
  }

  @Test
  void channelsThatWaitForLocksStopNoOtherOfTheirGroup() {
    start(12, MANY_TABLES, id -> 0);
    for (ScheduledChannel<Void> channel : channels.subList(0, 4)) {
      channel.failed();
      channel.failed();
    }
    assertThat(dispatch()).hasSize(4).allMatch(Turn::longLockWait);

    setWaitingBytes(id -> LITTLE);

    assertThat(dispatch().stream().flatMap(turn -> ids(turn).stream()))
        .containsExactlyInAnyOrderElementsOf(IntStream.range(4, CHANNELS).boxed().toList());
  }

  @Test
  void channelsThatWaitForLocksGetHalfOfTheConnectionsAtMost() {
    start(12, MANY_TABLES, id -> LITTLE);
    channels.forEach(ScheduledChannel::failed);
    channels.forEach(ScheduledChannel::failed);

    assertThat(dispatch()).hasSize(6);
  }

  @Test
  void aPushedFrameIsWrittenAtOnceAndCommitsOnlyWhenThatFrameIsUnderTheGate() {
    start(1, 3, id -> 0);
    Frame frame = pushFirstFrame();
    Turn<ScheduledChannel<Void>> turn = dispatch().get(0);
    assertThat(turn.tentative()).isTrue();
    TentativeBatch batch = new TentativeBatch(turn.channels());
    assertThat(batch.mayCommit()).isFalse();

    reportDurable(frame, frame.attempt(), GATE);
    assertThat(batch.mayCommit()).as("another queue is not durable yet").isFalse();
    reportDurable(frame, frame.attempt() + 1, frame.watermark());
    assertThat(batch.mayCommit()).as("another attempt may have written that index").isFalse();
    reportDurable(frame, frame.attempt(), frame.watermark());
    assertThat(batch.mayCommit()).isTrue();
  }

  @Test
  void aChannelThatWasRolledBackWaitsForTheGate() {
    start(1, 3, id -> 0);
    Frame frame = pushFirstFrame();
    Turn<ScheduledChannel<Void>> turn = dispatch().get(0);
    new TentativeBatch(turn.channels()).rolledBack();
    finish(turn);
    claim(channels.get(0), 0, 0);
    assertThat(dispatch()).isEmpty();

    reportDurable(frame, frame.attempt(), frame.watermark());

    assertThat(ids(dispatch().get(0))).containsExactly(0);
  }

  @Test
  void aTentativeBatchDoesNotWaitForALaterFlush() {
    start(1, 3, id -> 0);
    Frame first = pushFirstFrame();
    TimedLsn later = new TimedLsn(new Lsn(3000), 0);
    channels.get(0).frameCache.put(new Frame(0, 0, false, first.end(), later, false, new byte[0]));
    TentativeBatch batch = new TentativeBatch(dispatch().get(0).channels());

    reportDurable(first, first.attempt(), first.watermark());

    assertThat(batch.mayCommit()).isTrue();
  }

  @Test
  void aTentativeBatchHoldsBackNoLsnBeforeItsFrames() {
    start(1, 3, id -> 0);
    Frame frame = pushFirstFrame();
    assertThat(new TentativeBatch(dispatch().get(0).channels()).mayCommit()).isFalse();
    TimedLsn gate = new TimedLsn(new Lsn(1500), 0);
    QueueEnd empty = new QueueEnd(new DurableWatermark(0, 0, gate), QueueEnd.Segment.NONE);

    setApplyLimit(gate, Collections.nCopies(CHANNELS, empty));
    assertThat(channels.get(0).resolved().timedLsn()).isEqualTo(gate);
    reportDurable(frame, frame.attempt(), frame.watermark());
    assertThat(channels.get(0).resolved().timedLsn()).isEqualTo(gate);
  }

  private Frame pushFirstFrame() {
    TimedLsn watermark = new TimedLsn(new Lsn(2000), 0);
    Frame frame =
        new Frame(0, 0, false, QueueOffset.start(TimedLsn.ZERO), watermark, false, new byte[0]);
    channels.get(0).frameCache.put(frame);
    return frame;
  }

  private void reportDurable(Frame frame, long attempt, TimedLsn gate) {
    List<QueueEnd> ends = new ArrayList<>(Collections.nCopies(CHANNELS, QueueEnd.UNKNOWN));
    DurableWatermark tail = new DurableWatermark(1, frame.sizeBytes(), frame.watermark());
    ends.set(0, new QueueEnd(tail, QueueEnd.Segment.NONE, attempt));
    setApplyLimit(gate, ends);
  }

  private void setApplyLimit(TimedLsn gate, List<QueueEnd> ends) {
    setApplyLimit(gate, TimedLsn.MAX, ends);
  }

  private void setApplyLimit(TimedLsn gate, TimedLsn inStep, List<QueueEnd> ends) {
    scheduler.setApplyLimit(
        new AssignmentLimit(new Assignment("", 1, List.of(), 1), gate, inStep, Lsn.ZERO, ends));
  }

  private void start(int connections, int tables, IntToLongFunction waitingBytes) {
    scheduler =
        new Scheduler<>(channels, id -> id / GROUP_SIZE, connections, 1, Duration.ZERO, now);
    scheduler.setTables(tables);
    channels.forEach(channel -> claim(channel, 0, 0));
    setWaitingBytes(waitingBytes);
  }

  private void setWaitingBytes(IntToLongFunction waitingBytes) {
    List<QueueEnd> ends =
        IntStream.range(0, CHANNELS)
            .mapToLong(waitingBytes)
            .mapToObj(bytes -> new DurableWatermark(Long.signum(bytes), bytes, GATE))
            .map(tail -> new QueueEnd(tail, QueueEnd.Segment.NONE))
            .toList();
    setApplyLimit(GATE, ends);
  }

  private static void claim(ScheduledChannel<?> channel, long resolved, long ordinal) {
    ChannelProgress.Cursor cursor = ChannelProgress.Cursor.start(QueueOffset.start(TimedLsn.ZERO));
    ChannelProgress progress =
        new ChannelProgress(TimedLsn.ZERO, ordinal, 0, new TimedLsn(new Lsn(resolved), 0), cursor);
    channel.claimed(new Worker(channel.id, progress), progress, 0);
  }

  private List<Turn<ScheduledChannel<Void>>> dispatch() {
    now += Duration.ofMillis(5).toNanos();
    return scheduler.dispatch(now);
  }

  private Turn<ScheduledChannel<Void>> finish(Turn<ScheduledChannel<Void>> turn) {
    scheduler.releaseChannels(turn, 10);
    scheduler.releaseConnection(turn);
    return turn;
  }

  private static List<Integer> ids(Turn<ScheduledChannel<Void>> turn) {
    return turn.channels().stream().map(channel -> channel.id).toList();
  }
}
