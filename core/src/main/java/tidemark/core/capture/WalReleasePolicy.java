package tidemark.core.capture;

import tidemark.core.log.Lsn;

/**
 * How far the source may be told to let go of its log (rule 3): to the gate if the queues have
 * several copies, otherwise only as far as the replica has published.
 *
 * <p>The answer is always a mark. The consistent LSN itself may fall inside a commit record, and a
 * source that resumed from there would skip that transaction.
 */
public final class WalReleasePolicy {
  private final boolean queuesAreRedundant;
  private Lsn released = Lsn.ZERO;

  /** An earlier gate, which is released once the consistent LSN has passed it. */
  private Lsn candidate = Lsn.ZERO;

  public WalReleasePolicy(boolean queuesAreRedundant) {
    this.queuesAreRedundant = queuesAreRedundant;
  }

  public Lsn advance(Lsn gate, Lsn consistent) {
    if (queuesAreRedundant || consistent.covers(gate)) {
      released = released.max(gate);
    } else if (consistent.covers(candidate)) {
      released = released.max(candidate);
      candidate = gate;
    }
    return released;
  }
}
