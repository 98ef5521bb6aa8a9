package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.core.capture.Capture;
import tidemark.core.capture.ChannelWatermarks;
import tidemark.core.capture.WalReleasePolicy;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.routing.CapturePartition;
import tidemark.core.source.PgOutput;
import tidemark.core.source.WalEvent;

/** One capture attempt: fences the queues one by one, recovers the marks, and reads the source. */
final class CaptureNode extends Node {
  private final long attempt;
  private final Capture.Settings settings;
  private final int channels;
  private final WalReleasePolicy walRelease;
  private final PgOutput decoder = new PgOutput();
  private final List<QueueOffset> ends = new ArrayList<>();
  private final List<Deque<Frame>> unacknowledged = new ArrayList<>();
  private final Throttles.Meter meter;
  private Capture capture;
  private Walsender walsender;
  private Lsn consistent = Lsn.ZERO;

  CaptureNode(Cluster cluster, long attempt, Capture.Settings settings) {
    super(cluster, Network.CAPTURE);
    this.attempt = attempt;
    this.settings = settings;
    channels = cluster.scenario().channels();
    walRelease = new WalReleasePolicy(cluster.scenario().redundantQueues());
    meter = new Throttles.Meter(cluster, ends);
    queues.all().forEach(queue -> unacknowledged.add(new ArrayDeque<>()));
  }

  @Override
  void start() {
    after(world.between(0, 4), this::fenceNext);
  }

  private void fenceNext() {
    int queue = ends.size();
    if (cluster.network().answers(host, Network.queue(queue))) {
      if (!queues.of(queue).fence(attempt)) {
        kill();
        return;
      }
      ends.add(queues.of(queue).durableEnd());
      world.reachIf(
          queues.of(queue).read(ends.get(queue).frames() - 1).filter(Frame::continues).isPresent(),
          Rare.CONTINUED_FRAME_TORN);
    }
    if (ends.size() <= channels) {
      start();
    } else {
      recover();
    }
  }

  private void recover() {
    List<TimedLsn> own = ends.subList(0, channels).stream().map(QueueOffset::watermark).toList();
    ChannelWatermarks watermarks =
        new ChannelWatermarks(
            CapturePartition.whole(channels), own, queues.manifests().begin().watermark());
    queues.manifests().untrimmed().forEach(watermarks::durable);
    world.reachIf(queues.manifests().begin().frames() > 0, Rare.MANIFESTS_TRIMMED_BEFORE_RECOVERY);
    world.reachIf(
        !own.stream().allMatch(watermarks.lowest()::covers), Rare.QUEUE_AHEAD_OF_GATE_AT_RECOVERY);
    boolean latest = cluster.capture().equals(this);
    if (latest) {
      cluster.recoveredGate().recovered(watermarks.lowest());
    }
    Optional<Walsender> connection = cluster.source().connect(watermarks.lowest().lsn());
    if (connection.isEmpty()) {
      DurableOnce.require(
          !latest, watermarks.lowest(), "is needed, but the source has released it");
      kill();
      return;
    }
    walsender = connection.get();
    Capture.Recovered recovered = new Capture.Recovered(attempt, ends, watermarks);
    capture = new Capture(settings, cluster.scenario().subject(), recovered, this::append);
    every(TICK_MILLIS, this::tick);
    every(4 * TICK_MILLIS, this::resend);
    every(25 * TICK_MILLIS, () -> meter.step(() -> capture.flush(true)));
  }

  private void tick() {
    for (int left = world.oneOf(1, 8, 40); left > 0 && mayRead(); left--) {
      Optional<byte[]> message = walsender.poll();
      if (message.isEmpty()) {
        break;
      }
      meter.checkMayRead(capture.read());
      decoder.decode(message.get()).ifPresent(this::accept);
    }
    meter.step(() -> capture.flush(false));
    List<DurableWatermark> tails = IntStream.range(0, channels).mapToObj(capture::tail).toList();
    GateNode gate = cluster.gate();
    tell(gate, () -> gate.report(tails));
    cluster.recoveredGate().announced(capture.lowestWatermark());
    cluster.source().release(walRelease.advance(capture.lowestWatermark().lsn(), consistent));
    if (world.percent(20)) {
      queues.manifests().trimThrough(capture.lowestWatermark());
    }
  }

  private void accept(WalEvent event) {
    world.reachIf(
        event instanceof WalEvent.Commit commit && capture.read().covers(commit.commit()),
        Rare.SOURCE_REPEATED_A_COMMIT);
    meter.step(() -> capture.accept(event));
  }

  private boolean mayRead() {
    Optional<Capture.Throttle> throttle = capture.throttle();
    throttle.ifPresent(
        why ->
            world.reach(
                why == Capture.Throttle.QUEUES_FULL
                    ? Rare.THROTTLED_BY_FULL_QUEUES
                    : Rare.THROTTLED_BY_SILENT_QUEUES));
    return throttle.isEmpty() || cluster.sabotage() == Sabotage.NO_THROTTLE;
  }

  private void append(Frame frame) {
    meter.sent(frame);
    unacknowledged.get(frame.queue()).add(frame);
    world.reachIf(frame.continues(), Rare.FRAME_CONTINUED);
    world.reachIf(unacknowledged.get(frame.queue()).size() >= 32, Rare.SENDER_CONGESTED);
    transmit(frame.queue(), List.of(frame));
  }

  private void resend() {
    for (int queue = 0; queue <= channels; queue++) {
      if (!unacknowledged.get(queue).isEmpty()) {
        transmit(queue, List.copyOf(unacknowledged.get(queue)));
      }
    }
  }

  private void transmit(int queue, List<Frame> frames) {
    Network network = cluster.network();
    int there = Network.queue(queue);
    network.send(
        host,
        there,
        () ->
            queues
                .of(queue)
                .append(
                    frames,
                    durable ->
                        network.send(there, host, () -> run(() -> acknowledge(queue, durable)))));
  }

  private void acknowledge(int queue, int durable) {
    Deque<Frame> waiting = unacknowledged.get(queue);
    while (!waiting.isEmpty() && waiting.getFirst().start().frames() < durable) {
      meter.acknowledged(waiting.getFirst());
      capture.acknowledged(waiting.removeFirst());
    }
    world.reachIf(
        queue == channels
            && !queues.of(0).durableEnd().watermark().covers(capture.tail(0).watermark()),
        Rare.MANIFEST_VOUCHED);
  }

  void published(Replica.Published published) {
    if (capture != null) {
      consistent = published.consistent().lsn();
      capture.applied(published.appliedBytes());
      for (int channel = 0; channel < channels; channel++) {
        queues.of(channel).trimBefore(published.cursors().get(channel).frames());
      }
    }
  }
}
