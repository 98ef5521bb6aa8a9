package tidemark.lab.rig;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.node.base.config.ConfigException;

/** Which processes a {@link LocalCluster} has, and their roles. */
public record ClusterShape(List<Node> nodes) {
  private static final List<String> ROLES =
      List.of("coordination", "queue", "capture", "gate", "apply");
  private static final Pattern GROUP = Pattern.compile("(?:([1-9][0-9]?)x)?(.*)");

  /** One {@code tidemark run}, in a node named {@code run}. */
  public static final ClusterShape RUN = new ClusterShape(List.of(new Node("run", ROLES)));

  /** {@code queue1}, {@code capture1}, {@code gate1} and {@code apply1}. */
  public static final ClusterShape SMALL = ofGroups("coordination+queue,capture,gate,apply");

  /** Three queue nodes that each hold every frame, and two apply nodes. */
  public static final ClusterShape FULL = ofGroups("3xcoordination+queue,capture,gate,2xapply");

  /** Can lose any one node. */
  public static final ClusterShape STANDBY =
      ofGroups("3xcoordination+queue,2xcapture,2xgate,2xapply");

  /** A node is named for its queue role if it has one, else for its first, and numbered from 1. */
  public record Node(String name, List<String> roles) {}

  /** Reads a constant's name in lower case, or groups like {@code 3xcoordination+queue,...}. */
  public static ClusterShape parse(String text) {
    return switch (text) {
      case "run" -> RUN;
      case "small" -> SMALL;
      case "full" -> FULL;
      case "standby" -> STANDBY;
      default -> ofGroups(text);
    };
  }

  private static ClusterShape ofGroups(String text) {
    List<Node> nodes = new ArrayList<>();
    Map<String, Integer> named = new HashMap<>();
    for (String group : text.split(",")) {
      Matcher parts = GROUP.matcher(group.strip());
      List<String> roles = parts.matches() ? List.of(parts.group(2).split("\\+", -1)) : List.of("");
      if (!ROLES.containsAll(roles)) {
        throw invalid(text, "\"%s\" is not a group of roles.".formatted(group));
      }
      String stem = roles.contains("queue") ? "queue" : roles.get(0);
      int count = parts.group(1) == null ? 1 : Integer.parseInt(parts.group(1));
      for (int i = 0; i < count; i++) {
        nodes.add(new Node(stem + named.merge(stem, 1, Integer::sum), roles));
      }
    }
    for (String role : ROLES) {
      if (nodes.stream().noneMatch(node -> node.roles().contains(role))) {
        throw invalid(text, "No node has the role " + role + ".");
      }
    }
    return new ClusterShape(List.copyOf(nodes));
  }

  private static ConfigException invalid(String text, String detail) {
    return new ConfigException(
        "cannot make a cluster of the shape \"%s\"".formatted(text),
        detail,
        "Use run, small, full, standby, or groups like 3xcoordination+queue,capture+gate,2xapply.");
  }
}
