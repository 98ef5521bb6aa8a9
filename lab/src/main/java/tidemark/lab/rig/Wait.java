package tidemark.lab.rig;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import tidemark.core.ProblemException;

/** Polling for conditions that give no notification. */
public final class Wait {
  private static final Duration POLL = Duration.ofMillis(20);

  private Wait() {}

  /** Returns whether the condition came to hold in time. */
  public static boolean until(Duration timeout, BooleanSupplier condition) {
    long deadline = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        return false;
      }
      sleep(POLL);
    }
    return true;
  }

  public static void sleep(Duration time) {
    try {
      Thread.sleep(Math.max(0, time.toMillis()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ProblemException("interrupted", "", "");
    }
  }
}
