package tidemark.core;

/**
 * Something an operator has to know, in the form of a PostgreSQL error: message, detail and hint.
 *
 * @param hint what to do about it; empty if there is nothing to do but wait
 */
public record Problem(String message, String detail, String hint) {
  /** This problem, attributed to one server among many. */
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
