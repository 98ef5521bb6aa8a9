package tidemark.lab.bench;

import java.time.Duration;
import java.util.Set;

/**
 * What a trial is to do.
 *
 * @param length of the lag phase, after its warm-up
 * @param backlog transactions for the drain phase
 */
record Phases(Set<Phase> wanted, Duration warmUp, Duration length, long backlog) {
  enum Phase {
    LAG,
    DRAIN
  }
}
