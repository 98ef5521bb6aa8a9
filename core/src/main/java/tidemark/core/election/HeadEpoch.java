package tidemark.core.election;

/** The fencing token of a head, which the shards' fence must equal. */
public final class HeadEpoch {
  private static final long QUEUES_BITS = (1L << 30) - 1;

  private HeadEpoch() {}

  /**
   * New queues count again from one. Their random id keeps them from giving out the epoch of a head
   * that was replaced, and still has a lease.
   */
  public static long of(long queues, long number) {
    return ((queues & QUEUES_BITS) << 32) + number;
  }
}
