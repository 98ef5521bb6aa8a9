package tidemark.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Shape;
import tidemark.lab.rig.Wire;
import tidemark.node.config.Member;

/**
 * Wires between nodes. A node that is cut off by them loses its links and coordination, but keeps
 * the queues and the databases. That is worse than losing all, since it can still do harm.
 */
final class Wiring implements AutoCloseable {
  private record Way(String from, String to, Wire wire) {}

  private final List<Way> ways = new ArrayList<>();

  /** Puts a wire in front of a node's queue. */
  void queue(LocalCluster.Builder cluster, String node, Function<String, Member> members) {
    Wire wire = new Wire(() -> members.apply(node).queuePort());
    ways.add(new Way("", node, wire));
    cluster.set("nodes." + node + ".queue-address", "127.0.0.1:" + wire.port());
  }

  /** Gives each node a cluster file in which the way to or from a node of the role is a wire. */
  void role(
      LocalCluster.Builder cluster, Shape shape, String role, Function<String, Member> members) {
    for (Shape.Node from : shape.nodes()) {
      for (Shape.Node to : shape.nodes()) {
        if (!from.equals(to) && (from.roles().contains(role) || to.roles().contains(role))) {
          Wire wire = new Wire(() -> members.apply(to.name()).port(), Member.PORTS);
          ways.add(new Way(from.name(), to.name(), wire));
          cluster.setFor(from.name(), "nodes." + to.name() + ".port", "" + wire.port());
        }
      }
    }
  }

  Cables of(String node) {
    return new Cables(
        ways.stream().filter(way -> way.to().equals(node)).map(Way::wire).toList(),
        ways.stream().filter(way -> way.from().equals(node)).map(Way::wire).toList());
  }

  @Override
  public void close() {
    ways.forEach(way -> way.wire().close());
  }
}
