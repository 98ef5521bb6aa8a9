package tidemark.core.capture;

import java.time.Duration;
import tidemark.core.log.Lsn;

/**
 * How far the commits in the source's WAL have finished: they are visible, and have sent their
 * invalidations. That is sure once all transactions have ended that had begun by then. A long one
 * need not be committing at all, and nothing tells, so it is waited for only as long as a commit
 * should take.
 */
public final class SettledWal {
  private static final long GRACE_NANOS = Duration.ofMillis(250).toNanos();

  private Lsn settled = Lsn.ZERO;
  private Lsn awaited = Lsn.ZERO;
  private long awaitedXid;
  private long sinceNanos;

  /**
   * Takes the transactions that were running after the WAL had reached {@code flushed}, and returns
   * the LSN up to which all have finished.
   *
   * @param nextXid no transaction had this id yet
   */
  public Lsn observe(Lsn flushed, long oldestRunning, long nextXid, long nowNanos) {
    if (oldestRunning >= nextXid) {
      settled = flushed;
    } else if (oldestRunning >= awaitedXid || nowNanos - sinceNanos >= GRACE_NANOS) {
      settled = settled.max(awaited);
    }
    if (settled.covers(awaited)) {
      awaited = flushed;
      awaitedXid = nextXid;
      sinceNanos = nowNanos;
    }
    return settled;
  }
}
