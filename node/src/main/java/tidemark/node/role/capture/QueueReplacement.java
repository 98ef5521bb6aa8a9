package tidemark.node.role.capture;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.task.Task;

/** Gives up queues that have lost frames, so that the next attempt makes new ones. */
record QueueReplacement(Task discard) {
  private static final Logger LOG = LoggerFactory.getLogger(QueueReplacement.class);

  /** Logs the reason first: the discard ends every role, maybe before this one has failed. */
  void begin(String reason) throws Exception {
    LOG.warn("{}, so they are rebuilt from the source", reason);
    discard.run();
  }

  /** Begins it, and returns the failure that ends this attempt. */
  IOException because(String reason) throws Exception {
    begin(reason);
    return new IOException("the queues are being replaced");
  }
}
