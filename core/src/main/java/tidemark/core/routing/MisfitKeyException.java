package tidemark.core.routing;

import tidemark.core.ProblemException;

/**
 * A row's key is not valid text for its column's type, so the row cannot be routed to a channel.
 */
public final class MisfitKeyException extends ProblemException {
  MisfitKeyException() {
    super("a row's key does not fit its type", "", "");
  }
}
