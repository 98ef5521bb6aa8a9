package tidemark.node.io.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.curator.framework.recipes.nodes.PersistentNode;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/**
 * Which nodes are running; no promise depends on it. It relies on the ZooKeeper sessions that they
 * have anyway, so it costs no extra messages.
 */
public final class LiveNodes {
  private static final String PREFIX = "node-";
  private static final long POLL_MILLIS = 100;

  private LiveNodes() {}

  /** The node counts as running until its session ends. */
  public static void announce(Scope scope, ZooKeeperSession zooKeeper, NodeConfig self) {
    enter(scope, zooKeeper, Znodes.LIVE_NODES, self, () -> true);
  }

  /** The same for having caught up, for as long as it has. */
  public static void announceCaughtUp(
      Scope scope, ZooKeeperSession zooKeeper, NodeConfig self, BooleanSupplier caughtUp) {
    enter(scope, zooKeeper, Znodes.CAUGHT_UP_NODES, self, caughtUp);
  }

  public static Set<String> read(ZooKeeperSession zooKeeper) throws Exception {
    return list(zooKeeper, Znodes.LIVE_NODES);
  }

  public static Set<String> readCaughtUp(ZooKeeperSession zooKeeper) throws Exception {
    return list(zooKeeper, Znodes.CAUGHT_UP_NODES);
  }

  /** A node's name as that of a znode. */
  static String znodeOf(String node) {
    return PREFIX + URLEncoder.encode(node, UTF_8);
  }

  /** The nodes that have a znode below this one. */
  static Set<String> list(ZooKeeperSession zooKeeper, String parent) throws Exception {
    return zooKeeper.childrenOfPath(ZooKeeperSession.ROOT + parent).stream()
        .map(child -> URLDecoder.decode(child.substring(PREFIX.length()), UTF_8))
        .collect(Collectors.toSet());
  }

  private static void enter(
      Scope scope,
      ZooKeeperSession zooKeeper,
      String parent,
      NodeConfig self,
      BooleanSupplier due) {
    String path = ZKPaths.makePath(ZooKeeperSession.ROOT + parent, znodeOf(self.name()));
    scope.spawnWithRetry(
        new Retry("announcing this node"),
        unused -> {
          while (true) {
            while (!due.getAsBoolean()) {
              Thread.sleep(POLL_MILLIS);
            }
            zooKeeper.awaitConnection();
            // Closing it with the scope would wait for ZooKeeper, which may be stopping too.
            PersistentNode entry =
                new PersistentNode(
                    zooKeeper.client(), CreateMode.EPHEMERAL, false, path, new byte[0]);
            entry.start();
            while (due.getAsBoolean()) {
              Thread.sleep(POLL_MILLIS);
            }
            entry.close();
          }
        });
  }
}
