package tidemark.node.gate;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tidemark.core.gate.Gate;
import tidemark.core.log.Moment;
import tidemark.core.log.Tail;
import tidemark.node.cluster.Message;
import tidemark.node.queue.QueueEnd;

/** What the gate has heard from capture. */
final class Intake {
  /** Capture's latest report, for the status. */
  record Heard(String node, Message.Marks marks, long atNanos) {}

  private final Gate gate;
  private final QueueEnd.Segment[] segments;
  private long attempt;
  private Optional<Heard> heard = Optional.empty();
  private Optional<Heard> throttled = Optional.empty();

  Intake(int channels) {
    gate = new Gate(channels);
    segments = new QueueEnd.Segment[channels];
    Arrays.fill(segments, QueueEnd.Segment.NONE);
  }

  /** Returns whether any tail moved. A deposed capture's marks are as true as any, only older. */
  synchronized boolean take(Message.CaptureHello from, Message.Marks marks) throws IOException {
    if (marks.ends().size() != segments.length) {
      throw new IOException("capture's report does not fit the plan");
    }
    boolean moved = false;
    for (int channel = 0; channel < segments.length; channel++) {
      Tail before = gate.tail(channel);
      gate.report(channel, marks.ends().get(channel).tail());
      segments[channel] = segments[channel].later(marks.ends().get(channel).segment());
      moved |= !gate.tail(channel).equals(before);
    }
    if (from.attempt() >= attempt) {
      attempt = from.attempt();
      heard = Optional.of(new Heard(from.node(), marks, System.nanoTime()));
      throttled = marks.throttle().isEmpty() ? throttled : heard;
    }
    return moved;
  }

  synchronized Message.Cleared clear(Message.Placement placement, Moment limit) {
    List<QueueEnd> ends = placement.channels().stream().map(this::end).toList();
    return new Message.Cleared(placement, gate.position(), limit, ends);
  }

  synchronized QueueEnd end(int channel) {
    return new QueueEnd(gate.tail(channel), segments[channel]);
  }

  /** Only the marks of capture's latest attempt are sure to cover all that was ever published. */
  synchronized Optional<Moment> gateAsOf(long latestAttempt) {
    return attempt > 0 && attempt >= latestAttempt
        ? Optional.of(gate.position())
        : Optional.empty();
  }

  synchronized Moment gate() {
    return gate.position();
  }

  synchronized int laggard() {
    return gate.laggard();
  }

  synchronized Tail tail(int channel) {
    return gate.tail(channel);
  }

  synchronized Optional<Heard> heard() {
    return heard;
  }

  synchronized Optional<Heard> lastThrottled() {
    return throttled;
  }
}
