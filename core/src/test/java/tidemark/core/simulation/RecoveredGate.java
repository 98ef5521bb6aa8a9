package tidemark.core.simulation;

import tidemark.core.log.TimedLsn;

/** The gate recovered from the queues is never below an earlier gate. Rules 3 and 7 rely on it. */
final class RecoveredGate implements Promise {
  private TimedLsn highest = TimedLsn.ZERO;

  void announced(TimedLsn gate) {
    highest = highest.max(gate);
  }

  void recovered(TimedLsn gate) {
    Violation.unless(
        gate.covers(highest),
        RecoveredGate.class,
        () -> "the queues give the gate %s, but it has been at %s".formatted(gate, highest));
  }

  /** No attempt could recover a gate whose parts are not on disk. */
  @Override
  public void check(Cluster cluster) {
    Violation.unless(
        highest.lsn().bits() <= cluster.completeThrough(),
        RecoveredGate.class,
        () -> "the gate %s was announced before its parts were on disk".formatted(highest));
  }
}
