package tidemark.core.simulation;

import tidemark.core.gate.MaxSkew;
import tidemark.core.log.TimedLsn;

/**
 * P4, in in-step mode: on every copy, read or not, no channel's applied position is further than
 * the skew from the slowest.
 */
final class InStep implements Promise {
  @Override
  public void check(Cluster cluster, CopyServer copy) {
    if (!copy.hasPresentPlan()) {
      return;
    }
    MaxSkew skew = cluster.scenario().skew();
    TimedLsn ahead = TimedLsn.ZERO;
    TimedLsn behind = TimedLsn.MAX;
    for (int channel : copy.channels) {
      // As the view tidemark.progress shows it.
      TimedLsn position = CopyServer.greatest(copy.progress(channel).applied(), copy.durable());
      ahead = CopyServer.greatest(ahead, position);
      behind = behind.floor(position);
    }
    long bytes = ahead.lsn().bits() - behind.lsn().bits();
    long micros = ahead.micros() - behind.micros();
    Violation.unless(
        bytes <= skew.bytes() && micros <= skew.micros(),
        InStep.class,
        () ->
            "the channels of %s are %d bytes and %d us apart, with %s"
                .formatted(copy, bytes, micros, skew));
  }
}
