package tidemark.node.gate;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tidemark.core.gate.Gate;
import tidemark.core.log.Moment;
import tidemark.core.publish.Publisher;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.Notes;
import tidemark.node.monitor.Status;
import tidemark.node.replica.PublishSession;
import tidemark.node.setup.Setup;

/** Works out what the consistent LSN is waiting for, and why. Guarded by the {@link Hub}. */
final class Diagnosis {
  private static final long OVERDUE_NANOS = Duration.ofMillis(800).toNanos();

  private final Setup setup;
  private final Placer placer;
  private final List<List<String>> tables;
  private final Map<Integer, String> queueTroubles = new TreeMap<>();
  private final Map<Integer, String> applyTroubles = new TreeMap<>();
  private String replicaTrouble = "";
  private String captureNode = "";
  private String throttle = "";
  private Moment read = Moment.ZERO;
  private Moment consistent = Moment.ZERO;
  private long heardCaptureNanos = System.nanoTime() - OVERDUE_NANOS;
  private long throttledNanos = heardCaptureNanos;

  /** When the consistent LSN last moved, or had nowhere to go. */
  private long contentNanos = System.nanoTime();

  /** When everything that had been read was last published; not known at first. */
  private OptionalLong caughtUpNanos = OptionalLong.empty();

  Diagnosis(Setup setup, Placer placer) {
    this.setup = setup;
    this.placer = placer;
    tables =
        IntStream.range(0, setup.channels())
            .mapToObj(c -> setup.plan().tablesOn(c, setup.catalog()))
            .toList();
  }

  void heardCapture(String node, Message.Marks marks) {
    heardCaptureNanos = System.nanoTime();
    if (consistent.covers(read) && !read.equals(Moment.ZERO)) {
      contentNanos = heardCaptureNanos;
      if (consistent.covers(marks.read())) {
        caughtUpNanos = OptionalLong.of(heardCaptureNanos);
      }
    }
    captureNode = node;
    read = marks.read();
    if (!marks.throttle().isEmpty()) {
      throttle = marks.throttle();
      throttledNanos = heardCaptureNanos;
    }
    queueTroubles.clear();
    marks.troubles().forEach(trouble -> queueTroubles.put(trouble.channel(), trouble.reason()));
  }

  void heardApply(Message.Placement placement, List<Message.Trouble> troubles) {
    applyTroubles.keySet().removeIf(placement::holds);
    troubles.forEach(trouble -> applyTroubles.put(trouble.channel(), trouble.reason()));
  }

  void replicaTrouble(String reason) {
    replicaTrouble = reason;
  }

  void published(Moment now) {
    if (!consistent.covers(now)) {
      contentNanos = System.nanoTime();
    }
    consistent = now;
  }

  Status status(
      Gate gate, Publisher publisher, PublishSession.Checkpoint checkpoint, Notes.Page notes) {
    List<Status.Channel> channels = new ArrayList<>();
    for (int channel = 0; channel < setup.channels(); channel++) {
      long finished = checkpoint.bytes().isEmpty() ? 0 : checkpoint.bytes().get(channel);
      channels.add(
          new Status.Channel(
              channel,
              tables.get(channel),
              gate.tail(channel).mark().toString(),
              publisher.hint(channel).toString(),
              Math.max(0, gate.tail(channel).bytes() - finished),
              placer.nodeOf(channel).orElse(null),
              queueTroubles.getOrDefault(channel, applyTroubles.get(channel))));
    }
    return new Status(
        consistent.toString(),
        gate.position().toString(),
        lagMillis(),
        waitingFor(gate, publisher, notes).orElse(null),
        isOverdue(throttledNanos) ? null : throttle,
        notes.warning().isEmpty() ? List.of() : List.of(notes.warning()),
        captureNode,
        channels);
  }

  /** The cause that is furthest down the way of a transaction comes first: it holds up the rest. */
  private Optional<Status.Wait> waitingFor(Gate gate, Publisher publisher, Notes.Page notes) {
    if (!replicaTrouble.isEmpty()) {
      return Optional.of(Status.Wait.of("the replica: " + replicaTrouble));
    }
    boolean stuck = isOverdue(contentNanos);
    if (stuck && !consistent.covers(gate.position())) {
      return Optional.of(applyWait(publisher));
    }
    if (!notes.obstacle().isEmpty()) {
      return Optional.of(Status.Wait.of(notes.obstacle()));
    }
    if (isOverdue(heardCaptureNanos)) {
      return Optional.of(Status.Wait.of("capture is not reporting to the gate"));
    }
    int laggard = gate.laggard();
    if (!gate.position().covers(read) && stuck) {
      return Optional.of(
          channelWait(laggard, queueTroubles.getOrDefault(laggard, "its queue is slow to answer")));
    }
    return Optional.empty();
  }

  private Status.Wait applyWait(Publisher publisher) {
    // Channels that wait only for a troubled one, to hand over a row or to keep in step, are not
    // it.
    int channel =
        applyTroubles.keySet().stream()
            .min(Comparator.comparing(troubled -> publisher.hint(troubled).lsn()))
            .orElse(publisher.laggard());
    if (placer.nodeOf(channel).isEmpty()) {
      return channelWait(channel, "no apply node is connected");
    }
    return publisher.isDue()
        ? Status.Wait.of("the replica is slow to commit the consistent LSN")
        : channelWait(
            channel, applyTroubles.getOrDefault(channel, "it is applying a large transaction"));
  }

  private Status.Wait channelWait(int channel, String reason) {
    return new Status.Wait(channel, tables.get(channel), reason);
  }

  /** The age of the last published commit, unless nothing newer had been read until lately. */
  private long lagMillis() {
    long byCommit =
        consistent.micros() == 0
            ? Long.MAX_VALUE
            : System.currentTimeMillis() - consistent.micros() / 1000;
    boolean caughtUp =
        consistent.covers(read)
            && caughtUpNanos.isPresent()
            && !isOverdue(caughtUpNanos.getAsLong());
    long bySilence =
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - caughtUpNanos.orElse(contentNanos));
    if (caughtUpNanos.isEmpty() && byCommit != Long.MAX_VALUE) {
      return Math.max(0, byCommit);
    }
    return caughtUp ? 0 : Math.max(0, Math.min(byCommit, bySilence));
  }

  private static boolean isOverdue(long sinceNanos) {
    return System.nanoTime() - sinceNanos >= OVERDUE_NANOS;
  }
}
