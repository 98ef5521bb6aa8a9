package tidemark.core.tables;

/**
 * The open batch has to be rolled back and planned again, though nothing has failed. {@link
 * BatchBounds} knows by then where the next one must end.
 */
public final class StartOverException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StartOverException(String reason) {
    super(reason, null, false, false);
  }
}
