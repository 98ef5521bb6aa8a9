package tidemark.node.role.capture;

import java.util.Optional;

/**
 * Guesses whether capture is in the middle of a large transaction. If it is, a successor should
 * read on with one walsender, since parallel decoders would only find out after decoding all of it.
 */
final class SingleWalsenderHint {
  private static final int LARGE_EVENTS = 100_000;

  private long eventsWhileOpen;
  private volatile Optional<Boolean> inLargeTransaction = Optional.empty();

  /** Counts an event after which some transaction is open. For the reader's thread only. */
  void sawOpenTransaction() {
    if (++eventsWhileOpen == LARGE_EVENTS) {
      inLargeTransaction = Optional.of(true);
    }
  }

  /** Until a new commit has been read, a large transaction may be just about to be sent again. */
  void sawNoOpenTransaction(boolean hasReadNewCommit) {
    eventsWhileOpen = 0;
    if (hasReadNewCommit && inLargeTransaction.orElse(true)) {
      inLargeTransaction = Optional.of(false);
    }
  }

  /** Not known until many changes, or a new commit, have been seen. */
  Optional<Boolean> amidLargeTransaction() {
    return inLargeTransaction;
  }
}
