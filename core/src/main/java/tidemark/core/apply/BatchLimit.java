package tidemark.core.apply;

import java.util.function.LongPredicate;

/**
 * How much one transaction on the replica may do, whatever the size of the source's. A batch takes
 * its first change in any case.
 *
 * @param mayLock whether it may lock so many relations
 * @param effort see {@link Batch#effort}
 */
public record BatchLimit(LongPredicate mayLock, long effort) {
  /** After this many halvings, a batch has one change. */
  public static final int MAX_HALVINGS = 18;

  public static final BatchLimit NONE = ofLocks(Long.MAX_VALUE);

  public static BatchLimit ofLocks(long locks) {
    return new BatchLimit(wanted -> wanted <= locks, Long.MAX_VALUE);
  }

  /** For a channel whose batches have failed. */
  public BatchLimit halved(int times) {
    return times == 0
        ? this
        : new BatchLimit(
            wanted -> mayLock.test(wanted << times), Math.min(effort, 1L << MAX_HALVINGS) >> times);
  }
}
