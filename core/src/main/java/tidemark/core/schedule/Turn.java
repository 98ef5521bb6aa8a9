package tidemark.core.schedule;

import tidemark.core.log.Frame;
import java.util.List;

/**
 * One transaction's channels.
 *
 * @param connection the number of the connection that is to write them
 * @param channels in the order in which they fill the batch
 * @param longLockWait its only channel has failed even alone, and may now wait long for a lock
 * @param tentative whether it is to write a {@link TentativeBatch}
 * @param batchBytes how much each channel may add to the batch
 */
public record Turn<C>(
    int connection, List<C> channels, boolean longLockWait, boolean tentative, long batchBytes) {

  /**
   * Whether its channels may each keep one read of their queues for their next turn. A read can be
   * a whole frame, so they may only if they are few.
   */
  public boolean mayReadAhead() {
    return batchBytes >= Frame.MAX_BODY_BYTES / 2;
  }
}
