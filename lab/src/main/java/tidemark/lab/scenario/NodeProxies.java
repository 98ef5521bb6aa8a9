package tidemark.lab.scenario;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.NodeConfig;

/**
 * Proxies between nodes. A node that they cut off loses its links to other nodes and to ZooKeeper,
 * but still reaches the queues and the databases. That is worse than losing everything, since it
 * can still do harm.
 */
final class NodeProxies implements AutoCloseable {
  private static final String SHARDS = "sites.main.shards";

  private record Route(String from, String to, CuttableProxy proxy) {}

  private final List<Route> routes = new ArrayList<>();

  /** Puts a proxy in front of a node's queue. */
  void queue(LocalCluster.Builder cluster, String node, Function<String, NodeConfig> members) {
    CuttableProxy proxy = new CuttableProxy(() -> members.apply(node).queuePort());
    routes.add(new Route("", node, proxy));
    cluster.set("nodes." + node + ".queue-address", "127.0.0.1:" + proxy.port());
  }

  /**
   * Gives each node a cluster file in which connections to or from a node of the role pass through
   * a proxy.
   */
  void role(
      LocalCluster.Builder cluster,
      ClusterShape shape,
      String role,
      Function<String, NodeConfig> members) {
    for (ClusterShape.Node from : shape.nodes()) {
      for (ClusterShape.Node to : shape.nodes()) {
        if (!from.equals(to) && (from.roles().contains(role) || to.roles().contains(role))) {
          CuttableProxy proxy =
              new CuttableProxy(() -> members.apply(to.name()).port(), NodeConfig.PORTS);
          routes.add(new Route(from.name(), to.name(), proxy));
          cluster.setFor(from.name(), "nodes." + to.name() + ".port", "" + proxy.port());
        }
      }
    }
  }

  /**
   * Puts proxies between each node and its databases: the source for a capture node, and the copies
   * for any other gate or apply node. A cut there leaves it all other links.
   */
  void databases(LocalCluster.Builder cluster, ClusterShape shape, String source, Site site) {
    for (ClusterShape.Node node : shape.nodes()) {
      UnaryOperator<String> detour = uri -> detour(node.name(), uri);
      if (node.roles().contains("capture")) {
        cluster.setFor(node.name(), "source", detour.apply(source));
      } else if (node.roles().contains("gate") || node.roles().contains("apply")) {
        cluster.setFor(node.name(), SHARDS, site.settings(detour).get(SHARDS));
      }
    }
  }

  private String detour(String node, String uri) {
    int port = URI.create(uri).getPort();
    CuttableProxy proxy = new CuttableProxy(() -> port);
    routes.add(new Route(node, "", proxy));
    return uri.replace(":" + port, ":" + proxy.port());
  }

  MachineProxies of(String node) {
    return new MachineProxies(
        routes.stream().filter(way -> way.to().equals(node)).map(Route::proxy).toList(),
        routes.stream().filter(way -> way.from().equals(node)).map(Route::proxy).toList());
  }

  @Override
  public void close() {
    routes.forEach(way -> way.proxy().close());
  }
}
