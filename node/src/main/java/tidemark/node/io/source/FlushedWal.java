package tidemark.node.io.source;

import tidemark.core.log.Lsn;

/**
 * Works out from successive flush positions how far the source can send its WAL. A commit flushes
 * up to a record's end. The WAL writer flushes whole pages, and can leave half a record on the last
 * one for many seconds.
 */
final class FlushedWal {
  private static final long PAGE_BYTES = 8 << 10;
  private static final long TORN_RECORD_BYTES = 1 << 20;

  private Lsn flushed = Lsn.ZERO;
  private Lsn sendable = Lsn.ZERO;
  private boolean standing;
  private boolean isGuess;

  void observe(Lsn now) {
    standing = now.equals(flushed);
    isGuess = endsPage(now) && (flushed.equals(Lsn.ZERO) || (standing && isGuess));
    if (!endsPage(now)) {
      sendable = now;
    } else if (!standing) {
      // A further flush completes the record that was torn before.
      sendable = flushed.max(new Lsn(Math.max(0, now.bits() - TORN_RECORD_BYTES)));
    }
    flushed = now;
  }

  Lsn sendable() {
    return sendable;
  }

  /**
   * Whether {@link #sendable} rests on no earlier position. A megabyte of commits may then lie
   * above it, however old they are.
   */
  boolean isGuess() {
    return isGuess;
  }

  /** Whether it may stay unknown for long if the last pages hold a commit. */
  boolean mayStayTorn() {
    return standing && endsPage(flushed);
  }

  private static boolean endsPage(Lsn lsn) {
    return lsn.bits() % PAGE_BYTES == 0;
  }
}
