package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.capture.Capture;
import tidemark.core.log.TimedLsn;

/** Everything that takes part in one run. A replaced node lives on until someone kills it. */
final class Cluster {
  private final World world;
  private final Scenario scenario;
  private final Sabotage sabotage;
  private final History history;
  private final Source source;
  private final Network network;
  private final Replica replica;
  private final long[] stalledUntil;
  private final List<Node> nodes = new ArrayList<>();
  private final ApplyNode[] apply = new ApplyNode[Network.APPLY_NODES];
  private RecoveredGate recoveredGate;
  private Queues queues;
  private CaptureNode capture;
  private GateNode gate;
  private long attempts;
  private boolean manifests;
  private long completeBeforeLoss;

  Cluster(World world, Scenario scenario, Sabotage sabotage) {
    this.world = world;
    this.scenario = scenario;
    this.sabotage = sabotage;
    history = Workload.write(world, scenario);
    source = new Source(world, history);
    network = new Network(world, scenario);
    replica = new Replica(world, sabotage, history, scenario.channels());
    stalledUntil = new long[scenario.channels()];
    manifests = scenario.capture().manifests();
    createQueues(0, history.start());
  }

  /** Kills every node, and starts one for each role. */
  void restart() {
    nodes.forEach(Node::kill);
    startCapture();
    startGate();
    IntStream.range(0, apply.length).forEach(this::startApply);
  }

  /** The machine with the only copy of the queues is gone. The source knows no time for its LSN. */
  void loseQueues() {
    world.reach(Rare.QUEUES_LOST);
    completeBeforeLoss = completeThrough();
    createQueues(queues.generation() + 1, new TimedLsn(source.released(), 0));
    restart();
  }

  private void createQueues(int generation, TimedLsn start) {
    IntStream all = IntStream.rangeClosed(0, scenario.channels());
    queues = new Queues(generation, all.mapToObj(q -> new Queue(world, sabotage, start)).toList());
    recoveredGate = new RecoveredGate();
  }

  void startCapture() {
    if (scenario.switchesManifests() && world.percent(50)) {
      world.reachIf(attempts > 0, Rare.MANIFESTS_SWITCHED);
      manifests = !manifests;
    }
    Capture.Settings drawn = scenario.capture();
    Capture.Settings settings =
        new Capture.Settings(
            drawn.heldBytes(),
            drawn.flushBytes(),
            drawn.unacknowledgedBytes(),
            drawn.queueCapBytes(),
            manifests);
    capture = started(new CaptureNode(this, ++attempts, settings));
  }

  void startGate() {
    gate = started(new GateNode(this));
  }

  void startApply(int index) {
    apply[index] = started(new ApplyNode(this, index));
  }

  private <T extends Node> T started(T node) {
    nodes.removeIf(other -> !other.isAlive());
    nodes.add(node);
    node.start();
    return node;
  }

  /** The true gate: the queues hold, or once held, every part up to here on their disks. */
  long completeThrough() {
    long complete = Long.MAX_VALUE;
    for (int channel = 0; channel < scenario.channels(); channel++) {
      TimedLsn mark = queues.of(channel).durableEnd().watermark();
      complete = Math.min(complete, history.completeThrough(channel, mark.lsn()));
    }
    return Math.max(complete, completeBeforeLoss);
  }

  /** The channel waits for a lock in the replica. */
  void stall(int channel, int millis) {
    stalledUntil[channel] = world.now() + millis;
  }

  boolean isStalled(int channel) {
    return stalledUntil[channel] > world.now();
  }

  /** Zombies too. */
  List<ApplyNode> applyNodes() {
    return nodes.stream()
        .filter(node -> node.isAlive() && node instanceof ApplyNode)
        .map(ApplyNode.class::cast)
        .toList();
  }

  ApplyNode apply(int index) {
    return apply[index];
  }

  CaptureNode capture() {
    return capture;
  }

  GateNode gate() {
    return gate;
  }

  World world() {
    return world;
  }

  Scenario scenario() {
    return scenario;
  }

  Sabotage sabotage() {
    return sabotage;
  }

  History history() {
    return history;
  }

  Source source() {
    return source;
  }

  Network network() {
    return network;
  }

  Queues queues() {
    return queues;
  }

  Replica replica() {
    return replica;
  }

  RecoveredGate recoveredGate() {
    return recoveredGate;
  }
}
