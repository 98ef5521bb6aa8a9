package tidemark.node.role.gate.diagnosis;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * Estimates one site's lag from periodic observations. The age of its last commit is an upper
 * bound, but grows while the source is idle. So the lag is also no more than the time since the
 * site was last known to have all of the source's WAL. The commit's age depends on two clocks, so
 * the lag is also no less than the time since the source was seen to have WAL that the site still
 * lacks.
 */
final class LagEstimator {
  private static final long STUCK_NANOS = Duration.ofMillis(800).toNanos();
  private static final int MOST_CHASED = 2048;

  /** At this time of ours, the source had no commit beyond this LSN. */
  record End(long nanos, Lsn lsn) {}

  private TimedLsn consistent = TimedLsn.ZERO;

  /** When the consistent LSN last moved, or had nowhere to go. */
  private long contentNanos;

  /**
   * The latest time of which it is known that all that the source had committed by then has been
   * published.
   */
  private OptionalLong wholeNanos = OptionalLong.empty();

  /** Ends that the site has yet to reach, the lowest first. */
  private final Deque<End> chased = new ArrayDeque<>();

  private final long begunNanos;

  LagEstimator(long nowNanos) {
    begunNanos = nowNanos;
    contentNanos = nowNanos;
  }

  /**
   * Records an observation. Without an {@code end}, it is not known that the source has no more
   * WAL.
   */
  void look(long nowNanos, TimedLsn published, Optional<End> end) {
    if (!consistent.covers(published)) {
      contentNanos = nowNanos;
    }
    consistent = published.max(consistent); // A server with an old disk shows nothing meanwhile.
    while (!chased.isEmpty() && hasReached(chased.getFirst())) {
      reached(chased.removeFirst());
    }
    end.ifPresent(this::chase);
  }

  private void chase(End end) {
    if (hasReached(end)) {
      reached(end);
    } else if (chased.isEmpty() || !chased.getLast().lsn().covers(end.lsn())) {
      if (chased.size() == MOST_CHASED) {
        thinOut();
      }
      chased.add(end);
    }
  }

  /** Keeps the first, and then ends that are evenly apart in time. */
  private void thinOut() {
    long gapNanos = (chased.getLast().nanos() - chased.getFirst().nanos()) / (MOST_CHASED / 2);
    List<End> all = List.copyOf(chased);
    chased.clear();
    for (End end : all) {
      if (chased.isEmpty() || end.nanos() - chased.getLast().nanos() > gapNanos) {
        chased.add(end);
      }
    }
  }

  private boolean hasReached(End end) {
    return consistent.lsn().covers(end.lsn());
  }

  private void reached(End end) {
    wholeNanos = OptionalLong.of(later(end.nanos(), wholeNanos.orElse(end.nanos())));
    contentNanos = later(end.nanos(), contentNanos);
  }

  TimedLsn consistent() {
    return consistent;
  }

  boolean isStuck(long nowNanos) {
    return nowNanos - contentNanos >= STUCK_NANOS;
  }

  long standingMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - contentNanos);
  }

  /**
   * Whether the lag is known. If not, {@link #millis} is at most the time since observations began,
   * and the true lag may be far more. A commit that is dated in the future has no age.
   */
  boolean isKnown(long epochMillis) {
    return wholeNanos.isPresent()
        || (consistent.micros() != 0 && consistent.micros() / 1000 <= epochMillis);
  }

  long millis(long nowNanos, long epochMillis) {
    long sinceWhole = TimeUnit.NANOSECONDS.toMillis(nowNanos - wholeNanos.orElse(begunNanos));
    if (consistent.micros() == 0) {
      return sinceWhole;
    }
    long sinceLacking =
        chased.isEmpty() ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - chased.getFirst().nanos());
    long age =
        Math.max(
            Math.max(standingMillis(nowNanos), sinceLacking),
            epochMillis - consistent.micros() / 1000);
    return wholeNanos.isPresent() ? Math.min(age, sinceWhole) : age;
  }

  /** The lag of a channel or a copy whose resolved LSN is {@code reach}, given the site's lag. */
  long millisAt(TimedLsn reach, long siteMillis) {
    if (reach.micros() == 0 || consistent.micros() == 0) {
      return reach.micros() == 0 ? siteMillis : 0;
    }
    return Math.max(0, siteMillis - (reach.micros() - consistent.micros()) / 1000);
  }

  private static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }
}
