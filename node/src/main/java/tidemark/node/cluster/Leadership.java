package tidemark.node.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.curator.framework.recipes.leader.LeaderLatch;
import org.apache.curator.framework.recipes.leader.LeaderLatchListener;
import org.apache.zookeeper.KeeperException;
import tidemark.node.config.Member;
import tidemark.node.task.Scope;

/** One term as the leader of a role. Its writes take effect only while the term lasts. */
public final class Leadership {
  private final Coordinator coordinator;
  private final CuratorFramework client;
  private final Member.Role role;
  private final String seat;

  Leadership(Scope scope, Coordinator coordinator, Member.Role role, Member self) throws Exception {
    this.coordinator = coordinator;
    this.role = role;
    client = coordinator.client();
    coordinator.awaitConnection();
    removeGhosts(self);
    LeaderLatch latch = scope.own(new LeaderLatch(client, latchPath(role), self.name()));
    latch.addListener(
        new LeaderLatchListener() {
          @Override
          public void isLeader() {}

          @Override
          public void notLeader() {
            scope.fail(new DeposedException(role.toString()));
          }
        });
    latch.start();
    latch.await();
    seat = latch.getOurPath();
  }

  static String latchPath(Member.Role role) {
    return Coordinator.ROOT + "/leader/" + role;
  }

  /** A number higher than any that a leader of this role has had. */
  public synchronized long nextEpoch() throws Exception {
    Coordinator.Versioned<Long> last = coordinator.readOrCreate(epochPath(role), 0L, Long.class);
    long next = last.value() + 1;
    whileLeading(
        client
            .transactionOp()
            .setData()
            .compressed()
            .withVersion(last.version())
            .forPath(Coordinator.ROOT + epochPath(role), Coordinator.encode(next)));
    return next;
  }

  /** The latest epoch of any role, read at a time when this term still lasted. */
  public long latestEpoch(Member.Role other) throws Exception {
    long latest = coordinator.read(epochPath(other), Long.class).orElse(0L);
    confirm();
    return latest;
  }

  /** Fails if the term is over, also when this node has not noticed yet. */
  public void confirm() throws Exception {
    client.sync().forPath(seat);
    if (!coordinator.hasPath(seat)) {
      throw new DeposedException(role.toString());
    }
  }

  public void create(String path, Object value) throws Exception {
    whileLeading(
        client
            .transactionOp()
            .create()
            .compressed()
            .forPath(Coordinator.ROOT + path, Coordinator.encode(value)));
  }

  public void write(String path, Object value) throws Exception {
    if (!coordinator.hasPath(Coordinator.ROOT + path)) {
      create(path, value);
      return;
    }
    whileLeading(
        client
            .transactionOp()
            .setData()
            .compressed()
            .forPath(Coordinator.ROOT + path, Coordinator.encode(value)));
  }

  private void whileLeading(CuratorOp write) throws Exception {
    try {
      client.transaction().forOperations(client.transactionOp().check().forPath(seat), write);
    } catch (KeeperException.NoNodeException e) {
      throw new DeposedException(role.toString());
    }
  }

  private static String epochPath(Member.Role role) {
    return "/epoch/" + role;
  }

  /** Our last run is dead, since we hold its folder; there is no need to wait for its session. */
  private void removeGhosts(Member self) throws Exception {
    try {
      for (String child : client.getChildren().forPath(latchPath(role))) {
        String path = latchPath(role) + "/" + child;
        if (new String(client.getData().forPath(path), UTF_8).equals(self.name())) {
          coordinator.deletePath(path);
        }
      }
    } catch (KeeperException.NoNodeException e) {
      // No one has led yet, or the seat has just expired.
    }
  }
}
