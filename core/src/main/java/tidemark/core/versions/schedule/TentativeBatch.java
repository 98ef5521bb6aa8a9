package tidemark.core.versions.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

/**
 * A batch that is written while the queues are still flushing its frames. It is filled under the
 * apply limits that the gate is expected to give, and may commit only once the gate has given them
 * (rule 9 in ARCHITECTURE.md).
 */
public final class TentativeBatch {
  /** If the gate stands still for this long, the batch is rolled back. */
  public static final Duration LONGEST_WAIT = Duration.ofMillis(150);

  private record Awaited(ScheduledChannel<?> channel, Frame last) {}

  private final List<? extends ScheduledChannel<?>> channels;
  private final List<ApplyLimit> limits = new ArrayList<>();
  private final List<Awaited> awaited = new ArrayList<>();

  /** Gives the pushed frames to the workers of a {@linkplain Turn#tentative tentative} turn. */
  public TentativeBatch(List<? extends ScheduledChannel<?>> channels) {
    this.channels = channels;
    TimedLsn nextFlush = nextFlush(channels);
    for (ScheduledChannel<?> channel : channels) {
      ApplyLimit given = channel.limitAndEnd().applyLimit();
      List<Frame> frames =
          channel.tentativeFrames(given).stream()
              .takeWhile(
                  frame ->
                      frame.start().frames() < given.tail().frames()
                          || nextFlush.covers(frame.watermark()))
              .toList();
      frames.forEach(channel.worker()::receive);
      if (frames.isEmpty()) {
        limits.add(given);
      } else {
        Frame last = frames.get(frames.size() - 1);
        awaited.add(new Awaited(channel, last));
        limits.add(expected(given, last.end()));
      }
    }
  }

  /**
   * The first watermark of their frames that the gate has not passed. With slow queues there are
   * several, and the batch must not wait for the last.
   */
  private static TimedLsn nextFlush(List<? extends ScheduledChannel<?>> channels) {
    TimedLsn next = TimedLsn.MAX;
    for (ScheduledChannel<?> channel : channels) {
      ApplyLimit given = channel.limitAndEnd().applyLimit();
      for (Frame frame : channel.tentativeFrames(given)) {
        next = given.gate().covers(frame.watermark()) ? next : next.min(frame.watermark());
      }
    }
    return next;
  }

  /** {@code end} is not before the durable end, so no part up to the gate lies beyond it. */
  private static ApplyLimit expected(ApplyLimit given, QueueOffset end) {
    TimedLsn gate = given.gate().max(end.watermark());
    return given.with(gate, new DurableWatermark(end.frames(), end.bytes(), gate));
  }

  /** For each channel, the limit under which it fills the batch. */
  public List<ApplyLimit> limits() {
    return limits;
  }

  /** Whether these very frames have become durable, and the gate has passed them. */
  public boolean mayCommit() {
    for (Awaited each : awaited) {
      ScheduledChannel.LimitAndEnd now = each.channel().limitAndEnd();
      if (!now.end().includes(each.last())
          || !now.applyLimit().gate().covers(each.last().watermark())) {
        return false;
      }
    }
    return true;
  }

  /** Its channels start again from what is committed, and this time wait for the gate. */
  public void rolledBack() {
    channels.forEach(ScheduledChannel::restart);
    awaited.forEach(each -> each.channel().awaitGateAt(each.last().watermark()));
  }
}
