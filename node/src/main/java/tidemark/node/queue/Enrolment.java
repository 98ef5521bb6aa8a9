package tidemark.node.queue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.node.cluster.Coordinator;
import tidemark.node.config.Config;
import tidemark.node.config.Member;

/** What coordination says of the queue nodes, for one who has no client of the queues. */
public final class Enrolment {
  private Enrolment() {}

  /** Why each queue node that takes no frames does not, by its name. */
  public static Map<String, String> troubles(Config config, Coordinator coordinator)
      throws Exception {
    List<String> writable = coordinator.childrenOfPath("/ledgers/available");
    Map<String, String> troubles = new HashMap<>();
    for (Member node : config.membersWith(Member.Role.QUEUE)) {
      String id = QueueClient.bookieId(config, node);
      if (!writable.contains(id)) {
        boolean full = coordinator.hasPath("/ledgers/available/readonly/" + id);
        troubles.put(node.name(), full ? "its disk is full" : "its queue is not open");
      }
    }
    return troubles;
  }
}
