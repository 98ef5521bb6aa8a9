package tidemark.core.replan;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;

/**
 * Bounds the time for which a replan keeps readers at one LSN. That begins when the first site has
 * all that the old queues hold. A site that is still applying loses nothing, however slow it is.
 */
final class ReplanPause {
  /** How long nothing may move while no site is kept waiting. Orphaned early writes stay 30 s. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(40).toNanos();

  /** An LSN, and when it was first seen. */
  private record Sighting(Lsn lsn, long nanos) {}

  private final long maxNanos;

  /** Where the foremost site was a moment ago, before the queues end. */
  private Optional<Sighting> lead = Optional.empty();

  /** Where it is, once they have ended. */
  private Optional<Sighting> position = Optional.empty();

  ReplanPause(Duration max) {
    maxNanos = max.toNanos();
  }

  /** Whether the last copy is less than half of the longest pause behind the foremost site. */
  boolean wouldBeShort(List<CopyStanding> copies, long nowNanos) {
    Sighting present = new Sighting(foremost(copies), nowNanos);
    Sighting goal = lead.orElse(present);
    boolean isReached = copies.stream().allMatch(copy -> copy.durable().covers(goal.lsn()));
    lead = Optional.of(isReached ? present : goal);
    return isReached && nowNanos - goal.nanos() <= maxNanos / 2;
  }

  /** To be asked again and again, once the queues have ended at that LSN. */
  boolean isTooLong(List<CopyStanding> copies, Lsn end, long nowNanos) {
    Lsn foremost = foremost(copies).min(end);
    if (position.filter(last -> last.lsn().covers(foremost)).isEmpty()) {
      position = Optional.of(new Sighting(foremost, nowNanos));
    }
    long limit = maxNanos + (foremost.equals(end) ? 0 : PATIENCE_NANOS);
    return nowNanos - position.orElseThrow().nanos() > limit;
  }

  /** What the foremost site can show. Each shard counts with its best copy, which readers get. */
  private static Lsn foremost(List<CopyStanding> copies) {
    Map<String, Map<Integer, Lsn>> sites = new HashMap<>();
    for (CopyStanding copy : copies) {
      sites
          .computeIfAbsent(copy.site(), unused -> new HashMap<>())
          .merge(copy.shard(), copy.durable(), Lsn::max);
    }
    return sites.values().stream()
        .map(site -> Collections.min(site.values()))
        .reduce(Lsn.ZERO, Lsn::max);
  }
}
