package tidemark.node.gate;

import java.sql.SQLException;
import java.time.Duration;
import tidemark.node.replica.ProbeSession;

/** Whether the active head gets answers from one copy. */
final class Probe {
  private static final long PAUSE_MILLIS = 50;
  private static final long REFUSED_PAUSE_MILLIS = 500;
  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long MOST_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();

  /** Patience is this many times the slowest recent answer, so a busy copy is not called silent. */
  private static final int SLACK = 3;

  /** Each quick answer takes this share off the patience, which so halves in about a second. */
  private static final int DECAY = 30;

  private long patienceNanos = MOST_PATIENCE_NANOS;
  private long answeredNanos = System.nanoTime();
  private long askedNanos = answeredNanos;
  private boolean asking;
  private boolean refused;

  void run(ProbeSession session) throws SQLException, InterruptedException {
    while (true) {
      asked();
      boolean answered = false;
      try {
        answered = session.ask();
      } finally {
        ended(answered);
      }
      Thread.sleep(answered ? PAUSE_MILLIS : REFUSED_PAUSE_MILLIS);
    }
  }

  /** Whether readers of this copy would now hang or fail. */
  synchronized boolean isSilent() {
    return refused || (asking && System.nanoTime() - askedNanos > patienceNanos);
  }

  synchronized boolean isSilentFor(Duration time) {
    return isSilent() && System.nanoTime() - answeredNanos > time.toNanos();
  }

  private synchronized void asked() {
    asking = true;
    askedNanos = System.nanoTime();
  }

  private synchronized void ended(boolean answered) {
    asking = false;
    refused = !answered;
    if (answered) {
      answeredNanos = System.nanoTime();
      long wanted =
          Math.max(SLACK * (answeredNanos - askedNanos), patienceNanos - patienceNanos / DECAY);
      patienceNanos = Math.max(LEAST_PATIENCE_NANOS, Math.min(MOST_PATIENCE_NANOS, wanted));
    }
  }
}
