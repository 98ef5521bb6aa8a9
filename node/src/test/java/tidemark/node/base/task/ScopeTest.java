package tidemark.node.base.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ScopeTest {
  @Test
  @Timeout(30)
  void aChoreThatIsPutOffBeginsOnlyIfItsScopeStillLasts() throws InterruptedException {
    AtomicBoolean ranTooLate = new AtomicBoolean();
    CountDownLatch ran = new CountDownLatch(1);
    try (Scope ended = new Scope()) {
      ended.spawnAfterWithRetry(
          Duration.ofMillis(500), new Retry("first"), unused -> ranTooLate.set(true));
    }
    try (Scope lasting = new Scope()) {
      lasting.spawnAfterWithRetry(
          Duration.ofMillis(700), new Retry("second"), unused -> ran.countDown());
      ran.await();
    }
    assertThat(ranTooLate).isFalse();
  }
}
