package tidemark.lab.checker;

import java.util.List;

/**
 * What the checker has seen.
 *
 * @param readsChecked reads whose answers were compared with the source
 * @param readsRefused reads that ended in a retryable error or a lost connection
 * @param longestRefusalMs the longest time from a refused read until any read was answered again
 * @param details the first few violations
 */
public record CheckReport(
    long readsChecked,
    long readsRefused,
    double longestRefusalMs,
    long violations,
    List<Violation> details) {

  /** One broken promise. */
  public record Violation(Kind kind, String detail) {}

  /** How a promise was broken. */
  public enum Kind {
    /** The rows are not the source's at the read's LSN. */
    WRONG_ANSWER,
    /** The LSN is below one that an earlier read returned. */
    WENT_BACKWARD,
    /** The replica did not reach the source's last commit in time. */
    NEVER_CAUGHT_UP,
    /** A read failed with an error that is not retryable, or could not be verified. */
    FAILED_READ
  }
}
