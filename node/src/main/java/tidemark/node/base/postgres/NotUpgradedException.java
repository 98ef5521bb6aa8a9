package tidemark.node.base.postgres;

import java.sql.SQLException;
import tidemark.core.Problem;

/**
 * Something stored is still in an older format. It counts as a server that is away, so every role
 * waits and tries again. Meanwhile the threads that upgrade learn of it here, whoever has met it.
 */
public final class NotUpgradedException extends SQLException {
  public static final String HINT =
      "Start this release's \"tidemark run\", or all nodes, which upgrade it. See docs/operating/upgrading.md.";

  private static final Object MONITOR = new Object();
  private static long sightings;

  private NotUpgradedException(String what) {
    super(what + " is from an older release of Tidemark, and has not been upgraded yet", "57P03");
  }

  /** Wakes the threads that upgrade, and returns the exception to throw. */
  public static NotUpgradedException report(String what) {
    reportSighting();
    return new NotUpgradedException(what);
  }

  public Problem problem() {
    return new Problem(getMessage(), "", HINT);
  }

  /** Only wakes them. */
  public static void reportSighting() {
    synchronized (MONITOR) {
      sightings++;
      MONITOR.notifyAll();
    }
  }

  /** Waits until this process has had more than so many sightings, and returns their number. */
  public static long awaitSightingAfter(long known) throws InterruptedException {
    synchronized (MONITOR) {
      while (sightings == known) {
        MONITOR.wait();
      }
      return sightings;
    }
  }
}
