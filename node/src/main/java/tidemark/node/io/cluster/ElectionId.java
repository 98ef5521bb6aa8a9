package tidemark.node.io.cluster;

import java.util.List;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;

/** Identifies something that has one leader at a time: the gate, or one capture partition. */
public record ElectionId(NodeConfig.Role role, int partitionNumber) {
  /** The election in which this node is a candidate for the role. */
  public static ElectionId of(Config config, NodeConfig node, NodeConfig.Role role) {
    return new ElectionId(role, role == NodeConfig.Role.CAPTURE ? config.partitionOf(node) : 0);
  }

  public List<NodeConfig> candidates(Config config) {
    return config.membersWith(role).stream()
        .filter(node -> of(config, node, role).equals(this))
        .toList();
  }

  /** Also its name in ZooKeeper. */
  @Override
  public String toString() {
    return partitionNumber == 0 ? role.toString() : role + "-" + partitionNumber;
  }
}
