package tidemark.node.bootstrap.setup;

import java.util.concurrent.atomic.AtomicReference;
import tidemark.core.log.QueuesId;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.definitions.RoleRecorder;
import tidemark.node.io.definitions.RoleSet;

/**
 * The source's latest roles, beginning with those in ZooKeeper. Capture writes a change there
 * before it passes any later commit on, so they hold for all that the queues have.
 */
public final class StoredRoles {
  private final ZooKeeperSession zooKeeper;
  private final Setup setup;
  private final AtomicReference<RoleSet> latest = new AtomicReference<>(RoleSet.NONE);
  private volatile boolean isFed;

  public StoredRoles(ZooKeeperSession zooKeeper, Setup setup) throws Exception {
    this.setup = setup;
    this.zooKeeper = zooKeeper;
    read();
  }

  public RoleSet latest() {
    return latest.get();
  }

  /** For the gate, before it takes the watermarks that have come with these. */
  public void accept(RoleSet reported) throws Exception {
    if (!reported.json().isEmpty()) {
      keepIfLater(reported);
    } else if (reported.version() > latest().version()) {
      read();
    }
    isFed = true;
  }

  /**
   * For the gate, before it takes progress that a former gate may have allowed. Until capture
   * reports to this one, it may still have been reporting later commits and roles there.
   */
  public void catchUp() throws Exception {
    if (!isFed) {
      read();
    }
  }

  private void read() throws Exception {
    zooKeeper.read(Znodes.ROLES, RoleSet.class).ifPresent(this::keepIfLater);
  }

  /** The queues of a replan go on where the last ended, so the roles on record still hold. */
  private void keepIfLater(RoleSet roles) {
    if (QueuesId.lineage(roles.queues()) == QueuesId.lineage(setup.queues())) {
      RoleSet own = new RoleSet(setup.queues(), roles.version(), roles.json());
      latest.updateAndGet(known -> own.version() > known.version() ? own : known);
    }
  }

  /** For the leading capture. */
  public RoleRecorder recorder(Leadership leadership) {
    return new RoleRecorder(
        setup.queues(), latest(), roles -> leadership.write(Znodes.ROLES, roles));
  }
}
