package tidemark.node.role.gate.rebuild;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import tidemark.core.gate.RecoveryPolicy;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.node.io.queue.QueueReader;
import tidemark.node.role.gate.state.Checkpoint;
import tidemark.node.role.gate.state.ControllerState;
import tidemark.node.role.gate.state.CopyState;
import tidemark.node.role.gate.state.LeaderTerm;
import tidemark.node.role.gate.state.SiteState;
import tidemark.node.role.gate.state.WatermarkTracker;

/** Keeps the queues from being trimmed, for copies that are to be filled from the source. */
final class RetentionPin implements CopyRebuild.Queues {
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LOOK_NANOS = Duration.ofMillis(100).toNanos();

  /** More than heartbeats add to the queues while capture makes no progress. */
  private static final long HEARTBEAT_BYTES = 128 << 10;

  /** How far capture has got. A large transaction advances no watermark, but fills the queues. */
  private record Captured(Lsn gate, long bytes) {
    boolean isBeyond(Captured before) {
      return !before.gate.covers(gate) || bytes - before.bytes > HEARTBEAT_BYTES;
    }
  }

  private final LeaderTerm term;
  private final ControllerState controller;
  private final List<CopyState> crew;
  private final Map<Integer, QueueOffset> cursors = new HashMap<>();

  RetentionPin(LeaderTerm term, List<CopyState> crew) throws IOException {
    this.term = term;
    this.crew = crew;
    controller = term.controller();
    TimedLsn gate = controller.watermarks().gate();
    if (gate.equals(TimedLsn.ZERO)) {
      throw new IOException("capture has not yet said where the queues end");
    }
    // First stop all trimming, so that the offsets which are then chosen remain in the queues.
    crew.forEach(copy -> copy.hold(checkpoint(copy, gate, this::wholeQueue)));
  }

  @Override
  public CopyRebuild.Start hold() throws Exception {
    TimedLsn gate = moveToTheEnds();
    return new CopyRebuild.Start(
        gate, Map.copyOf(cursors), VerifiedSourceRecord.read(term.coordinator()));
  }

  @Override
  public void skipTo(Lsn lsn) throws Exception {
    awaitCapture(lsn, this::moveToTheEnds);
  }

  @Override
  public void keepTo(Lsn lsn) throws Exception {
    awaitCapture(lsn, () -> {});
  }

  /** Returns the gate, as it was before. */
  private TimedLsn moveToTheEnds() throws Exception {
    TimedLsn gate = controller.watermarks().gate();
    QueueOffset empty = QueueOffset.start(new TimedLsn(controller.setup().start(), 0));
    for (CopyState copy : crew) {
      for (int channel : copy.channels()) {
        QueueEnd end = controller.watermarks().end(channel);
        QueueOffset cursor = cursors.getOrDefault(channel, empty);
        if (cursor.frames() < end.tail().frames()) {
          cursor = new QueueReader(term.ledgers(), channel).lastBreak(end).orElse(empty);
        }
        cursors.put(channel, cursor);
      }
      copy.hold(checkpoint(copy, gate, cursors::get));
    }
    controller.cursorsChanged();
    return gate;
  }

  /** If capture makes no progress, as when the queues are full, the next attempt releases them. */
  private void awaitCapture(Lsn lsn, Task meanwhile) throws Exception {
    Captured last = captured();
    for (long since = System.nanoTime(); !last.gate().covers(lsn); ) {
      meanwhile.run();
      letOtherShardsOn();
      TimeUnit.NANOSECONDS.sleep(LOOK_NANOS);
      Captured now = captured();
      if (now.isBeyond(last)) {
        last = now;
        since = System.nanoTime();
      } else if (System.nanoTime() - since > STANDSTILL_NANOS) {
        throw new IOException("capture has yet to read the source's log up to " + lsn);
      }
    }
  }

  /**
   * In in-step mode the other shards would wait for those that are being rebuilt, or have yet to
   * be, so their queues would never drain.
   */
  private void letOtherShardsOn() {
    RecoveryPolicy policy = controller.recoveryPolicy();
    for (SiteState site : controller.sites()) {
      site.rebuildReached(
          IntStream.range(0, site.site().shards())
              .mapToObj(site::copiesOf)
              .filter(shard -> !policy.shardAwaitsRebuild(policy.copy(shard.get(0).copy().name())))
              .map(
                  shard ->
                      shard.stream()
                          .map(CopyState::consistent)
                          .reduce(TimedLsn.ZERO, TimedLsn::max))
              .reduce(TimedLsn::floor)
              .orElse(TimedLsn.ZERO));
    }
    controller.assigner().wakeAll();
  }

  private Captured captured() {
    WatermarkTracker watermarks = controller.watermarks();
    return new Captured(
        watermarks.gate().lsn(),
        IntStream.range(0, controller.setup().channels())
            .mapToLong(c -> watermarks.tail(c).bytes())
            .sum());
  }

  /** Keeps every frame, without counting any against the queues' cap. */
  private QueueOffset wholeQueue(int channel) {
    return new QueueOffset(0, controller.watermarks().tail(channel).bytes(), TimedLsn.ZERO);
  }

  private static Checkpoint checkpoint(
      CopyState copy, TimedLsn consistent, Function<Integer, QueueOffset> cursor) {
    List<QueueOffset> cursors = copy.channels().stream().map(cursor).toList();
    return new Checkpoint(
        consistent,
        cursors.stream().map(QueueOffset::frames).toList(),
        cursors.stream().map(QueueOffset::bytes).toList());
  }
}
