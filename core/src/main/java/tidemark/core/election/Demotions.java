package tidemark.core.election;

import java.util.List;

/**
 * What the gate tells all nodes; see {@link NodeComparison}.
 *
 * @param servers those whose response times the nodes are to measure; none while all is well
 */
public record Demotions(List<String> servers, List<Demotion> demotions) {
  public static final Demotions NONE = new Demotions(List.of(), List.of());

  /**
   * The node is to leave the role to the others.
   *
   * @param isSlow false if a server does not answer it at all
   */
  public record Demotion(String node, String role, boolean isSlow, String reason) {}

  public boolean has(String node, String role) {
    return demotions.stream().anyMatch(it -> it.node().equals(node) && it.role().equals(role));
  }
}
