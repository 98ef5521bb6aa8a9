package tidemark.node.queue;

import java.util.List;
import tidemark.node.cluster.Coordinator;
import tidemark.node.cluster.Leadership;

/** Empties the queues of an earlier set-up. The next attempt's sweep deletes their ledgers. */
public final class QueueReset {
  private QueueReset() {}

  /**
   * The queues are left to an attempt of their own, so that no earlier one can claim them. Only
   * valid with one capture, whose attempts are numbered by its epochs.
   */
  public static void run(Coordinator coordinator, Leadership capture) throws Exception {
    List<String> queues = coordinator.children(OwnedChain.FOLDER);
    if (!queues.isEmpty()) {
      Chain empty = new Chain(capture.nextEpoch(), List.of(), List.of());
      for (String queue : queues) {
        capture.write(OwnedChain.FOLDER + "/" + queue, empty);
      }
    }
  }
}
