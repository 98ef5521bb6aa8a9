package tidemark.node.role.gate.state;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.controller.Assignment;
import tidemark.core.controller.AssignmentLimit;
import tidemark.core.controller.ChannelEnd;
import tidemark.core.gate.Gate;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;
import tidemark.node.base.config.Site;
import tidemark.node.io.cluster.Message;

/** What the gate has heard from the captures. */
public final class WatermarkTracker {
  /** A capture's latest report, for the status. */
  public record Heard(String node, Message.Watermarks marks, long atNanos) {}

  private final Gate gate;
  private final QueueEnd.Segment[] segments;

  /** For each capture partition, its latest attempt and that attempt's last report. */
  private final long[] attempts;

  private final Map<Integer, Heard> heard = new HashMap<>();
  private Optional<Heard> throttled = Optional.empty();

  private Optional<OperatorPause.Hold> held = Optional.empty();

  /**
   * See {@link Message.Watermarks#holdBefore}. Only PostgreSQL closes tables, and it has one
   * capture.
   */
  private TimedLsn holdBefore = TimedLsn.ZERO;

  WatermarkTracker(int channels, int captures) {
    attempts = new long[captures];
    gate = new Gate(channels);
    segments = new QueueEnd.Segment[channels];
    Arrays.fill(segments, QueueEnd.Segment.NONE);
  }

  CapturePartition shareOf(Message.CaptureHello capture) {
    return share(Math.floorMod(capture.attempt(), attempts.length));
  }

  private CapturePartition share(int number) {
    return new CapturePartition(number, attempts.length, segments.length);
  }

  /**
   * Returns whether the workers have more to do: the gate has moved, or a queue has grown while its
   * watermark stood still, as with chunks. A deposed capture's watermarks are as true as any, only
   * older.
   */
  synchronized boolean take(Message.CaptureHello from, Message.Watermarks marks)
      throws IOException {
    CapturePartition partition = shareOf(from);
    TimedLsn before = gate.position();
    TimedLsn heldBefore = holdBefore;
    boolean grown = false;
    BitSet named = new BitSet();
    for (ChannelEnd each : marks.ends()) {
      int channel = each.channel();
      if (channel >= segments.length || !partition.holds(channel)) {
        throw new IOException("capture's report does not fit the plan");
      }
      DurableWatermark known = gate.tail(channel);
      DurableWatermark watermark = each.end().tail();
      grown |=
          watermark.frames() > known.frames()
              && (partition.count() == 1 || known.watermark().covers(watermark.watermark()));
      gate.report(channel, watermark);
      segments[channel] = segments[channel].later(each.end().segment());
      named.set(channel);
    }
    for (int channel = partition.number();
        channel < segments.length;
        channel += partition.count()) {
      if (!named.get(channel)) {
        gate.raiseWatermark(channel, marks.defaultWatermark());
      }
    }
    if (from.attempt() >= attempts[partition.number()]) {
      attempts[partition.number()] = from.attempt();
      Heard now = new Heard(from.node(), marks, System.nanoTime());
      heard.put(partition.number(), now);
      holdBefore = marks.holdBefore();
      throttled = marks.throttle().isEmpty() ? throttled : Optional.of(now);
    }
    return grown || !gate.position().equals(before) || !holdBefore.equals(heldBefore);
  }

  synchronized AssignmentLimit clear(Assignment placement, Site site, TimedLsn limit) {
    List<QueueEnd> ends = placement.channels().stream().map(this::end).toList();
    return new AssignmentLimit(placement, gateOf(site), limit, ends);
  }

  public synchronized QueueEnd end(int channel) {
    return new QueueEnd(gate.tail(channel), segments[channel]);
  }

  /**
   * Only the watermarks of each capture partition's latest attempt are sure to cover all that was
   * ever published.
   *
   * @param epochs the latest fencing token of each partition
   */
  synchronized Optional<TimedLsn> gateAsOf(List<Long> epochs) {
    for (int share = 0; share < attempts.length; share++) {
      if (!heard.containsKey(share) || attempts[share] < share(share).attempt(epochs.get(share))) {
        return Optional.empty();
      }
    }
    return Optional.of(gate());
  }

  public int captures() {
    return attempts.length;
  }

  /** The lowest watermark or, during a pause, no more than the LSN at which the pause began. */
  public synchronized TimedLsn gate() {
    return held.isPresent() ? held.get().at().min(gate.position()) : gate.position();
  }

  /** How far a site may apply: up to the gate, unless it stops short of a table's closing. */
  public synchronized TimedLsn gateOf(Site site) {
    return heldAt(site).map(gate()::min).orElse(gate());
  }

  /** Where a site that waits for closed tables stops applying, if it does. */
  public synchronized Optional<TimedLsn> heldAt(Site site) {
    return site.waitsForClosedTables() && !holdBefore.equals(TimedLsn.ZERO)
        ? Optional.of(holdBefore.justBefore())
        : Optional.empty();
  }

  synchronized void hold(OperatorPause.Hold hold) {
    held = Optional.of(hold);
  }

  /** Returns the hold, which may be an earlier one. */
  synchronized OperatorPause.Hold holdHere(long nowMillis) {
    held = held.or(() -> Optional.of(new OperatorPause.Hold(gate(), nowMillis)));
    return held.get();
  }

  synchronized void release() {
    held = Optional.empty();
  }

  public synchronized Optional<OperatorPause.Hold> held() {
    return held;
  }

  public synchronized int laggard() {
    return gate.laggard();
  }

  public synchronized DurableWatermark tail(int channel) {
    return gate.tail(channel);
  }

  /**
   * What the queues hold beyond the bytes that every copy has finished. A copy with an old disk, or
   * one being rebuilt, can stand in frames that were trimmed long ago, and those do not count.
   */
  public synchronized long queuedBytes(long finishedBytes) {
    long all = IntStream.range(0, segments.length).mapToLong(each -> gate.tail(each).bytes()).sum();
    long trimmed = heard.values().stream().mapToLong(each -> each.marks().trimmedBytes()).sum();
    return Math.max(0, all - Math.max(trimmed, finishedBytes));
  }

  /** From the capture that the others wait for. */
  public synchronized Optional<Heard> heard() {
    return Optional.ofNullable(heard.get(gate.laggard() % attempts.length));
  }

  public synchronized List<Heard> allHeard() {
    return List.copyOf(heard.values());
  }

  public synchronized Optional<Heard> lastThrottled() {
    return throttled;
  }
}
