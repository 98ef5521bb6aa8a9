package tidemark.node.io.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.io.cluster.ZooKeeperSession;

/** Reads the bookies' registrations in ZooKeeper, for callers that have no BookKeeper client. */
public final class BookieRegistrations {
  private BookieRegistrations() {}

  /** For each bookie that accepts no frames, by name, the reason. */
  public static Map<String, String> problems(Config config, ZooKeeperSession zooKeeper)
      throws Exception {
    List<String> writable = zooKeeper.childrenOfPath("/ledgers/available");
    Map<String, String> problems = new HashMap<>();
    for (NodeConfig node : config.membersWith(NodeConfig.Role.QUEUE)) {
      String id = QueueClient.bookieId(config, node);
      if (!writable.contains(id)) {
        boolean full = zooKeeper.hasPath("/ledgers/available/readonly/" + id);
        problems.put(
            node.name(), full ? "the node's disk is full" : "the node's bookie is not registered");
      }
    }
    return problems;
  }
}
