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
  /** A site that moves, but is later than this, is given a reason too. */
  static final long BEHIND_MILLIS = 2000;

  private static final long STUCK_NANOS = Duration.ofMillis(800).toNanos();
  private static final int MAX_UNPUBLISHED_ENDS = 2048;

  /** At this time of ours, the source had no commit beyond this LSN. */
  record End(long nanos, Lsn lsn) {}

  private TimedLsn consistent = TimedLsn.ZERO;

  /** When the consistent LSN last moved, or had nowhere to go. */
  private long lastProgressNanos;

  /**
   * The latest time of which it is known that all that the source had committed by then has been
   * published.
   */
  private OptionalLong caughtUpNanos = OptionalLong.empty();

  /** Ends that the site has yet to reach, the lowest first. */
  private final Deque<End> unpublishedEnds = new ArrayDeque<>();

  private final long begunNanos;

  LagEstimator(long nowNanos) {
    begunNanos = nowNanos;
    lastProgressNanos = nowNanos;
  }

  /**
   * Records an observation. Without an {@code end}, it is not known that the source has no more
   * WAL.
   */
  void look(long nowNanos, TimedLsn published, Optional<End> end) {
    if (!consistent.covers(published)) {
      lastProgressNanos = nowNanos;
    }
    consistent = published.max(consistent); // A server with an old disk shows nothing meanwhile.
    while (!unpublishedEnds.isEmpty() && hasReached(unpublishedEnds.getFirst())) {
      reached(unpublishedEnds.removeFirst());
    }
    end.ifPresent(this::track);
  }

  private void track(End end) {
    if (hasReached(end)) {
      reached(end);
    } else if (unpublishedEnds.isEmpty() || !unpublishedEnds.getLast().lsn().covers(end.lsn())) {
      if (unpublishedEnds.size() == MAX_UNPUBLISHED_ENDS) {
        thinOut();
      }
      unpublishedEnds.add(end);
    }
  }

  /** Keeps the first, and then ends that are evenly apart in time. */
  private void thinOut() {
    long gapNanos =
        (unpublishedEnds.getLast().nanos() - unpublishedEnds.getFirst().nanos())
            / (MAX_UNPUBLISHED_ENDS / 2);
    List<End> all = List.copyOf(unpublishedEnds);
    unpublishedEnds.clear();
    for (End end : all) {
      if (unpublishedEnds.isEmpty() || end.nanos() - unpublishedEnds.getLast().nanos() > gapNanos) {
        unpublishedEnds.add(end);
      }
    }
  }

  private boolean hasReached(End end) {
    return consistent.lsn().covers(end.lsn());
  }

  private void reached(End end) {
    caughtUpNanos = OptionalLong.of(later(end.nanos(), caughtUpNanos.orElse(end.nanos())));
    lastProgressNanos = later(end.nanos(), lastProgressNanos);
  }

  TimedLsn consistent() {
    return consistent;
  }

  boolean isStuck(long nowNanos) {
    return nowNanos - lastProgressNanos >= STUCK_NANOS;
  }

  long stalledMillis(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos - lastProgressNanos);
  }

  /**
   * Whether the lag is known. If not, {@link #millis} is at most the time since observations began,
   * and the true lag may be far more. A commit that is dated in the future has no age. An age that
   * looks healthy counts only once the source has said where its WAL ends, since it rests on two
   * clocks.
   */
  boolean isKnown(long epochMillis) {
    long ageMillis = epochMillis - consistent.micros() / 1000;
    return caughtUpNanos.isPresent()
        || (consistent.micros() != 0
            && ageMillis >= (unpublishedEnds.isEmpty() ? BEHIND_MILLIS : 0));
  }

  long millis(long nowNanos, long epochMillis) {
    long sinceWhole = TimeUnit.NANOSECONDS.toMillis(nowNanos - caughtUpNanos.orElse(begunNanos));
    if (consistent.micros() == 0) {
      return sinceWhole;
    }
    long sinceLacking =
        unpublishedEnds.isEmpty()
            ? 0
            : TimeUnit.NANOSECONDS.toMillis(nowNanos - unpublishedEnds.getFirst().nanos());
    long age =
        Math.max(
            Math.max(stalledMillis(nowNanos), sinceLacking),
            epochMillis - consistent.micros() / 1000);
    return caughtUpNanos.isPresent() ? Math.min(age, sinceWhole) : age;
  }

  /**
   * The lag of a channel or a copy whose resolved LSN is {@code resolved}, given the site's lag.
   */
  long millisAt(TimedLsn resolved, long siteMillis) {
    if (resolved.micros() == 0 || consistent.micros() == 0) {
      return resolved.micros() == 0 ? siteMillis : 0;
    }
    return Math.max(0, siteMillis - (resolved.micros() - consistent.micros()) / 1000);
  }

  private static long later(long oneNanos, long otherNanos) {
    return oneNanos - otherNanos > 0 ? oneNanos : otherNanos;
  }
}
