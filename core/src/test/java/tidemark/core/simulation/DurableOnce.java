package tidemark.core.simulation;

import java.util.List;
import tidemark.core.log.Lsn;

/**
 * P1: what was published stays applied, nothing is applied twice, and whatever is not yet published
 * can still be had. The simulated tables and queues report through {@link #require}.
 */
final class DurableOnce implements Promise {
  private Lsn replicated = Lsn.ZERO;

  static void require(boolean holds, Object subject, String otherwise) {
    Violation.unless(holds, DurableOnce.class, () -> subject + " " + otherwise);
  }

  @Override
  public void check(Cluster cluster, CopyServer copy) {
    Lsn consistent = copy.durable().lsn();
    replicated = replicated.max(consistent);
    for (int channel : copy.hasPresentPlan() ? copy.channels : List.<Integer>of()) {
      Lsn applied = copy.progress(channel).applied().lsn();
      require(
          cluster.history().completeThrough(channel, applied) >= consistent.bits(),
          consistent,
          "was published, but a channel lacks a part of it");
    }
  }

  @Override
  public void check(Cluster cluster) {
    replicated =
        replicated.max(cluster.history().start().lsn()).max(cluster.source().belowSnapshot());
    Lsn released = cluster.source().released();
    long safe =
        cluster.scenario().redundantQueues() ? cluster.completeThrough() : replicated.bits();
    require(released.bits() <= safe, released, "was released before it was safe");
    require(
        !cluster.history().isInsideCommitRecord(released),
        released,
        "was released, and lies inside a commit record");
  }
}
