package tidemark.node.role.demotion;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;

/**
 * Moves a node's roles to the others while its ZooKeeper server and bookie still run, since a
 * takeover needs both. It moves one role at a time, so that their pauses do not add up.
 */
public record Handover(Config config, String node) {
  private static final List<NodeConfig.Role> ORDER =
      List.of(NodeConfig.Role.CAPTURE, NodeConfig.Role.GATE, NodeConfig.Role.APPLY);
  private static final long POLL_MILLIS = 100;
  private static final long SETTLED_LAG_MILLIS = 300;

  /** A site may be behind for other reasons. */
  private static final Duration SETTLING = Duration.ofSeconds(3);

  /** Makes the node give a role up. */
  @FunctionalInterface
  public interface Resignation {
    void leave(NodeConfig.Role role) throws Exception;
  }

  /** Returns the first role that no other node has taken within the timeout, if there is one. */
  public Optional<NodeConfig.Role> run(Resignation resignation, Duration timeout) throws Exception {
    for (NodeConfig.Role role : ORDER) {
      boolean hadIt =
          config.member(node).roles().contains(role)
              && StatusClient.ask(config).filter(status -> isWithOthers(status, role)).isEmpty();
      resignation.leave(role);
      if (hadIt) {
        Optional<Status> taken = await(timeout, status -> isWithOthers(status, role));
        if (taken.isEmpty()) {
          return Optional.of(role);
        }
        // A new capture reports before it follows the source.
        String gate = role == NodeConfig.Role.CAPTURE ? taken.get().gateLsn() : null;
        Thread.sleep(SETTLED_LAG_MILLIS + POLL_MILLIS); // Any pause shows as lag by then.
        await(SETTLING, status -> !Objects.equals(status.gateLsn(), gate) && hasSettled(status));
      }
    }
    return Optional.empty();
  }

  private boolean isWithOthers(Status status, NodeConfig.Role role) {
    List<String> working =
        status.nodes().stream()
            .filter(
                each ->
                    role == NodeConfig.Role.APPLY
                        ? each.channels() > 0
                        : each.leads().contains(role.toString()))
            .map(Status.Node::name)
            .toList();
    return !working.isEmpty() && !working.contains(node);
  }

  private static boolean hasSettled(Status status) {
    return status.consistentLsn() != null
        && status.copies().stream()
            .noneMatch(
                copy -> copy.state().equals("following") && copy.lagMs() > SETTLED_LAG_MILLIS);
  }

  private Optional<Status> await(Duration timeout, Predicate<Status> wanted)
      throws InterruptedException {
    for (long began = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      Optional<Status> status = StatusClient.ask(config).filter(wanted);
      if (status.isPresent() || System.nanoTime() - began > timeout.toNanos()) {
        return status;
      }
    }
  }
}
