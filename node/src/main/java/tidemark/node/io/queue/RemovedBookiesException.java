package tidemark.node.io.queue;

import java.io.IOException;

/** A ledger cannot be fenced, since too many of its bookies are no longer in the cluster file. */
public final class RemovedBookiesException extends IOException {
  private static final long serialVersionUID = 1;

  RemovedBookiesException(Throwable cause) {
    super("most queue nodes have left the configuration", cause);
  }
}
