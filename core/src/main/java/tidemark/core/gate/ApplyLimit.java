package tidemark.core.gate;

import tidemark.core.log.DurableWatermark;
import tidemark.core.log.TimedLsn;

/**
 * What a worker may apply.
 *
 * @param limit in-step mode's bound on both a commit's LSN and its time; see {@link MaxSkew}
 * @param tail the durable end of the worker's own channel, whose watermark is at or above the gate
 */
public record ApplyLimit(TimedLsn gate, TimedLsn limit, DurableWatermark tail) {
  public static final ApplyLimit NONE =
      new ApplyLimit(TimedLsn.ZERO, TimedLsn.ZERO, DurableWatermark.UNKNOWN);

  public boolean allows(TimedLsn commit) {
    return gate.covers(commit) && limit.covers(commit) && limit.micros() >= commit.micros();
  }
}
