package tidemark.core.simulation;

import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * Once the faults stop, every copy catches up, every table opens, every site answers, the WAL is
 * released, and nothing is left behind in the queues or the staging tables.
 */
final class CatchesUp implements Promise {
  /** One event for each round trip, the slowest that any setting allows, needs far less. */
  private static final int TIMEOUT_MILLIS = 200_000;

  private boolean done;

  boolean isDone() {
    return done;
  }

  @Override
  public void check(Cluster cluster) {
    long calmMillis = cluster.world().now() - cluster.scenario().faultMillis();
    if (calmMillis >= 0 && cluster.workload().isFinished()) {
      Optional<String> lacking = lacking(cluster, new Lsn(cluster.history().end()));
      done = lacking.isEmpty();
      Violation.unless(
          done || calmMillis < TIMEOUT_MILLIS,
          CatchesUp.class,
          () ->
              "%s, and the WAL ends at %s"
                  .formatted(lacking.get(), new Lsn(cluster.history().end())));
    }
  }

  private static Optional<String> lacking(Cluster cluster, Lsn end) {
    for (CopyServer copy : cluster.copies()) {
      if (!copy.consistent().lsn().covers(end)) {
        return Optional.of(copy + " is at " + copy.consistent());
      } else if (!copy.stage().isEmpty()) {
        return Optional.of(copy + " still has staged data");
      } else if (!copy.stage().catalogAt(end).catalog().closed().isEmpty()) {
        return Optional.of(copy + " still has a closed table");
      }
    }
    for (Site site : cluster.sites()) {
      if (!site.isOpen() || !site.answers().get(0).lsn().covers(end)) {
        return Optional.of(site + " answers " + site.answers());
      }
    }
    if (!cluster.source().released().covers(end)) {
      return Optional.of("the WAL is released up to " + cluster.source().released());
    }
    // Heartbeats keep coming.
    return cluster.queues().all().stream()
        .filter(
            queue -> !queue.untrimmed().isEmpty() && !queue.begin().watermark().lsn().covers(end))
        .findFirst()
        .map(queue -> queue.host + " is not trimmed");
  }
}
