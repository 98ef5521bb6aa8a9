package tidemark.node.role.gate.publish;

import java.time.Duration;

/**
 * How long to wait for something before calling it lost: a few times what it has taken lately. On a
 * busy machine a fixed limit is passed all the time, and each alarm makes the machine busier.
 */
final class AdaptiveTimeout {
  private static final long LEAST_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MOST_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double HALF_LIFE_NANOS = (double) Duration.ofSeconds(3).toNanos();
  private static final int SLACK = 3;

  private long peakNanos;
  private long sinceNanos = System.nanoTime();

  /** The wait that ends now has taken so long. */
  void took(long nanos, long now) {
    if (SLACK * nanos > nanos(now)) {
      peakNanos = Math.min(MOST_NANOS, SLACK * nanos);
      sinceNanos = now;
    }
  }

  /** The limit for a wait that began at this time. */
  long nanos(long began) {
    double left = Math.pow(0.5, (double) Math.max(0, began - sinceNanos) / HALF_LIFE_NANOS);
    return Math.max(LEAST_NANOS, (long) ((double) peakNanos * left));
  }
}
