package tidemark.node.publish;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private static final long MILLIS = 1_000_000;

  @Test
  void growsAfterASlowAnswerAndShrinksAgainWhenAllIsCalm() {
    Patience patience = new Patience();
    long now = System.nanoTime();
    patience.took(5 * MILLIS, now);
    assertThat(patience.nanos(now)).isEqualTo(200 * MILLIS);

    patience.took(300 * MILLIS, now);
    patience.took(5 * MILLIS, now);
    assertThat(patience.nanos(now)).isEqualTo(900 * MILLIS);

    patience.took(Duration.ofHours(1).toNanos(), now);
    assertThat(patience.nanos(now)).isEqualTo(2000 * MILLIS);
    assertThat(patience.nanos(now + 15_000 * MILLIS)).isEqualTo(200 * MILLIS);
  }
}
