package tidemark.core.log;

import tidemark.core.ProblemException;

/** Bytes that are not what their format says. Whoever meets them stops, and skips nothing. */
public final class CorruptException extends ProblemException {
  public CorruptException(String what, String detail) {
    super(
        "cannot read " + what,
        detail,
        "Look for a failing disk or network, or for nodes of different versions.");
  }
}
