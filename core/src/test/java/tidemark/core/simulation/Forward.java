package tidemark.core.simulation;

import tidemark.core.log.TimedLsn;

/** P3: the consistent LSN never moves backward. */
final class Forward implements Promise {
  private TimedLsn before = TimedLsn.ZERO;

  @Override
  public void check(Cluster cluster) {
    TimedLsn now = cluster.replica().consistent();
    Violation.unless(
        now.covers(before) && now.micros() >= before.micros(),
        Forward.class,
        () -> "the consistent LSN went from %s to %s".formatted(before, now));
    before = now;
  }
}
