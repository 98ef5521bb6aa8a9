package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.node.io.replica.Installation;

/**
 * A restored backup of a head still has the addresses of the original's copies. A gate that feeds
 * copies keeps a session on each of their heads, so a head without one is not theirs.
 */
final class ForeignHeadCheck {
  /** A gate that is gone can leave sessions behind, but those stand still. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  /** For a gate to come back to a head that has just restarted. */
  private static final Duration RECONNECTION = Duration.ofSeconds(15);

  private static final long POLL_MILLIS = 100;

  private ForeignHeadCheck() {}

  static void check(List<SiteServer> servers) throws SQLException, InterruptedException {
    Optional<SiteServer> head = servers.stream().filter(SiteServer::isHead).findFirst();
    List<String> before = activity(servers);
    if (head.isEmpty() || before.isEmpty()) {
      return;
    }
    long started = System.nanoTime();
    long moved = started;
    while (activity(head.get(), "head").isEmpty()
        && System.nanoTime() - moved < SILENCE.toNanos()) {
      if (moved - started > RECONNECTION.toNanos()) {
        throw new ProblemException(
            "the head %s points at copies that a running Tidemark feeds without it"
                .formatted(head.get().uri()),
            "This head may be a restored backup, and the copies those of the original. Nothing was changed.",
            "For a drill, point the head's foreign servers at restored copies with ALTER SERVER. To promote the running copies, give --config or --data-dir, or stop that Tidemark.");
      }
      Thread.sleep(POLL_MILLIS);
      List<String> now = activity(servers);
      if (!before.containsAll(now)) {
        moved = System.nanoTime();
      }
      before = now;
    }
  }

  private static List<String> activity(List<SiteServer> servers) throws SQLException {
    List<String> all = new ArrayList<>();
    for (SiteServer server : servers) {
      all.addAll(activity(server, "publish"));
    }
    return all;
  }

  /** One value for each such session, which changes with its every statement. */
  private static List<String> activity(SiteServer server, String purpose) throws SQLException {
    return server
        .session()
        .texts(
            "SELECT concat(pid, ' ', state_change) FROM pg_stat_activity"
                + " WHERE datname = current_database() AND application_name = ? AND "
                + Installation.HAS_OUR_RIGHTS,
            "tidemark " + purpose);
  }
}
