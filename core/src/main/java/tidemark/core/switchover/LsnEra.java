package tidemark.core.switchover;

import tidemark.core.log.Lsn;

/**
 * Counts the switchovers to a server whose WAL position was below the old source's. Readers get it
 * in the top byte of {@code tidemark.consistent_lsn()}, which therefore never goes back. Every
 * other LSN is a plain position in the present source's WAL. {@code wait.sql} knows the same.
 */
public final class LsnEra {
  private static final int POSITION_BITS = 56;

  private LsnEra() {}

  /** What is added to a position in this era. */
  public static Lsn offset(int era) {
    return new Lsn((long) era << POSITION_BITS);
  }

  /** The position in the source's WAL of an LSN that a reader has seen. */
  public static Lsn position(Lsn seen) {
    return new Lsn(seen.bits() & ((1L << POSITION_BITS) - 1));
  }
}
