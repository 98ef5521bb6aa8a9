package tidemark.node.io.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/**
 * Which nodes run a ZooKeeper server that is outside the quorum; used only for the status. Such a
 * node looks healthy, since its client uses the other servers, and it says so through them.
 */
public final class QuorumMembers {
  private static final String OUTSIDE = Znodes.OUTSIDE_THE_QUORUM;

  /** An election, or catching up after a start, takes less. */
  private static final int PATIENCE_SECONDS = 10;

  private QuorumMembers() {}

  public static void report(
      Scope scope, ZooKeeperSession zooKeeper, NodeConfig self, BooleanSupplier inQuorum) {
    String path = OUTSIDE + "/" + LiveNodes.znodeOf(self.name());
    scope.spawnWithRetry(
        new Retry("reporting this node's ZooKeeper server"),
        unused -> {
          while (true) {
            for (int outside = 0; !inQuorum.getAsBoolean(); Thread.sleep(1000)) {
              if (++outside == PATIENCE_SECONDS) {
                zooKeeper.awaitConnection();
                zooKeeper.write(path, true);
              }
            }
            zooKeeper.awaitConnection();
            zooKeeper.delete(path);
            while (inQuorum.getAsBoolean()) {
              Thread.sleep(1000);
            }
          }
        });
  }

  /** For each such node, by name, what the status says. */
  public static Map<String, String> problems(ZooKeeperSession zooKeeper) throws Exception {
    Map<String, String> problems = new HashMap<>();
    for (String node : LiveNodes.list(zooKeeper, OUTSIDE)) {
      problems.put(node, "the node's ZooKeeper server is outside the quorum");
    }
    return problems;
  }
}
