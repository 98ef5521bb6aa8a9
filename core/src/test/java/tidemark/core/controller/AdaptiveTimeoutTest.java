package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdaptiveTimeoutTest {
  private static final long MILLIS = 1_000_000;

  @Test
  void growsAfterASlowAnswerAndShrinksAgainWhenAllIsCalm() {
    long now = 0;
    AdaptiveTimeout timeout = new AdaptiveTimeout(now);
    timeout.took(5 * MILLIS, now);
    assertThat(timeout.nanos(now)).isEqualTo(200 * MILLIS);

    timeout.took(300 * MILLIS, now);
    timeout.took(5 * MILLIS, now);
    assertThat(timeout.nanos(now)).isEqualTo(900 * MILLIS);

    timeout.took(Duration.ofHours(1).toNanos(), now);
    assertThat(timeout.nanos(now)).isEqualTo(2000 * MILLIS);
    assertThat(timeout.nanos(now + 15_000 * MILLIS)).isEqualTo(200 * MILLIS);
  }
}
