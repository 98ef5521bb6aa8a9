package tidemark.core.controller;

import java.time.Duration;

/**
 * How long to wait for something before calling it lost: a few times what it has taken lately. On a
 * busy machine a fixed limit is passed all the time, and each alarm makes the machine busier.
 */
final class AdaptiveTimeout {
  private static final long MIN_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MAX_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double HALF_LIFE_NANOS = (double) Duration.ofSeconds(3).toNanos();
  private static final int SLACK = 3;

  private long peakNanos;
  private long peakAtNanos;

  AdaptiveTimeout(long nowNanos) {
    peakAtNanos = nowNanos;
  }

  /** The wait that ends now has taken so long. */
  void took(long nanos, long nowNanos) {
    if (SLACK * nanos > MIN_NANOS && SLACK * nanos > nanos(nowNanos)) {
      peakNanos = Math.min(MAX_NANOS, SLACK * nanos);
      peakAtNanos = nowNanos;
    }
  }

  /** The limit for a wait that began at this time. */
  long nanos(long beganNanos) {
    double left =
        StrictMath.pow(0.5, (double) Math.max(0, beganNanos - peakAtNanos) / HALF_LIFE_NANOS);
    return Math.max(MIN_NANOS, (long) ((double) peakNanos * left));
  }
}
