package tidemark.core.simulation;

import java.util.ArrayList;
import java.util.List;

/** Breaks things at random for a while. Each run has only some kinds, so that those go deep. */
final class Faults {
  private final Cluster cluster;
  private final World world;
  private final int channels;
  private final List<Runnable> kinds = new ArrayList<>();
  private final int meanGapMillis;

  Faults(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    channels = cluster.scenario().channels();
    meanGapMillis = world.oneOf(30, 80, 250);
    List<Runnable> all =
        List.of(
            () -> replace(cluster.capture(), cluster::startCapture),
            () -> replace(cluster.gate(), cluster::startGate),
            this::replaceApply,
            () -> cluster.replica().crash(),
            () -> cluster.queues().of(world.between(0, channels)).crash(),
            () -> cut(Network.CAPTURE, Network.queue(world.between(0, channels))),
            this::cutAnotherLink,
            () -> cluster.stall(world.between(0, channels - 1), duration()),
            () -> world.oneOf(List.of(cluster.capture(), cluster.gate())).pause(duration()),
            this::losePower);
    while (kinds.isEmpty()) {
      all.stream().filter(kind -> world.percent(55)).forEach(kinds::add);
    }
  }

  void start() {
    int gap = world.between(0, 2 * meanGapMillis);
    if (world.now() + gap < cluster.scenario().faultMillis()) {
      world.after(
          gap,
          () -> {
            world.oneOf(kinds).run();
            start();
          });
    } else {
      world.after(cluster.scenario().faultMillis() - world.now(), cluster.network()::heal);
    }
  }

  private void replaceApply() {
    int index = world.between(0, Network.APPLY_NODES - 1);
    replace(cluster.apply(index), () -> cluster.startApply(index));
  }

  /** The old node is dead, or a zombie that works on until it learns that it was replaced. */
  private void replace(Node old, Runnable successor) {
    if (world.percent(50)) {
      old.kill();
    } else {
      int pause = world.oneOf(0, 20, 100);
      old.pause(pause);
      world.after(pause + world.between(10, 150), old::kill);
    }
    successor.run();
  }

  private void cutAnotherLink() {
    int apply = Network.apply(world.between(0, Network.APPLY_NODES - 1));
    int queue = Network.queue(world.between(0, channels - 1));
    if (world.percent(50)) {
      cut(apply, world.oneOf(Network.GATE, Network.REPLICA, queue));
    } else {
      cut(Network.GATE, world.oneOf(Network.CAPTURE, Network.REPLICA));
    }
  }

  private void cut(int one, int other) {
    int direction = world.between(0, 2);
    int millis = duration();
    if (direction != 0) {
      cluster.network().cut(one, other, millis);
    }
    if (direction != 1) {
      cluster.network().cut(other, one, millis);
    }
  }

  private void losePower() {
    if (world.percent(50)) {
      cluster.replica().crash();
    }
    if (!cluster.scenario().redundantQueues() && world.percent(60)) {
      cluster.loseQueues();
    } else {
      cluster.queues().all().forEach(Queue::crash);
      cluster.restart();
    }
  }

  private int duration() {
    return world.between(10, world.oneOf(60, 200, 900));
  }
}
