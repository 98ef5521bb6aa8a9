package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.routing.Shard;

class ApplyNodeRosterTest {
  /** Two shards of two copies, on the machines a to d. */
  private static final List<ClusterSpec.Copy> COPIES =
      IntStream.range(0, 4)
          .mapToObj(
              i ->
                  new ClusterSpec.Copy(
                      "main/" + i / 2 + "/" + i % 2,
                      new Shard(i / 2, 2),
                      "abcd".substring(i, i + 1)))
          .toList();

  @Test
  void aCopyGetsTheNodeOnItsMachine() {
    assertThat(nodesByCopy(List.of("d", "c", "b", "a"), Set.of("a", "b", "c", "d")))
        .isEqualTo(Map.of("main/0/0", "a", "main/0/1", "b", "main/1/0", "c", "main/1/1", "d"));
  }

  @Test
  void theLossOfANodeMovesOnlyItsCopyAndNotToTheNodeOfItsTwin() {
    assertThat(nodesByCopy(List.of("w", "x", "y", "z"), Set.of("x", "y", "z")))
        .isEqualTo(Map.of("main/0/0", "y", "main/0/1", "x", "main/1/0", "y", "main/1/1", "z"));
  }

  @Test
  void theCopiesOfANodeThatIsAwayAreSpread() {
    assertThat(nodesByCopy(List.of("x", "y", "z"), Set.of("y", "z")))
        .isEqualTo(Map.of("main/0/0", "z", "main/0/1", "y", "main/1/0", "z", "main/1/1", "y"));
  }

  private static Map<String, String> nodesByCopy(List<String> hosts, Set<String> present) {
    Map<String, String> names = new HashMap<>();
    new ApplyNodeRoster(COPIES, hosts.stream().map(ApplyNodeRosterTest::node).toList())
        .nodesByCopy(present)
        .forEach((copy, nodes) -> names.put(copy.name(), String.join(",", nodes)));
    return names;
  }

  private static ClusterSpec.ApplyNode node(String host) {
    return new ClusterSpec.ApplyNode(host, host, Optional.empty());
  }
}
