package tidemark.node.role.demotion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.election.Candidate;
import tidemark.core.election.NodeComparison;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.cluster.ElectionId;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.source.Source;

/** The servers that roles need, by the names that the status gives them, and how each is asked. */
final class TimedServers {
  static final String SOURCE = "the source";
  private static final String NODE = "node ";

  /** More than one packet each way, since a link may lose only the large ones. */
  private static final String ECHO = "x".repeat(8 << 10);

  private static final Map<String, String> TIMEOUTS =
      Map.of("connectTimeout", "2", "socketTimeout", "5");

  /** Connects, and returns a question that can be asked again and again. */
  @FunctionalInterface
  interface Server {
    Task connect(Scope scope) throws Exception;
  }

  private final Map<String, Server> servers = new HashMap<>();
  private final List<NodeComparison.Peers> groups = new ArrayList<>();

  TimedServers(Config config) {
    servers.put(
        SOURCE,
        config.source() instanceof DatabaseUri uri
            ? echoing(Database.source(uri))
            : scope -> Source.of(config).positionProbe(scope, "")::read);
    for (NodeConfig gate : config.membersWith(NodeConfig.Role.GATE)) {
      servers.put(node(gate.name()), scope -> heartbeat(NodeLink.connect(scope, config, gate)));
    }
    Set<String> ofCapture = Set.copyOf(servers.keySet());
    for (int partition = 0; partition < config.captures(); partition++) {
      addGroup(
          NodeConfig.Role.CAPTURE,
          new ElectionId(NodeConfig.Role.CAPTURE, partition).candidates(config),
          ofCapture);
    }
    Set<String> ofGate = new HashSet<>();
    Set<String> ofAnyApplyNode = new HashSet<>();
    for (Site site : config.sites()) {
      Set<String> copies = new HashSet<>();
      site.copies().forEach(it -> copies.add(add(copy(it.name()), it.uri())));
      for (int i = 0; i < site.heads().size(); i++) {
        ofGate.add(add(head(site, i), site.heads().get(i)));
      }
      ofGate.addAll(copies);
      if (config.applyNodesOf(site).isEmpty()) {
        ofAnyApplyNode.addAll(copies);
      }
      addGroup(NodeConfig.Role.APPLY, config.applyNodesOf(site), copies);
    }
    addGroup(NodeConfig.Role.GATE, config.membersWith(NodeConfig.Role.GATE), ofGate);
    addGroup(
        NodeConfig.Role.APPLY,
        config.membersWith(NodeConfig.Role.APPLY).stream()
            .filter(it -> it.site().isEmpty())
            .toList(),
        ofAnyApplyNode);
  }

  static String node(String name) {
    return NODE + name;
  }

  static boolean isNode(String server) {
    return server.startsWith(NODE);
  }

  static String copy(String name) {
    return "copy " + name;
  }

  static String head(Site site, int number) {
    return "head %s/%d".formatted(site.name(), number);
  }

  /** Only those with a choice of nodes. */
  List<NodeComparison.Peers> groups() {
    return groups;
  }

  /** The same as this gate judges them: whether capture reaches another gate does not matter. */
  List<NodeComparison.Peers> groupsUnder(NodeConfig gate) {
    return groups.stream()
        .map(
            peers ->
                new NodeComparison.Peers(
                    peers.role(),
                    peers.nodes(),
                    peers.servers().stream()
                        .filter(name -> !isNode(name) || name.equals(node(gate.name())))
                        .collect(Collectors.toSet())))
        .toList();
  }

  Server named(String name) {
    return servers.get(name);
  }

  private String add(String name, DatabaseUri uri) {
    servers.put(name, echoing(Database.replica(uri)));
    return name;
  }

  private void addGroup(NodeConfig.Role role, List<NodeConfig> nodes, Set<String> needed) {
    if (nodes.size() > 1) {
      groups.add(
          new NodeComparison.Peers(
              role.toString(), nodes.stream().map(NodeConfig::name).toList(), needed));
    }
  }

  private static Server echoing(Database database) {
    return scope -> {
      Session session = database.open(scope, "timing", TIMEOUTS);
      return () -> session.call("SELECT ?::text", ECHO);
    };
  }

  /** One of a term before the first, which changes nothing. */
  private static Task heartbeat(NodeLink link) {
    return () -> {
      link.send(new Message.Heartbeat(NodeConfig.Role.GATE.toString(), Candidate.NO_TERM - 1));
      link.receive(Message.Heartbeat.class);
    };
  }
}
