package tidemark.core.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.routing.Shard;

/**
 * Which apply nodes work for which copy of a site.
 *
 * <p>Every copy has its usual nodes, which follow from the cluster file alone. Only a copy whose
 * usual nodes are all down borrows another. So the loss of a node disturbs no copy but its own, and
 * a new gate arrives at the assignment that is already running.
 */
final class ApplyNodeRoster {
  private final List<String> nodes;
  private final Map<ClusterSpec.Copy, List<String>> usual = new LinkedHashMap<>();

  /**
   * A copy with a machine to itself gets the nodes on that machine. Of the rest, a copy gets
   * several nodes if there are enough, and otherwise a node gets several copies.
   */
  ApplyNodeRoster(List<ClusterSpec.Copy> copies, List<ClusterSpec.ApplyNode> applyNodes) {
    nodes = applyNodes.stream().map(ClusterSpec.ApplyNode::name).toList();
    List<String> pool = new ArrayList<>(nodes);
    List<ClusterSpec.Copy> rest = new ArrayList<>();
    for (ClusterSpec.Copy copy : copies) {
      List<String> local =
          applyNodes.stream()
              .filter(node -> node.host().equals(copy.host()))
              .map(ClusterSpec.ApplyNode::name)
              .toList();
      if (local.isEmpty()
          || copies.stream().filter(other -> other.host().equals(copy.host())).count() > 1
          || copies.size() == 1) {
        rest.add(copy);
      } else {
        usual.put(copy, local);
        pool.removeAll(local);
      }
    }
    for (int i = 0; i < rest.size(); i++) {
      usual.put(rest.get(i), portion(pool, i, rest.size()));
    }
  }

  /** Each copy's nodes, out of those that are present. The list is empty only if none is. */
  Map<ClusterSpec.Copy, List<String>> nodesByCopy(Set<String> present) {
    Map<ClusterSpec.Copy, List<String>> chosen = new LinkedHashMap<>();
    Map<String, Double> loads = new HashMap<>();
    usual.forEach(
        (copy, all) -> {
          List<String> here = all.stream().filter(present::contains).toList();
          here.forEach(node -> loads.merge(node, 1.0 / here.size(), Double::sum));
          chosen.put(copy, here);
        });
    for (ClusterSpec.Copy copy : usual.keySet()) {
      if (chosen.get(copy).isEmpty()) {
        // A node that works for another copy of the shard is the last choice: it is all that keeps
        // that shard going.
        Set<String> busyWithShard = nodesOf(copy.shard(), chosen);
        nodes.stream()
            .filter(present::contains)
            .min(
                Comparator.<String, Boolean>comparing(busyWithShard::contains)
                    .thenComparing(node -> loads.getOrDefault(node, 0.0)))
            .ifPresent(
                node -> {
                  loads.merge(node, 1.0, Double::sum);
                  chosen.put(copy, List.of(node));
                });
      }
    }
    return chosen;
  }

  private static List<String> portion(List<String> pool, int nth, int copies) {
    if (pool.isEmpty() || pool.size() >= copies) {
      return pool.subList(pool.size() * nth / copies, pool.size() * (nth + 1) / copies);
    }
    return List.of(pool.get(nth % pool.size()));
  }

  private static Set<String> nodesOf(Shard shard, Map<ClusterSpec.Copy, List<String>> chosen) {
    return chosen.entrySet().stream()
        .filter(each -> each.getKey().shard().equals(shard))
        .flatMap(each -> each.getValue().stream())
        .collect(Collectors.toSet());
  }
}
