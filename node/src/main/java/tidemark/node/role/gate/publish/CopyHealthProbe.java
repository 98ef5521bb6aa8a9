package tidemark.node.role.gate.publish;

import java.sql.SQLException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import tidemark.node.io.replica.head.ProbeSession;

/** Whether the active head gets answers from one copy. */
final class CopyHealthProbe {
  private static final long PAUSE_MILLIS = 50;
  private static final int IDLE_PAUSES = 5;
  private static final int PAUSE_ROUNDS = 4;

  /** The first question also has to connect. */
  private static final long FIRST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final AdaptiveTimeout timeout = new AdaptiveTimeout();
  private long answeredNanos = System.nanoTime();
  private long askedNanos = answeredNanos;
  private boolean connected;
  private boolean asking;
  private boolean refused;

  /**
   * Probes more often while {@code urgent}, and less often in a cluster with a long report
   * interval.
   */
  void run(ProbeSession session, Duration round, BooleanSupplier urgent)
      throws SQLException, InterruptedException {
    long pause = Math.max(PAUSE_MILLIS, PAUSE_ROUNDS * round.toMillis());
    while (true) {
      asked();
      boolean answered = false;
      try {
        answered = session.ask();
      } finally {
        ended(answered);
      }
      Thread.sleep(answered && urgent.getAsBoolean() ? pause : IDLE_PAUSES * pause);
    }
  }

  /** Whether readers of this copy would now hang or fail. */
  synchronized boolean isSilent() {
    long limit = connected ? timeout.nanos(askedNanos) : FIRST_PATIENCE_NANOS;
    return refused || (asking && System.nanoTime() - askedNanos > limit);
  }

  synchronized boolean isSilentFor(Duration time) {
    return isSilent() && System.nanoTime() - answeredNanos > time.toNanos();
  }

  synchronized long askedNanos() {
    return askedNanos;
  }

  private synchronized void asked() {
    asking = true;
    askedNanos = System.nanoTime();
  }

  private synchronized void ended(boolean answered) {
    if (answered) {
      answeredNanos = System.nanoTime();
      if (connected) {
        timeout.took(answeredNanos - askedNanos, answeredNanos);
      }
    }
    asking = false;
    refused = !answered;
    connected = answered;
  }
}
