package tidemark.node.role.demotion;

import java.util.List;
import java.util.function.Supplier;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.DemotionRecords;
import tidemark.node.io.cluster.LiveNodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * Has a node's ZooKeeper server step aside, once, when the node is demoted for being slow. Those
 * who take its roles would otherwise still wait for it, as their server or as ZooKeeper's leader.
 */
public final class SlowQuorumMember {
  private static final long POLL_MILLIS = 400;

  private final Supplier<Config> config;
  private final String self;
  private final ZooKeeperSession zooKeeper;

  /** A demotion from before this process does not count. */
  private boolean isDealtWith = true;

  public SlowQuorumMember(Supplier<Config> config, String self, ZooKeeperSession zooKeeper) {
    this.config = config;
    this.self = self;
    this.zooKeeper = zooKeeper;
  }

  public void start(Scope scope, Runnable stepAside) {
    scope.spawnWithRetry(new Retry("watching for demotions"), unused -> watch(stepAside));
  }

  private void watch(Runnable stepAside) throws Exception {
    zooKeeper.awaitConnection();
    for (; ; Thread.sleep(POLL_MILLIS)) {
      if (new DemotionRecords(zooKeeper)
          .read().demotions().stream().noneMatch(it -> it.isSlow() && it.node().equals(self))) {
        isDealtWith = false;
      } else if (!isDealtWith && areOthersAMajority()) {
        isDealtWith = true;
        stepAside.run();
      }
    }
  }

  private boolean areOthersAMajority() throws Exception {
    List<String> servers =
        config.get().membersWith(NodeConfig.Role.COORDINATION).stream()
            .map(NodeConfig::name)
            .toList();
    return LiveNodes.readCaughtUp(zooKeeper).stream()
            .filter(node -> !node.equals(self) && servers.contains(node))
            .count()
        > servers.size() / 2;
  }
}
