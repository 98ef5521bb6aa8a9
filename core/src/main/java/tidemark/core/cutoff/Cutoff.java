package tidemark.core.cutoff;

import tidemark.core.log.Lsn;

/**
 * A cut-off or a pin, as one copy has it.
 *
 * @param name a pin's is the text of its LSN
 * @param ended the commit that dropped it, or gave its name to another; otherwise {@link Lsn#MAX}
 * @param isExpired by the copy's clock
 * @param isLost whether the copy has given it up. It is still listed, so that readers learn why.
 * @param bytes the size of the old row versions that it needs, and no later one does
 */
public record Cutoff(
    String name, Lsn lsn, Lsn ended, boolean isPin, boolean isExpired, boolean isLost, long bytes) {
  /** Why a copy has given a cut-off up. */
  public enum Loss {
    EXPIRED,
    OVER_CAP
  }
}
