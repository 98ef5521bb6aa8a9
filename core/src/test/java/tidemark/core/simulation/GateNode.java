package tidemark.core.simulation;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tidemark.core.gate.ApplyLimit;
import tidemark.core.gate.Gate;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.core.publish.Publisher;
import tidemark.core.publish.ResolvedLsn;

/** Turns marks into clearances, and the workers' hints into a consistent LSN. */
final class GateNode extends Node {
  private static final int ANSWER_TIMEOUT_MILLIS = 30;

  private final int channels;
  private final Gate gate;
  private final Publisher publisher;
  private long lastRequest;
  private long waitingUntil;

  GateNode(Cluster cluster) {
    super(cluster, Network.GATE);
    channels = cluster.scenario().channels();
    gate = new Gate(channels);
    publisher = new Publisher(channels);
  }

  @Override
  void start() {
    every(TICK_MILLIS, this::clear);
    if (cluster.sabotage() != Sabotage.PUBLISH_ONLY_WHEN_DUE) {
      // Staging moves cursors and no reach, and capture waits for those cursors to be durable.
      every(3 * TICK_MILLIS, this::publish);
    }
  }

  void report(List<DurableWatermark> tails) {
    for (int channel = 0; channel < channels; channel++) {
      gate.report(channel, tails.get(channel));
    }
  }

  void hint(Map<Integer, ResolvedLsn> reaches) {
    reaches.forEach(publisher::hint);
    if (publisher.isDue()) {
      publish();
    }
  }

  private void clear() {
    List<ApplyLimit> clearances = IntStream.range(0, channels).mapToObj(this::clearance).toList();
    for (ApplyNode node : cluster.applyNodes()) {
      tell(node, () -> node.clear(clearances));
    }
  }

  private ApplyLimit clearance(int channel) {
    DurableWatermark watermark = gate.tail(channel);
    TimedLsn position =
        cluster.sabotage() == Sabotage.NO_GATE ? watermark.watermark() : gate.position();
    TimedLsn limit = cluster.scenario().skew().limit(publisher.consistent());
    world.reachIf(
        !limit.covers(position) && !publisher.consistent().equals(TimedLsn.ZERO),
        Rare.SKEW_HELD_BACK_THE_GATE);
    return new ApplyLimit(
        position, cluster.sabotage() == Sabotage.NO_SKEW_LIMIT ? TimedLsn.MAX : limit, watermark);
  }

  private void publish() {
    if (world.now() < waitingUntil) {
      return;
    }
    waitingUntil = world.now() + ANSWER_TIMEOUT_MILLIS;
    long request = ++lastRequest;
    PublishProposal proposal = publisher.propose(channel -> channel);
    Network network = cluster.network();
    network.send(
        host,
        Network.REPLICA,
        () -> {
          if (queues.generation() == cluster.queues().generation()) {
            Replica.Published answer = cluster.replica().publish(queues, proposal);
            network.send(Network.REPLICA, host, () -> run(() -> published(request, answer)));
          }
        });
  }

  private void published(long request, Replica.Published answer) {
    if (request == lastRequest) {
      waitingUntil = 0;
      publisher.published(answer.consistent());
      CaptureNode capture = cluster.capture();
      tell(capture, () -> capture.published(answer));
    }
  }
}
