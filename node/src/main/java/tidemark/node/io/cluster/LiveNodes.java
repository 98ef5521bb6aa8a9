package tidemark.node.io.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.curator.framework.recipes.nodes.PersistentNode;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.CreateMode;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/**
 * Which nodes are running; used only for the status. It relies on the ZooKeeper sessions that they
 * have anyway, so it costs no extra messages.
 */
public final class LiveNodes {
  private static final String PATH = ZooKeeperSession.ROOT + Znodes.LIVE_NODES;

  private LiveNodes() {}

  /** The node counts as running until its session ends. */
  public static void announce(Scope scope, ZooKeeperSession zooKeeper, NodeConfig self) {
    String path = ZKPaths.makePath(PATH, "node-" + URLEncoder.encode(self.name(), UTF_8));
    scope.spawnWithRetry(
        new Retry("announcing this node"),
        unused -> {
          zooKeeper.awaitConnection();
          // Closing it would wait for ZooKeeper, which may be stopping too.
          new PersistentNode(zooKeeper.client(), CreateMode.EPHEMERAL, false, path, new byte[0])
              .start();
        });
  }

  public static Set<String> read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.childrenOfPath(PATH).stream()
        .map(child -> URLDecoder.decode(child.substring("node-".length()), UTF_8))
        .collect(Collectors.toSet());
  }
}
