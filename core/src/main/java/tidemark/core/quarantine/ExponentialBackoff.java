package tidemark.core.quarantine;

import java.time.Duration;

/** When to try again. The first try is due at once, and then each pause is twice the last. */
public final class ExponentialBackoff {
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

  /** A try has ended, and is to be followed by a pause. */
  public void tried(long nowNanos) {
    dueNanos = nowNanos + pauseNanos;
    pauseNanos = Math.min(longestNanos, 2 * pauseNanos);
  }
}
