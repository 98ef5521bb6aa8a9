package tidemark.core.election;

import java.util.List;
import tidemark.core.log.QueuesId;

/** The fencing token of a head, which the shards' fence must equal. */
public final class HeadEpoch {

  private HeadEpoch() {}

  /**
   * New queues count again from one. Their random id keeps them from giving out the epoch of a head
   * that was replaced, and still has a lease. Those of a replan count on.
   */
  public static long of(long queues, long number) {
    return (QueuesId.lineage(queues) << 32) + number;
  }

  /** Whether the same queues gave out both, so that the higher is the later. */
  public static boolean areComparable(long one, long other) {
    return one >>> 32 == other >>> 32;
  }

  /** Any epoch is at least zero, which stands for none. */
  public static boolean isAtLeast(long epoch, long other) {
    return other == 0 || (areComparable(epoch, other) && epoch >= other);
  }

  /** The highest of these that is {@linkplain #isAtLeast at least} {@code known}. */
  public static long latest(long known, List<Long> epochs) {
    return epochs.stream().filter(each -> isAtLeast(each, known)).reduce(known, Math::max);
  }
}
