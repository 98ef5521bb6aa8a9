package tidemark.core.simulation;

import tidemark.core.log.Moment;

/** P3: the consistent LSN never moves backward. */
final class Forward implements Promise {
  private Moment before = Moment.ZERO;

  @Override
  public void check(Cluster cluster) {
    Moment now = cluster.replica().consistent();
    Violation.unless(
        now.covers(before) && now.micros() >= before.micros(),
        Forward.class,
        () -> "the consistent LSN went from %s to %s".formatted(before, now));
    before = now;
  }
}
