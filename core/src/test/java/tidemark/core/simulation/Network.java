package tidemark.core.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One-way paths between hosts that lose, delay and reorder packets, or are cut for a while. */
final class Network {
  private static final int MOST_HOSTS = 48;

  private final World world;
  private final List<Host> hosts = new ArrayList<>();
  private final long[][] cutUntil = new long[MOST_HOSTS][MOST_HOSTS];
  private int lossPercent;
  private int slowPercent;

  Network(World world, Scenario scenario) {
    this.world = world;
    lossPercent = scenario.lossPercent();
    slowPercent = scenario.slowPercent();
  }

  Host add(String name, int site) {
    Host host = new Host(hosts.size(), name, site);
    hosts.add(host);
    return host;
  }

  List<Host> hosts() {
    return hosts;
  }

  /** A message that may be lost, or overtaken by a later one. */
  void send(Host from, Host to, Runnable delivery) {
    if (passes(from, to)) {
      world.after(delay(), delivery);
    }
  }

  /** Whether a request and its answer would both get through now. */
  boolean answers(Host from, Host to) {
    return passes(from, to) && passes(to, from);
  }

  void cut(Host from, Host to, int millis) {
    long[] paths = cutUntil[from.number()];
    paths[to.number()] = Math.max(paths[to.number()], world.now() + millis);
  }

  /** Since when the two hosts have been connected both ways; a later time while they are not. */
  long connectedSince(Host one, Host other) {
    return Math.max(cutUntil[one.number()][other.number()], cutUntil[other.number()][one.number()]);
  }

  boolean isCut(Host from, Host to) {
    return cutUntil[from.number()][to.number()] > world.now();
  }

  /** Ends all loss and delay. Cuts end by themselves. */
  void calm() {
    lossPercent = 0;
    slowPercent = 0;
  }

  private boolean passes(Host from, Host to) {
    return !isCut(from, to) && !world.percent(lossPercent);
  }

  private int delay() {
    return world.between(0, world.percent(slowPercent) ? 200 : 2);
  }

  /** One direction of a TCP connection: what is sent arrives in order, however late. */
  final class Stream {
    private final Host from;
    private final Host to;
    private final Deque<Runnable> unsent = new ArrayDeque<>();
    private boolean busy;

    Stream(Host from, Host to) {
      this.from = from;
      this.to = to;
    }

    void send(Runnable delivery) {
      unsent.add(delivery);
      if (!busy) {
        transmit();
      }
    }

    private void transmit() {
      busy = !unsent.isEmpty();
      if (busy && passes(from, to)) {
        int count = unsent.size();
        world.after(delay(), () -> deliver(count));
      } else if (busy) {
        long cut = Math.max(0, cutUntil[from.number()][to.number()] - world.now());
        world.after(cut + world.between(1, cut > 0 ? 200 : 20), this::transmit);
      }
    }

    private void deliver(int count) {
      for (int i = 0; i < count; i++) {
        unsent.remove().run();
      }
      transmit();
    }
  }
}
