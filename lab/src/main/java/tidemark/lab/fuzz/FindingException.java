package tidemark.lab.fuzz;

/** A broken promise, which ends the round. */
final class FindingException extends RuntimeException {
  enum Kind {
    /** A read had other rows or columns than the source at its LSN. */
    WRONG_ANSWER,
    /** A table of the source was unknown on the replica. */
    MISSING_TABLE,
    /** The replica had a table that the source did not. */
    EXTRA_TABLE,
    /** A read failed with an error that is no reason to retry. */
    READ_ERROR,
    LSN_MOVED_BACKWARD,
    /** The consistent LSN did not reach the source's, or Tidemark exited. */
    REPLICA_STOPPED,
    /** A table that can be replicated did not reopen. */
    STAYS_CLOSED,
    CLOSED_FOR_NEW_PARTITION,
    /** {@code tidemark verify} reported a difference that no reader saw. */
    VERIFY_DIFFERS,
    /** The audit of the physical decoder found a message that is not the walsender's. */
    DECODER_MISMATCH,
    /** A statement on the source failed because of Tidemark. */
    SOURCE_ERROR,
    /** A statement on the source waited for a lock because of Tidemark. */
    SOURCE_WAIT,
    /** The user's event trigger fired for Tidemark's DDL. */
    USER_TRIGGER_FIRED
  }

  private final Kind kind;

  FindingException(Kind kind, String detail) {
    super(detail);
    this.kind = kind;
  }

  Kind kind() {
    return kind;
  }
}
