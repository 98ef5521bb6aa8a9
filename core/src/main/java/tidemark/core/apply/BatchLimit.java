package tidemark.core.apply;

/**
 * How much one transaction on the replica may do, whatever the size of the source's. A batch takes
 * its first change in any case.
 *
 * @param locks how many relations it may lock
 * @param effort see {@link Batch#effort}
 */
public record BatchLimit(long locks, long effort) {
  /** After this many halvings, a batch has one change. */
  public static final int MAX_HALVINGS = 18;

  public static final BatchLimit NONE = ofLocks(Long.MAX_VALUE);

  public static BatchLimit ofLocks(long locks) {
    return new BatchLimit(locks, Long.MAX_VALUE);
  }

  /** For a channel whose batches have failed. */
  public BatchLimit halved(int times) {
    return times == 0
        ? this
        : new BatchLimit(locks >> times, Math.min(effort, 1L << MAX_HALVINGS) >> times);
  }
}
