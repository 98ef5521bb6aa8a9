package tidemark.core.log;

/**
 * The random number that tells a set of queues from every other. The queues of a replan keep its
 * low bits, the <em>lineage</em>: they go on exactly where the last ended, with the same ZooKeeper,
 * so the fencing tokens and leases of the heads stay valid.
 */
public final class QueuesId {
  public static final long LINEAGE_BITS = (1L << 30) - 1;

  private QueuesId() {}

  public static long lineage(long queues) {
    return queues & LINEAGE_BITS;
  }

  /** Another id of the same lineage. */
  public static long successor(long queues, long random) {
    long flipped = random & ~LINEAGE_BITS;
    return queues ^ (flipped == 0 ? Long.MIN_VALUE : flipped);
  }
}
