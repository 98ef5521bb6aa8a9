package tidemark.node.gate;

import java.time.Duration;
import tidemark.core.log.Moment;

/** Tells whether capture has found no new commit for a while. */
final class Lull {
  private static final long LEAST_NANOS = Duration.ofMillis(300).toNanos();

  private long lastCommitMicros = -1;
  private long sinceNanos;

  boolean holds(long nowNanos, Moment read) {
    if (read.micros() != lastCommitMicros) {
      lastCommitMicros = read.micros();
      sinceNanos = nowNanos;
    }
    return nowNanos - sinceNanos >= LEAST_NANOS;
  }
}
