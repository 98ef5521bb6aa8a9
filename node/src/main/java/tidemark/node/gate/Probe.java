package tidemark.node.gate;

import java.sql.SQLException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import tidemark.node.replica.ProbeSession;

/** Whether the active head gets answers from one copy. */
final class Probe {
  private static final long PAUSE_MILLIS = 50;
  private static final long IDLE_PAUSE_MILLIS = 250;

  /** The first question also has to connect. */
  private static final long FIRST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Patience patience = new Patience();
  private long answeredNanos = System.nanoTime();
  private long askedNanos = answeredNanos;
  private boolean connected;
  private boolean asking;
  private boolean refused;

  /** It asks more often while it is {@code urgent}. */
  void run(ProbeSession session, BooleanSupplier urgent) throws SQLException, InterruptedException {
    while (true) {
      asked();
      boolean answered = false;
      try {
        answered = session.ask();
      } finally {
        ended(answered);
      }
      Thread.sleep(answered && urgent.getAsBoolean() ? PAUSE_MILLIS : IDLE_PAUSE_MILLIS);
    }
  }

  /** Whether readers of this copy would now hang or fail. */
  synchronized boolean isSilent() {
    long limit = connected ? patience.nanos(askedNanos) : FIRST_PATIENCE_NANOS;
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
        patience.took(answeredNanos - askedNanos, answeredNanos);
      }
    }
    asking = false;
    refused = !answered;
    connected = answered;
  }
}
