package tidemark.node.command.topology;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.core.election.Quorum;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.io.cluster.TopologyRecords;

/** What can be said against adding, removing or replacing a node. */
record NodeEdit(Config before, Config after) {
  /** The default of {@code queue.copies} changes at this number of bookies. */
  private static final int FEWEST_BOOKIES = 3;

  private static final String OFFLINE =
      "Stop all nodes, edit the file everywhere, and run \"tidemark reload --stopped\" on each machine.";

  /** {@code healthy} are the nodes that are up and have caught up. */
  List<Problem> problems(Set<String> healthy) {
    return Stream.of(unknownSite(), unfilledRole(), zooKeeper(healthy), bookies())
        .flatMap(Optional::stream)
        .toList();
  }

  /** What the new node has answered to the proposal, and no other has. */
  static List<Problem> problemsOfItsOwn(String node, Map<String, TopologyRecords.Answer> answers) {
    Set<String> ofOthers =
        answers.keySet().stream()
            .filter(other -> !other.equals(node))
            .flatMap(other -> answers.get(other).problems().stream())
            .map(Problem::message)
            .collect(Collectors.toSet());
    return answers.get(node).problems().stream()
        .filter(problem -> !ofOthers.contains(problem.message()))
        .map(problem -> problem.about("node " + node))
        .toList();
  }

  private Optional<Problem> unknownSite() {
    return after.members().stream()
        .filter(node -> !node.site().map(after::hasSite).orElse(true))
        .findFirst()
        .map(
            node ->
                new Problem(
                    "node %s is for site %s, which the cluster does not have"
                        .formatted(node.name(), node.site().orElseThrow()),
                    "Nothing was changed.",
                    "Add the site with \"tidemark reload\" first."));
  }

  private Optional<Problem> unfilledRole() {
    return Stream.of(NodeConfig.Role.CAPTURE, NodeConfig.Role.GATE, NodeConfig.Role.APPLY)
        .filter(role -> !isFilled(role))
        .findFirst()
        .map(
            role ->
                new Problem(
                    "too few nodes with the role %s would be left".formatted(role),
                    "",
                    "Add another first."));
  }

  private boolean isFilled(NodeConfig.Role role) {
    List<NodeConfig> nodes = after.membersWith(role);
    return role == NodeConfig.Role.APPLY
        ? nodes.stream().anyMatch(node -> node.site().isEmpty())
            || after.sites().stream().noneMatch(site -> after.applyNodesOf(site).isEmpty())
        : nodes.size() >= (role == NodeConfig.Role.CAPTURE ? after.captures() : 1);
  }

  private Optional<Problem> zooKeeper(Set<String> healthy) {
    Quorum old = new Quorum(names(before, NodeConfig.Role.COORDINATION));
    Quorum next = new Quorum(names(after, NodeConfig.Role.COORDINATION));
    String message =
        "the ZooKeeper servers cannot change from %s to %s".formatted(old.names(), next.names());
    return old.obstacleTo(next, healthy)
        .map(
            obstacle ->
                switch (obstacle) {
                  case SEVERAL_AT_ONCE -> new Problem(message, "", "Change one at a time.");
                  case SINGLE_SERVER ->
                      new Problem(
                          message, "A running cluster needs two, before and after.", OFFLINE);
                  case SAME_ID ->
                      new Problem(
                          message,
                          "A server's id follows from its name, and two of these names give the same.",
                          "Give the new node another name, or remove the later of the two first.");
                  case NO_MAJORITY ->
                      new Problem(
                          message,
                          "Those that stay and are ready would be no majority.",
                          "Start the nodes that are down, or replace one of them instead.");
                });
  }

  private Optional<Problem> bookies() {
    List<String> old = names(before, NodeConfig.Role.QUEUE);
    List<String> next = names(after, NodeConfig.Role.QUEUE);
    String message = "the queue nodes cannot change from %s to %s".formatted(old, next);
    int copies = before.queue().replicationFactor();
    int fewest = Math.max(FEWEST_BOOKIES, copies);
    if (old.equals(next)) {
      return Optional.empty();
    } else if (old.size() < FEWEST_BOOKIES) {
      return Optional.of(new Problem(message, "A running cluster needs three for that.", OFFLINE));
    } else if (next.size() < fewest) {
      return Optional.of(
          new Problem(
              message,
              "The queues need %d.".formatted(fewest),
              "Run \"tidemark nodes replace\" instead, or add a node first."));
    } else if (copies == 1 && !next.containsAll(old)) {
      return Optional.of(
          new Problem(
              message,
              "Each frame is on one node only.",
              "Raise queue.copies, and restart the nodes first."));
    }
    return Optional.empty();
  }

  private static List<String> names(Config config, NodeConfig.Role role) {
    return config.membersWith(role).stream().map(NodeConfig::name).toList();
  }
}
