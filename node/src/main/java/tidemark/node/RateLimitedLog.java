package tidemark.node;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;

/** Keeps a lasting condition to one line in the log a minute. */
public final class RateLimitedLog {
  private static final long REPEAT_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MAX_TOPICS = 64;

  private final Logger log;
  private final Map<String, Long> loggedNanos = new HashMap<>();

  public RateLimitedLog(Logger log) {
    this.log = log;
  }

  public void warn(String text) {
    warn(text, text);
  }

  /** For a text with figures in it: {@code topic} is the part that stays the same. */
  public void warn(String topic, String text) {
    if (isDue(topic)) {
      log.warn("{}", text);
    }
  }

  /** Whether the topic may be logged now. Too many different ones at once are silenced too. */
  public synchronized boolean isDue(String topic) {
    long now = System.nanoTime();
    loggedNanos.values().removeIf(then -> now - then > REPEAT_NANOS);
    return loggedNanos.size() < MAX_TOPICS && loggedNanos.putIfAbsent(topic, now) == null;
  }
}
