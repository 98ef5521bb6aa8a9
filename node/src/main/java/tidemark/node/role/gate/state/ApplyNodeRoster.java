package tidemark.node.role.gate.state;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.NodeConfig;

/**
 * Which apply nodes work for which copy of a site.
 *
 * <p>Every copy has its usual set of nodes, its <em>crew</em>, which follows from the cluster file
 * alone. Only a copy whose whole crew is down borrows another node. So the loss of a node disturbs
 * no copy but its own, and a new gate arrives at the assignment that is already running.
 */
final class ApplyNodeRoster {
  private final List<NodeConfig> nodes;
  private final Map<Copy, List<NodeConfig>> usual = new LinkedHashMap<>();

  /**
   * A copy with a machine to itself gets the nodes on that machine. Of the rest, a copy gets
   * several nodes if there are enough, and otherwise a node gets several copies.
   */
  ApplyNodeRoster(List<Copy> copies, List<NodeConfig> nodes) {
    this.nodes = nodes;
    List<NodeConfig> pool = new ArrayList<>(nodes);
    List<Copy> rest = new ArrayList<>();
    for (Copy copy : copies) {
      String host = hostOf(copy);
      List<NodeConfig> beside = nodes.stream().filter(node -> node.host().equals(host)).toList();
      if (beside.isEmpty()
          || copies.stream().filter(other -> hostOf(other).equals(host)).count() > 1
          || copies.size() == 1) {
        rest.add(copy);
      } else {
        usual.put(copy, beside);
        pool.removeAll(beside);
      }
    }
    for (int i = 0; i < rest.size(); i++) {
      usual.put(rest.get(i), dealt(pool, i, rest.size()));
    }
  }

  private static String hostOf(Copy copy) {
    return copy.uri().keywords().getOrDefault("host", "");
  }

  private static List<NodeConfig> dealt(List<NodeConfig> pool, int nth, int copies) {
    if (pool.isEmpty() || pool.size() >= copies) {
      return pool.subList(pool.size() * nth / copies, pool.size() * (nth + 1) / copies);
    }
    return List.of(pool.get(nth % pool.size()));
  }

  /** Each copy's crew, out of the nodes with these names. It is empty only if there are none. */
  Map<Copy, List<NodeConfig>> crews(Set<String> present) {
    Map<Copy, List<NodeConfig>> crews = new LinkedHashMap<>();
    Map<NodeConfig, Double> loads = new HashMap<>();
    usual.forEach(
        (copy, crew) -> {
          List<NodeConfig> here =
              crew.stream().filter(node -> present.contains(node.name())).toList();
          here.forEach(node -> loads.merge(node, 1.0 / here.size(), Double::sum));
          crews.put(copy, here);
        });
    for (Copy copy : usual.keySet()) {
      if (crews.get(copy).isEmpty()) {
        nodes.stream()
            .filter(node -> present.contains(node.name()))
            .min(
                Comparator.comparing((NodeConfig node) -> worksForShardOf(copy, node, crews))
                    .thenComparing(node -> loads.getOrDefault(node, 0.0)))
            .ifPresent(
                node -> {
                  loads.merge(node, 1.0, Double::sum);
                  crews.put(copy, List.of(node));
                });
      }
    }
    return crews;
  }

  /** Such a node is the last choice: it is all that keeps that shard going. */
  private static boolean worksForShardOf(
      Copy copy, NodeConfig node, Map<Copy, List<NodeConfig>> crews) {
    return crews.entrySet().stream()
        .anyMatch(
            other ->
                other.getKey().shard().equals(copy.shard()) && other.getValue().contains(node));
  }
}
