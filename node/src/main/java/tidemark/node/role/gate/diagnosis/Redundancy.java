package tidemark.node.role.gate.diagnosis;

import java.util.List;
import java.util.Set;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.io.cluster.ElectionId;

/**
 * Which nodes the cluster can do without.
 *
 * @param healthy the names of the nodes that are up, have caught up, and have no problem
 */
public record Redundancy(Config config, Set<String> healthy) {
  public boolean isSafeToStop(NodeConfig node) {
    return node.roles().stream().allMatch(role -> hasStandIn(node, role));
  }

  public boolean hasStandIn(NodeConfig node, NodeConfig.Role role) {
    List<NodeConfig> peers =
        ElectionId.of(config, node, role).candidates(config).stream()
            .filter(peer -> role != NodeConfig.Role.APPLY || peer.site().equals(node.site()))
            .toList();
    long others =
        peers.stream().filter(peer -> !peer.equals(node) && healthy.contains(peer.name())).count();
    return switch (role) {
      case COORDINATION -> others > peers.size() / 2;
      // Any other bookie may share a ledger with this one.
      case QUEUE -> config.queue().replicationFactor() > 2 && others == peers.size() - 1;
      case CAPTURE, GATE, APPLY -> others > 0;
    };
  }
}
