package tidemark.core.gate;

import tidemark.core.log.Moment;
import tidemark.core.log.Tail;

/**
 * What a worker may apply.
 *
 * @param limit in-step mode's bound on both a commit's LSN and its time; see {@link Skew}
 * @param tail the worker's own channel, whose mark is at or above the gate
 */
public record Clearance(Moment gate, Moment limit, Tail tail) {
  public static final Clearance NONE = new Clearance(Moment.ZERO, Moment.ZERO, Tail.UNKNOWN);

  public boolean allows(Moment commit) {
    return gate.covers(commit) && limit.covers(commit) && limit.micros() >= commit.micros();
  }
}
