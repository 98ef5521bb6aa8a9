package tidemark.core.quarantine;

import java.time.Duration;

/** When to try again. The first try is due at once, and then each pause is twice the last. */
public final class ExponentialBackoff {
  private static final long PAUSE_PER_WORK = 20;

  private final long longestNanos;
  private long pauseNanos;
  private long dueNanos;

  public ExponentialBackoff(Duration first, Duration longest, long nowNanos) {
    pauseNanos = first.toNanos();
    longestNanos = longest.toNanos();
    dueNanos = nowNanos;
  }

  public boolean isDue(long nowNanos) {
    return nowNanos - dueNanos >= 0;
  }

  /**
   * Records that a try has ended. After a slow try the pause may exceed the maximum, to bound the
   * fraction of time spent trying.
   */
  public void tried(long startedNanos, long nowNanos) {
    pauseNanos =
        Math.min(pauseNanos, Math.max(longestNanos, PAUSE_PER_WORK * (nowNanos - startedNanos)));
    dueNanos = nowNanos + pauseNanos;
    pauseNanos *= 2;
  }
}
