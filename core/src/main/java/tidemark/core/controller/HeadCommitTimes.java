package tidemark.core.controller;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.core.election.ResponseTime;
import tidemark.core.election.ResponseTimer;

/**
 * Finds a spare head that commits far faster than the active one. The spares are timed only while
 * the active head is slow, and a head that was left only until it is quick again.
 */
final class HeadCommitTimes {
  /** A change of head ends readers' transactions, which less than this is not worth. */
  private static final long SLOW_NANOS = Duration.ofMillis(250).toNanos();

  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** Readers may be what makes a head slow, and they move along. */
  private static final long BETWEEN_MOVES_NANOS = Duration.ofMinutes(10).toNanos();

  private final List<ResponseTimer> timers;
  private long quickNanos;
  private OptionalLong movedNanos = OptionalLong.empty();

  HeadCommitTimes(int heads, long nowNanos) {
    timers = Stream.generate(ResponseTimer::new).limit(heads).toList();
    quickNanos = nowNanos;
  }

  void committed(int head, long tookNanos) {
    timers.get(head).answeredIn(tookNanos);
  }

  void sessionFailed(int head) {
    timers.get(head).forget();
  }

  boolean isToBeTimed(int spare, int active) {
    return active >= 0
        && spare != active
        && (slowTime(active).isPresent() || slowTime(spare).isPresent());
  }

  /** For the status; empty unless the head is slow. */
  Optional<String> problem(int head) {
    return slowTime(head).map(time -> "a commit takes " + time.fastestMillis() + " ms there");
  }

  /** The head to move to now, if any. There is no second move unless the first has helped. */
  OptionalInt review(int active, long nowNanos) {
    Optional<ResponseTime> slow = slowTime(active);
    if (slow.isEmpty()) {
      quickNanos = nowNanos;
      heads()
          .filter(head -> head != active && !isToBeTimed(head, active))
          .forEach(head -> timers.get(head).forget());
    }
    if (nowNanos - quickNanos < PATIENCE_NANOS
        || (movedNanos.isPresent() && quickNanos - movedNanos.getAsLong() < BETWEEN_MOVES_NANOS)) {
      return OptionalInt.empty();
    }
    OptionalInt better =
        heads()
            .filter(
                head ->
                    timers.get(head).responseTime().filter(slow.get()::isFarWorseThan).isPresent())
            .findFirst();
    if (better.isPresent()) {
      movedNanos = OptionalLong.of(nowNanos);
    }
    return better;
  }

  private IntStream heads() {
    return IntStream.range(0, timers.size());
  }

  private Optional<ResponseTime> slowTime(int head) {
    return timers.get(head).responseTime().filter(time -> time.fastestNanos() >= SLOW_NANOS);
  }
}
