package tidemark.core.routing;

import tidemark.core.ProblemException;

/** A row's key is not spelled as its column's type is, so it has no channel. */
public final class MisfitKeyException extends ProblemException {
  MisfitKeyException() {
    super("a row's key does not fit its type", "", "");
  }
}
