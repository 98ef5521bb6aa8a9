package tidemark.node.role.gate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.routing.Shard;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;

class ApplyNodeRosterTest {
  /** Two shards of two copies, on the machines a to d. */
  private static final List<Copy> COPIES =
      IntStream.range(0, 4)
          .mapToObj(
              i ->
                  new Copy(
                      "main",
                      new Shard(i / 2, 2),
                      i % 2,
                      DatabaseUri.parse("postgresql://" + "abcd".charAt(i) + "/db"),
                      true))
          .toList();

  @Test
  void aCopyGetsTheNodeOnItsMachine() {
    assertThat(crews(List.of("d", "c", "b", "a"), Set.of("a", "b", "c", "d")))
        .isEqualTo(Map.of("main/0/0", "a", "main/0/1", "b", "main/1/0", "c", "main/1/1", "d"));
  }

  @Test
  void theLossOfANodeMovesOnlyItsCopyAndNotToTheNodeOfItsTwin() {
    assertThat(crews(List.of("w", "x", "y", "z"), Set.of("x", "y", "z")))
        .isEqualTo(Map.of("main/0/0", "y", "main/0/1", "x", "main/1/0", "y", "main/1/1", "z"));
  }

  @Test
  void theCopiesOfANodeThatIsAwayAreSpread() {
    assertThat(crews(List.of("x", "y", "z"), Set.of("y", "z")))
        .isEqualTo(Map.of("main/0/0", "z", "main/0/1", "y", "main/1/0", "z", "main/1/1", "y"));
  }

  private static Map<String, String> crews(List<String> hosts, Set<String> present) {
    Map<String, String> names = new HashMap<>();
    new ApplyNodeRoster(COPIES, hosts.stream().map(ApplyNodeRosterTest::node).toList())
        .crews(present)
        .forEach(
            (copy, crew) ->
                names.put(
                    copy.name(), String.join(",", crew.stream().map(NodeConfig::name).toList())));
    return names;
  }

  private static NodeConfig node(String host) {
    return new NodeConfig(
        host,
        host,
        7100,
        Optional.empty(),
        Optional.empty(),
        Set.of(NodeConfig.Role.APPLY),
        Path.of(host));
  }
}
