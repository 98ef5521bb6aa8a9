package tidemark.node.role;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import tidemark.core.Problem;
import tidemark.core.log.VersionException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.cluster.OtherReplicatorException;

/**
 * Keeps a node from starting while another replicator's node has the address of one of its peers.
 *
 * <p>Tidemark's own links refuse such a node at any time. But without TLS, ZooKeeper and BookKeeper
 * take whichever server answers, so two cluster files with the same ports would mix their state.
 */
public final class PeerAddressCheck {
  /** A peer that is down or frozen delays the start by this much. */
  private static final long TIMEOUT_MILLIS = 1000;

  private PeerAddressCheck() {}

  public static void refuseOtherReplicators(Config config, List<NodeConfig> peers)
      throws InterruptedException {
    if (config.tls().isPresent()) {
      return;
    }
    Queue<Problem> problems = new ConcurrentLinkedQueue<>();
    List<Callable<Object>> calls =
        peers.stream()
            .filter(peer -> !peer.roles().equals(Set.of(NodeConfig.Role.APPLY)))
            .map(peer -> Executors.callable(() -> call(config, peer, problems)))
            .toList();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      threads.invokeAll(calls, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } finally {
      threads.shutdownNow();
    }
    if (!problems.isEmpty()) {
      throw new ConfigException(List.copyOf(problems));
    }
  }

  private static void call(Config config, NodeConfig peer, Queue<Problem> problems) {
    try (Scope scope = new Scope()) {
      NodeLink link = NodeLink.connect(scope, config, peer);
      link.send(new Message.Wait()); // No role takes this, so one of our own just closes the link.
      link.receive(Message.class);
    } catch (OtherReplicatorException e) {
      problems.add(
          new Problem(
              "another Tidemark has the address of node " + peer.name(),
              e.getMessage() + ".",
              "Stop that one, or give the two clusters different ports. If it is this cluster's node, restart it with this cluster file."));
    } catch (IOException | VersionException ownOrAway) {
      // The node's links will report a peer that stays down, or runs another release.
    }
  }
}
