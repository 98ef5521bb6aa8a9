package tidemark.core.versions.cutoff;

import tidemark.core.log.Lsn;

/**
 * A cut-off or a pin, as one copy has it.
 *
 * @param name a pin's is the text of its LSN
 * @param ended the commit that dropped it, or gave its name to another; otherwise {@link Lsn#MAX}
 * @param isExpired by both the copy's clock and the source's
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

  /** What a cut-off is listed as when another commit has its name. */
  public static String displacedName(String name, Lsn lsn) {
    return name + "@" + lsn;
  }

  /** Whether another commit has the name that it was created with. */
  public boolean isDisplaced() {
    return name.endsWith(displacedName("", lsn));
  }
}
