package tidemark.core.simulation;

/** A PostgreSQL or ZooKeeper server. Its clients reach it through a {@link Connection}. */
class Server {
  /** A statement has failed, which ends the connection. */
  static final class StatementFailure extends RuntimeException {
    StatementFailure(String message) {
      super(message, null, false, false);
    }
  }

  final World world;
  final Host host;
  final Processor processor;

  /** How long each statement waits for the disk. */
  int syncMillis;

  private long upAt;
  private int starts = 1;

  Server(World world, Host host) {
    this.world = world;
    this.host = host;
    processor = new Processor(world);
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new StatementFailure(otherwise);
    }
  }

  /** Ends all connections, and takes no new ones for a while. */
  void restart(int downMillis) {
    starts++;
    upAt = Math.max(upAt, world.now() + downMillis);
  }

  /** Stands for {@code pg_postmaster_start_time()}. */
  final int starts() {
    return starts;
  }

  final long upAt() {
    return upAt;
  }

  final boolean isUp() {
    return upAt <= world.now();
  }

  /** Since when it has been up and not frozen; a later time while it is not. */
  final long runningSince() {
    return Math.max(upAt, processor.frozenUntil());
  }

  /** Whether a query that is sent from there now would be answered at once. */
  final boolean answers(Network network, Host client) {
    return isUp() && !processor.isFrozen() && network.answers(client, host);
  }

  @Override
  public final String toString() {
    return host.name();
  }
}
