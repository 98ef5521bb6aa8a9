package tidemark.core;

/**
 * Something an operator has to know, in PostgreSQL's shape: what happened, the facts, and the fix.
 *
 * @param hint what to do about it; empty if there is nothing to do but wait
 */
public record Problem(String message, String detail, String hint) {
  /** The same, said of one server among many. */
  public Problem about(String subject) {
    return new Problem(subject + ": " + message, detail, hint);
  }

  @Override
  public String toString() {
    return message
        + (detail.isEmpty() ? "" : "\nDETAIL: " + detail)
        + (hint.isEmpty() ? "" : "\nHINT: " + hint);
  }
}
