package tidemark.node.io.cluster;

import java.util.List;
import java.util.Set;
import tidemark.node.base.config.NodeConfig;

/** The roles that an operator has told a node to leave to the others, until it restarts. */
public record HandoverRequests(ZooKeeperSession zooKeeper) {
  public void add(String node, NodeConfig.Role role) throws Exception {
    zooKeeper.createPath(path(node) + "/" + role, new byte[0]);
  }

  public void cancel(String node) throws Exception {
    zooKeeper.client().delete().quietly().deletingChildrenIfNeeded().forPath(path(node));
  }

  /** The answer may be stale. */
  public List<String> rolesOf(String node) throws Exception {
    return zooKeeper.childrenOfPath(path(node));
  }

  /** The answer may be stale. */
  public Set<String> nodes() throws Exception {
    return LiveNodes.list(zooKeeper, Znodes.HANDOVERS);
  }

  private static String path(String node) {
    return ZooKeeperSession.ROOT + Znodes.HANDOVERS + "/" + LiveNodes.znodeOf(node);
  }
}
