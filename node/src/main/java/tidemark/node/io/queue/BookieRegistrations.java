package tidemark.node.io.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.io.cluster.ZooKeeperSession;

/** What coordination says of the queue nodes, for one who has no client of the queues. */
public final class BookieRegistrations {
  private BookieRegistrations() {}

  /** Why each queue node that takes no frames does not, by its name. */
  public static Map<String, String> troubles(Config config, ZooKeeperSession zooKeeper)
      throws Exception {
    List<String> writable = zooKeeper.childrenOfPath("/ledgers/available");
    Map<String, String> troubles = new HashMap<>();
    for (NodeConfig node : config.membersWith(NodeConfig.Role.QUEUE)) {
      String id = QueueClient.bookieId(config, node);
      if (!writable.contains(id)) {
        boolean full = zooKeeper.hasPath("/ledgers/available/readonly/" + id);
        troubles.put(node.name(), full ? "its disk is full" : "its queue is not open");
      }
    }
    return troubles;
  }
}
