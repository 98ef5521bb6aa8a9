package tidemark.node.command.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.core.ProblemException;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.command.topology.NodeChange;

@Command(
    name = "nodes",
    description = "Add, remove or replace a node of a running cluster, or hand over its roles.",
    footer = {
      "%nExamples:",
      "  tidemark nodes replace n1 n4 --config cluster.toml",
      "  tidemark nodes handover n2 --config cluster.toml",
      "%nPut a new node into the file first. Start it before the command, or while that waits."
    })
final class NodesCommand {
  private record Members(List<String> nodes) {}

  private record HandedOver(String node, boolean handedOver) {}

  /** What the three changes share. */
  static final class Change {
    @Mixin private ReplicatorOptions replicator;

    @Option(
        names = "--timeout",
        paramLabel = "TIME",
        defaultValue = "1h",
        description = "How long to wait for the nodes to catch up (default: ${DEFAULT-VALUE}).")
    private Duration timeout;

    private int make(Optional<String> removed, Optional<String> added) throws Exception {
      Config found = replicator.config();
      Optional<NodeConfig> node = added.map(replicator.asWritten().orElse(found)::member);
      try (Scope scope = new Scope()) {
        List<String> names =
            new NodeChange(scope, found, NodesCommand::step)
                .make(removed, node, timeout).stream().map(NodeConfig::name).toList();
        System.out.println(
            replicator.json
                ? Json.write(new Members(names))
                : "Done. The nodes are %s.".formatted(String.join(", ", names))
                    + removed
                        .map(" The data directory of %s may be deleted."::formatted)
                        .orElse(""));
        return 0;
      } catch (KeeperException e) {
        throw lost(e);
      }
    }
  }

  @Command(name = "add", description = "Add a node, and wait until it has caught up.")
  int add(
      @Parameters(paramLabel = "NAME", description = "As in the file.") String name,
      @Mixin Change change)
      throws Exception {
    return change.make(Optional.empty(), Optional.of(name));
  }

  @Command(
      name = "remove",
      description = "Remove a node, dead or alive, and wait until the others have all that it had.")
  int remove(
      @Parameters(paramLabel = "NAME", description = "If it runs, it stops.") String name,
      @Mixin Change change)
      throws Exception {
    return change.make(Optional.of(name), Optional.empty());
  }

  @Command(name = "replace", description = "Remove a node and add another, in one step.")
  int replace(
      @Parameters(paramLabel = "OLD", description = "Dead or alive.") String old,
      @Parameters(paramLabel = "NEW", description = "As in the file.") String name,
      @Mixin Change change)
      throws Exception {
    return change.make(Optional.of(old), Optional.of(name));
  }

  @Command(
      name = "handover",
      description = "Move a node's work to the others, until it restarts. A stop does this too.")
  int handOver(
      @Parameters(paramLabel = "NAME", description = "A node that is safe to stop.") String name,
      @Option(names = "--cancel", description = "Let the node work again.") boolean cancel,
      @Mixin ReplicatorOptions replicator)
      throws Exception {
    try (Scope scope = new Scope()) {
      NodeChange change = new NodeChange(scope, replicator.config(), NodesCommand::step);
      if (cancel) {
        change.cancelHandover(name);
      } else {
        change.handOver(name);
      }
    } catch (KeeperException e) {
      throw lost(e);
    }
    System.out.println(
        replicator.json
            ? Json.write(new HandedOver(name, !cancel))
            : (cancel ? "Node %s may work again." : "Node %s may be stopped.").formatted(name));
    return 0;
  }

  private static ProblemException lost(KeeperException cause) {
    return new ProblemException(
        "ZooKeeper has stopped answering",
        cause.getMessage(),
        "See \"tidemark status\", and repeat the command.");
  }

  private static void step(String what) {
    System.err.println(what + " ...");
  }
}
