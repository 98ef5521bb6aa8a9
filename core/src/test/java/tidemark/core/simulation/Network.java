package tidemark.core.simulation;

import java.util.Arrays;

/** One-way links that lose, delay, repeat and reorder messages, or are cut for a while. */
final class Network {
  static final int CAPTURE = 0;
  static final int GATE = 1;
  static final int REPLICA = 2;
  static final int APPLY_NODES = 2;
  private static final int FIRST_APPLY = 3;
  private static final int FIRST_QUEUE = FIRST_APPLY + APPLY_NODES;

  private final World world;
  private final long[][] cutUntil;
  private int lossPercent;
  private int slowPercent = 3;

  Network(World world, Scenario scenario) {
    this.world = world;
    lossPercent = scenario.lossPercent();
    int hosts = queue(scenario.channels()) + 1;
    cutUntil = new long[hosts][hosts];
  }

  static int apply(int node) {
    return FIRST_APPLY + node;
  }

  static int queue(int queue) {
    return FIRST_QUEUE + queue;
  }

  void send(int from, int to, Runnable delivery) {
    if (passes(from, to)) {
      world.after(delay(), delivery);
    }
  }

  /** For reports, which must be harmless however late or often they come. */
  void report(int from, int to, Runnable delivery) {
    send(from, to, delivery);
    if (world.percent(slowPercent)) {
      send(from, to, delivery);
    }
  }

  /** Whether a request and its answer would both get through now. */
  boolean answers(int from, int to) {
    return passes(from, to) && passes(to, from);
  }

  void cut(int from, int to, int millis) {
    cutUntil[from][to] = world.now() + millis;
  }

  void heal() {
    lossPercent = 0;
    slowPercent = 0;
    Arrays.stream(cutUntil).forEach(links -> Arrays.fill(links, 0));
  }

  private boolean passes(int from, int to) {
    return cutUntil[from][to] <= world.now() && !world.percent(lossPercent);
  }

  private int delay() {
    return world.between(0, world.percent(slowPercent) ? 200 : 2);
  }
}
