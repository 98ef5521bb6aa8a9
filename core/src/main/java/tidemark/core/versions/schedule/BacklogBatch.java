package tidemark.core.versions.schedule;

import java.time.Duration;

/**
 * How much of its backlog a channel takes in one turn. In a larger batch an update costs less: its
 * neighbours in the key's order have just read its pages, and more versions never reach the current
 * rows. But the channel shows no progress until the batch commits.
 */
final class BacklogBatch {
  static final long LEAST_BYTES = 160 << 10;
  static final long MOST_BYTES = 8 * LEAST_BYTES;
  static final long LONG_TURN_NANOS = Duration.ofSeconds(1).toNanos();

  private long bytes = LEAST_BYTES;

  long bytes() {
    return bytes;
  }

  void turnEnded(long tookNanos, long waitingBytes) {
    if (tookNanos > LONG_TURN_NANOS || waitingBytes < bytes / 4) {
      bytes = Math.max(LEAST_BYTES, bytes / 2);
    } else if (tookNanos < LONG_TURN_NANOS / 2 && waitingBytes > bytes) {
      bytes = Math.min(MOST_BYTES, 2 * bytes);
    }
  }
}
