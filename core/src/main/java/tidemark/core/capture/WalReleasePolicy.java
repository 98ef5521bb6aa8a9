package tidemark.core.capture;

import tidemark.core.log.Lsn;

/**
 * Decides how far to confirm the slot's flush LSN, which lets the source recycle WAL (rule 3 in
 * ARCHITECTURE.md). That is as far as every copy has applied, so that lost queues can be made
 * again. Behind a copy that lags, replicated queues take over, up to the gate.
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

  /** {@code spareBytes} is the most WAL to keep that replicated queues already have. */
  public Lsn advance(Lsn gate, Lsn consistent, long spareBytes) {
    long keptBytes = queuesAreRedundant ? spareBytes : Long.MAX_VALUE;
    long sinceCandidate = gate.bits() - candidate.bits();
    // Otherwise each new capture would keep as much again.
    boolean startsBeyond =
        released.equals(Lsn.ZERO)
            && !consistent.equals(Lsn.ZERO)
            && gate.bits() - consistent.bits() > keptBytes;
    if (consistent.covers(gate)
        || startsBeyond
        || (!candidate.equals(Lsn.ZERO) && sinceCandidate > keptBytes)
        || keptBytes == 0) {
      released = released.max(gate);
      candidate = gate;
    } else if (consistent.covers(candidate) || sinceCandidate > keptBytes / 2) {
      released = released.max(candidate);
      candidate = gate;
    }
    return released;
  }
}
