package tidemark.core.simulation;

import tidemark.core.log.Lsn;

/** P4: nothing is applied or published beyond what every queue has on its disk. */
final class Waits implements Promise {
  @Override
  public void check(Cluster cluster, CopyServer copy) {
    Lsn complete = new Lsn(cluster.completeThrough());
    Lsn furthest = copy.newestApplied().max(copy.durable().lsn());
    Violation.unless(
        complete.covers(furthest),
        Waits.class,
        () -> "%s is at %s, but a queue lacks a part after %s".formatted(copy, furthest, complete));
  }
}
