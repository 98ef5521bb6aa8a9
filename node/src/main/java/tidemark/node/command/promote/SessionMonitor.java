package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tidemark.node.base.postgres.Session;

/**
 * Watches a promotion's session from a second one. It reports the progress of a long step, and
 * terminates the sessions that block an urgent one.
 */
final class SessionMonitor {
  private static final long POLL_MILLIS = 200;
  private static final long REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  private record Watched(String subject, boolean urgent, long sinceNanos) {}

  private final Session session;
  private final int pid;
  private final ProgressListener listener;
  private volatile Optional<Watched> watched = Optional.empty();

  SessionMonitor(Session session, int pid, ProgressListener listener) {
    this.session = session;
    this.pid = pid;
    this.listener = listener;
  }

  void watch(String subject, boolean urgent) {
    watched = Optional.of(new Watched(subject, urgent, System.nanoTime()));
  }

  void endWatch() {
    watched = Optional.empty();
  }

  void run() throws SQLException, InterruptedException {
    List<String> earlier = List.of();
    for (long reportedNanos = System.nanoTime(); ; Thread.sleep(POLL_MILLIS)) {
      Optional<Watched> step = watched;
      if (step.isEmpty()) {
        continue;
      }
      List<String> blockers = session.texts("SELECT unnest(pg_blocking_pids(?))::text", pid);
      if (step.get().urgent()) {
        SiteServer.end(session, blockers.stream().filter(earlier::contains).toList());
      }
      earlier = blockers;
      long now = System.nanoTime();
      if (now - reportedNanos > REPORT_NANOS && now - step.get().sinceNanos() > REPORT_NANOS) {
        reportedNanos = now;
        listener.say(
            "  %s, %d s so far%s"
                .formatted(
                    step.get().subject(),
                    Duration.ofNanos(now - step.get().sinceNanos()).toSeconds(),
                    blockers.isEmpty() ? indexProgress() : ": waiting for process " + blockers));
      }
    }
  }

  private String indexProgress() throws SQLException {
    return session
        .first(
            """
            SELECT concat(': ', phase, ', ' || coalesce(100 * tuples_done / nullif(tuples_total, 0),
                                                        100 * blocks_done / nullif(blocks_total, 0)) || '%')
            FROM pg_stat_progress_create_index WHERE pid = ?
            """,
            row -> row.getString(1), pid)
        .orElse("");
  }
}
