package tidemark.node.command.promote;

/** A step was ended with its session, so that the others can go first. The promotion can resume. */
public final class StepPutOffException extends RuntimeException {
  private static final long serialVersionUID = 1;

  StepPutOffException(Throwable cause) {
    super(cause);
  }
}
