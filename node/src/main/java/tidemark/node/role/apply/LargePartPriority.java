package tidemark.node.role.apply;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.log.Lsn;

/**
 * Decides which channel goes next, among those that are in the middle of a large part. Nothing is
 * published until that part is in, so it goes before all that was committed after it.
 *
 * <p>The channels of such a part have neighbouring rows. If they advanced at the same pace, all
 * rows of a page would be updated at once. A page has room for new versions of only an eighth of
 * them, and the rest would move to other pages and need new index entries. So the channels are kept
 * in eight groups, each some way behind the one before, so that the page has that room free again
 * when the next group reaches it.
 */
final class LargePartPriority {
  private static final int GROUPS = 8;

  /** About a tenth of a second's rows, over all channels: several transactions, and few pages. */
  private static final long DISTANCE_ROWS = 128_000;

  private final List<AssignedChannel> channels;

  /**
   * The ordinals of the channels that were in the middle of a part when a connection last released
   * them.
   */
  private final Map<AssignedChannel, Long> midPart = new HashMap<>();

  LargePartPriority(List<AssignedChannel> channels) {
    this.channels = channels;
  }

  /** A channel that waits for a moved row has no priority, or its sender might never get a turn. */
  void finished(AssignedChannel channel) {
    if (channel.consecutiveFailures == 0 && !channel.isAwaitingOthers() && channel.isAmidPart()) {
      midPart.put(channel, channel.position().progress().ordinal());
    } else if (!midPart.isEmpty()) {
      midPart.remove(channel);
    }
  }

  /** Nothing if no such channel is ready, or if another one that is ready has earlier work. */
  Optional<AssignedChannel> next(Predicate<AssignedChannel> isReady) {
    if (midPart.isEmpty()) {
      return Optional.empty();
    }
    Optional<AssignedChannel> first = Optional.empty();
    Lsn lowest = Lsn.MAX;
    long least = Long.MAX_VALUE;
    for (int nth = 0; nth < channels.size(); nth++) {
      AssignedChannel channel = channels.get(nth);
      Lsn resolved = channel.resolved.timedLsn().lsn();
      if (!lowest.covers(resolved) || !isReady.test(channel)) {
        continue;
      }
      long rank = rank(channel, nth);
      if (!resolved.equals(lowest) || rank < least) {
        first = Optional.of(channel);
        lowest = resolved;
        least = rank;
      }
    }
    return first.filter(midPart::containsKey);
  }

  private long rank(AssignedChannel channel, int nth) {
    Long ordinal = midPart.get(channel);
    return ordinal == null ? -1 : ordinal + nth % GROUPS * DISTANCE_ROWS / midPart.size();
  }
}
