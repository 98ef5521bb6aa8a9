package tidemark.core.simulation;

import tidemark.core.gate.MaxSkew;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * P4: nothing is applied or published beyond what every queue has on its disk, and no applied
 * position is further than the skew from the slowest.
 */
final class Waits implements Promise {
  @Override
  public void check(Cluster cluster) {
    Replica replica = cluster.replica();
    Lsn complete = new Lsn(cluster.completeThrough());
    Lsn furthest = replica.newestApplied().max(replica.consistent().lsn());
    Violation.unless(
        complete.covers(furthest),
        Waits.class,
        () ->
            "the replica is at %s, but a queue lacks a part after %s"
                .formatted(furthest, complete));
    for (int ahead = 0; ahead < cluster.scenario().channels(); ahead++) {
      for (int behind = 0; behind < cluster.scenario().channels(); behind++) {
        checkSkew(cluster.scenario().skew(), position(replica, ahead), position(replica, behind));
      }
    }
  }

  private static void checkSkew(MaxSkew skew, TimedLsn ahead, TimedLsn behind) {
    long bytes = ahead.lsn().bits() - behind.lsn().bits();
    long micros = ahead.micros() - behind.micros();
    Violation.unless(
        bytes <= skew.bytes() && micros <= skew.micros(),
        Waits.class,
        () -> "channels are %d bytes and %d us apart, with %s".formatted(bytes, micros, skew));
  }

  /** The applied position as operators see it. */
  private static TimedLsn position(Replica replica, int channel) {
    TimedLsn applied = replica.progress(channel).applied();
    TimedLsn consistent = replica.consistent();
    return new TimedLsn(
        applied.lsn().max(consistent.lsn()), Math.max(applied.micros(), consistent.micros()));
  }
}
