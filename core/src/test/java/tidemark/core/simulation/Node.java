package tidemark.core.simulation;

/** A process. It does nothing once killed, and while paused it saves everything for later. */
abstract class Node {
  static final int TICK_MILLIS = 8;

  final Cluster cluster;
  final World world;
  final Queues queues;
  final int host;
  private boolean alive = true;
  private long pausedUntil;

  Node(Cluster cluster, int host) {
    this.cluster = cluster;
    this.host = host;
    world = cluster.world();
    queues = cluster.queues();
  }

  abstract void start();

  final void kill() {
    alive = false;
  }

  final boolean isAlive() {
    return alive;
  }

  final void pause(int millis) {
    pausedUntil = world.now() + millis;
  }

  final void run(Runnable action) {
    if (alive && pausedUntil > world.now()) {
      world.after(pausedUntil - world.now(), () -> run(action));
    } else if (alive) {
      action.run();
    }
  }

  final void after(int millis, Runnable action) {
    world.after(millis, () -> run(action));
  }

  /** Clocks drift, so no two periods are quite alike. */
  final void every(int millis, Runnable action) {
    after(
        world.between(millis / 2, millis * 3 / 2),
        () -> {
          action.run();
          every(millis, action);
        });
  }

  final void tell(Node other, Runnable message) {
    cluster.network().report(host, other.host, () -> other.run(message));
  }
}
