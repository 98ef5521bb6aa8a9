package tidemark.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ExponentialBackoffTest {
  private final ExponentialBackoff backoff =
      new ExponentialBackoff(Duration.ofNanos(2), Duration.ofNanos(10), 0);
  private long now;

  @Test
  void pausesDoubleUpToTheLongestAndBeyondItOnlyAfterSlowTries() {
    assertThat(backoff.isDue(0)).isTrue();
    long[] pauses = {
      pause(0), pause(0), pause(0), pause(0), pause(0), pause(2), pause(2), pause(2)
    };
    assertThat(pauses).containsExactly(2, 4, 8, 10, 10, 20, 40, 40);
  }

  private long pause(long tryNanos) {
    backoff.tried(now, now + tryNanos);
    now += tryNanos;
    long ended = now;
    while (!backoff.isDue(now)) {
      now++;
    }
    return now - ended;
  }
}
