package tidemark.core.capture;

import tidemark.core.log.Lsn;

/**
 * Decides how far to confirm the slot's flush LSN, which lets the source recycle WAL (rule 3 in
 * ARCHITECTURE.md). If the queues' replication factor is above one, that is the gate; otherwise
 * only as far as the replica has published.
 *
 * <p>The answer is always a watermark. The consistent LSN itself may fall inside a commit record,
 * and a source that resumed from there would skip that transaction.
 */
public final class WalReleasePolicy {
  private final boolean queuesAreRedundant;
  private Lsn released = Lsn.ZERO;

  /** An earlier gate, which is confirmed to the source once the consistent LSN has passed it. */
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
