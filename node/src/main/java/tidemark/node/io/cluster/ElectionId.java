package tidemark.node.io.cluster;

import java.util.List;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;

/** What has one leader at a time: the gate, or the capture of one share. */
public record ElectionId(NodeConfig.Role role, int share) {
  /** The one that this node stands for. */
  public static ElectionId of(Config config, NodeConfig node, NodeConfig.Role role) {
    return new ElectionId(role, role == NodeConfig.Role.CAPTURE ? config.shareOf(node) : 0);
  }

  public List<NodeConfig> candidates(Config config) {
    return config.membersWith(role).stream()
        .filter(node -> of(config, node, role).equals(this))
        .toList();
  }

  /** Also its name in ZooKeeper. */
  @Override
  public String toString() {
    return share == 0 ? role.toString() : role + "-" + share;
  }
}
