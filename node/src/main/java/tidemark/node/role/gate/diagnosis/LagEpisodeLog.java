package tidemark.node.role.gate.diagnosis;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;
import tidemark.node.status.Status;
import tidemark.node.status.StatusText;

/**
 * Logs what a site that fell far behind was waiting for, and when it caught up, since the status
 * itself shows only the present.
 */
final class LagEpisodeLog {
  private static final Logger LOG = LoggerFactory.getLogger(LagEpisodeLog.class);
  private static final long FAR_MILLIS = 30_000;
  private static final long NEAR_MILLIS = 2_000;

  private final RateLimitedLog problemLog = new RateLimitedLog(LOG);
  private final Set<String> behind = new HashSet<>();

  /** {@code standing} is asked for only while the site is far behind. */
  void note(String site, long lagMillis, Supplier<Status.Site> standing) {
    if (lagMillis < NEAR_MILLIS && behind.remove(site)) {
      LOG.info("site {} has caught up", site);
    } else if (lagMillis >= FAR_MILLIS) {
      Status.Site now = standing.get();
      boolean unmeant = now.state() == Status.State.WAITING || now.state() == Status.State.BEHIND;
      if (unmeant && problemLog.isDue(site)) {
        behind.add(site);
        LOG.warn("site {}: {}", site, StatusText.printable(now.summary()));
      }
    }
  }
}
