package tidemark.core.simulation;

import tidemark.core.log.Lsn;

/** Once the faults stop, everything is published and released, and nothing is left behind. */
final class CatchesUp implements Promise {
  /** One event for each round trip, the slowest that any setting allows, needs far less. */
  private static final int PATIENCE_MILLIS = 200_000;

  static boolean isDone(Cluster cluster) {
    Lsn end = new Lsn(cluster.history().end());
    if (cluster.world().now() < cluster.scenario().faultMillis()
        || !cluster.replica().consistent().lsn().covers(end)
        || !cluster.source().released().covers(end)
        || !cluster.replica().stage().isEmpty()) {
      return false;
    }
    return cluster.queues().all().stream().allMatch(queue -> queue.untrimmed().isEmpty());
  }

  @Override
  public void check(Cluster cluster) {
    Violation.unless(
        cluster.world().now() < cluster.scenario().faultMillis() + PATIENCE_MILLIS,
        CatchesUp.class,
        () ->
            "stuck with %s published and %s released, of %s"
                .formatted(
                    cluster.replica().consistent(),
                    cluster.source().released(),
                    new Lsn(cluster.history().end())));
  }
}
