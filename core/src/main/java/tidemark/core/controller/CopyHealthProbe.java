package tidemark.core.controller;

import java.time.Duration;

/** Whether the active head gets answers from one copy, and when to ask again. */
final class CopyHealthProbe {
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(50);

  /** A cluster with a long report interval is probed less often. */
  private static final int PAUSE_INTERVALS = 4;

  /** How much longer the pause is for a copy that the head does not read, or cannot leave. */
  private static final int RELAXED = 5;

  /** The first query also has to connect. */
  private static final long CONNECT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final long pauseNanos;
  private final AdaptiveTimeout timeout;
  private boolean sessionOpened;
  private boolean asking;

  /** How the last query ended. Both are false before the first has. */
  private boolean connected;

  private boolean refused;
  private long askedNanos;
  private long endedNanos;
  private long answeredNanos;

  CopyHealthProbe(Duration reportInterval, long nowNanos) {
    pauseNanos = Math.max(SHORTEST_PAUSE.toNanos(), PAUSE_INTERVALS * reportInterval.toNanos());
    timeout = new AdaptiveTimeout(nowNanos);
    askedNanos = nowNanos;
    answeredNanos = nowNanos;
  }

  void sessionOpened(long nowNanos) {
    sessionOpened = true;
    endedNanos = nowNanos - RELAXED * pauseNanos;
  }

  /** Returns whether a query is to be sent now. */
  boolean startIfDue(boolean urgent, long nowNanos) {
    long pause = urgent && connected ? pauseNanos : RELAXED * pauseNanos;
    if (!sessionOpened || asking || nowNanos - endedNanos < pause) {
      return false;
    }
    asking = true;
    askedNanos = nowNanos;
    return true;
  }

  void ended(boolean answered, long nowNanos) {
    if (answered) {
      answeredNanos = nowNanos;
      if (connected) {
        timeout.took(nowNanos - askedNanos, nowNanos);
      }
    }
    endedNanos = nowNanos;
    asking = false;
    refused = !answered;
    connected = answered;
  }

  /** Whether readers of this copy would now hang or fail. */
  boolean isSilent(long nowNanos) {
    return refused
        || (asking
            && nowNanos - askedNanos
                > (connected ? timeout.nanos(askedNanos) : CONNECT_TIMEOUT_NANOS));
  }

  boolean isSilentFor(long nanos, long nowNanos) {
    return nowNanos - answeredNanos > nanos && isSilent(nowNanos);
  }

  long askedNanos() {
    return askedNanos;
  }
}
