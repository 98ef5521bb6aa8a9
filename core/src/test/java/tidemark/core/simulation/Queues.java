package tidemark.core.simulation;

import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.replan.Replan;

/**
 * Each channel's queue and then the manifests'. They are replaced if all are lost or restored.
 *
 * @param id as {@code Setup.queues}
 * @param madeAt as {@code Setup.madeAt}
 * @param predecessor as {@code Setup.predecessor}
 */
record Queues(long id, Lsn madeAt, List<Queue> all, Optional<Predecessor> predecessor) {
  /** The queues that a replan has ended. */
  record Predecessor(long id, Replan.Ready end) {}

  Queues image() {
    return new Queues(id, madeAt, all.stream().map(Queue::image).toList(), predecessor);
  }

  Queue of(int queue) {
    return all.get(queue);
  }

  Queue manifests() {
    return all.get(all.size() - 1);
  }
}
