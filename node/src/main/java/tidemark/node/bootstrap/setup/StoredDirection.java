package tidemark.node.bootstrap.setup;

import java.util.Optional;
import tidemark.node.base.config.Direction;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * What the first node that has met a switchover tells the others, through ZooKeeper.
 *
 * @param inForce false while the switchover is still converting the databases
 */
public record StoredDirection(Direction direction, boolean inForce) {
  /** The value may be a moment old. */
  public static Optional<StoredDirection> glance(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.readStale(Znodes.DIRECTION, StoredDirection.class);
  }

  /** Whether the set-up is that of a source which has become a replica. */
  static boolean outdates(ZooKeeperSession zooKeeper, Setup setup) throws Exception {
    return zooKeeper
        .read(Znodes.DIRECTION, StoredDirection.class)
        .filter(stored -> stored.inForce && stored.direction.attempt() > setup.slot().attempt())
        .isPresent();
  }

  /** Stores this, unless something later is stored. */
  public void announce(ZooKeeperSession zooKeeper) throws Exception {
    while (true) {
      ZooKeeperSession.Versioned<StoredDirection> stored =
          zooKeeper.readOrCreate(Znodes.DIRECTION, this, StoredDirection.class);
      if (!isLaterThan(stored.value())
          || zooKeeper.replace(Znodes.DIRECTION, stored.version(), this).isPresent()) {
        return;
      }
    }
  }

  private boolean isLaterThan(StoredDirection other) {
    return direction.isLaterThan(other.direction)
        || (direction.attempt() == other.direction.attempt() && inForce && !other.inForce);
  }
}
