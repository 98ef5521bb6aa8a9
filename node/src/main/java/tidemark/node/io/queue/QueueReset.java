package tidemark.node.io.queue;

import java.util.List;
import tidemark.node.base.task.Task;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;

/** Empties the queues of an earlier set-up. The next attempt's sweep deletes their ledgers. */
public final class QueueReset {
  private QueueReset() {}

  /**
   * The queues are assigned a new fencing token, so that no earlier attempt can claim them. Only
   * valid with a single capture, whose attempts use the leader's epochs as tokens.
   */
  public static void run(ZooKeeperSession zooKeeper, Leadership capture) throws Exception {
    List<String> queues = zooKeeper.children(ClaimedLedgerChain.FOLDER);
    if (!queues.isEmpty()) {
      LedgerChain empty = new LedgerChain(capture.nextEpoch(), List.of(), List.of());
      List<Task> writes =
          queues.stream()
              .<Task>map(
                  queue -> () -> capture.write(ClaimedLedgerChain.FOLDER + "/" + queue, empty))
              .toList();
      ZooKeeperSession.together(writes);
    }
  }
}
