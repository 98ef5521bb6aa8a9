package tidemark.core.simulation;

/**
 * A process of Tidemark, or some of its work that ends together, as a {@code Scope} does in the
 * product. It does nothing once it or its parent has been killed.
 */
class Node {
  static final int TICK_MILLIS = 8;

  final Cluster cluster;
  final World world;
  final Queues queues;
  final Host host;
  final Processor processor;
  final long startedAt;
  private final Node parent;
  private boolean killed;

  /** A new process. */
  Node(Cluster cluster, Host host) {
    this.cluster = cluster;
    this.host = host;
    world = cluster.world();
    queues = cluster.queues();
    processor = new Processor(world);
    startedAt = world.now();
    parent = null;
  }

  Node(Node parent) {
    this.parent = parent;
    cluster = parent.cluster;
    world = parent.world;
    queues = parent.queues;
    host = parent.host;
    processor = parent.processor;
    startedAt = world.now();
  }

  /**
   * False for a process from before the queues were lost, which the servers no longer listen to.
   */
  final boolean hasCurrentQueues() {
    return queues.equals(cluster.queues());
  }

  final void kill() {
    killed = true;
  }

  final boolean isAlive() {
    return !killed && (parent == null || parent.isAlive());
  }

  final void run(Runnable action) {
    processor.run(
        () -> {
          if (isAlive()) {
            action.run();
          }
        });
  }

  final void after(long millis, Runnable action) {
    world.after(millis, () -> run(action));
  }

  /** Timers are not exact, so no two periods are quite alike. */
  final void every(int millis, Runnable action) {
    after(
        world.between(millis * 3 / 4, millis * 5 / 4),
        () -> {
          action.run();
          every(millis, action);
        });
  }

  /** This machine's monotonic clock. Each has its own origin, and some are about to overflow. */
  final long nanos() {
    long originMillis = host.number() % 2 == 0 ? -3000 : -1_000_000L * host.number();
    return Long.MAX_VALUE + (originMillis + world.now()) * 1_000_000;
  }
}
