package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import tidemark.node.base.postgres.Session;

/**
 * Watches a promotion's session from a second one. It reports the progress of a long step,
 * terminates the sessions that block an urgent one, and puts off one whose user's code holds up the
 * others.
 */
final class SessionMonitor {
  private static final long POLL_MILLIS = 200;
  private static final long REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  /** A step that can be put off gets this long, and a second more for each MB of its tables. */
  private static final long LEAST_NANOS = Duration.ofSeconds(5).toNanos();

  private static final String MEGABYTES =
      "SELECT coalesce(sum(relpages), 0) / 128 FROM pg_class WHERE oid IN (SELECT relation FROM pg_locks WHERE pid = ?)";

  /** {@code step} is its number, if it can be put off. */
  private record Watched(String subject, boolean urgent, OptionalInt step, long sinceNanos) {}

  private final Session session;
  private final int pid;
  private final ProgressListener listener;
  private volatile Optional<Watched> watched = Optional.empty();
  private volatile boolean hasPutOff;

  SessionMonitor(Session session, int pid, ProgressListener listener) {
    this.session = session;
    this.pid = pid;
    this.listener = listener;
  }

  void watch(String subject, boolean urgent, OptionalInt step) {
    watched = Optional.of(new Watched(subject, urgent, step, System.nanoTime()));
  }

  boolean hasPutOff() {
    return hasPutOff;
  }

  void endWatch() {
    watched = Optional.empty();
  }

  void run() throws SQLException, InterruptedException {
    List<String> earlier = List.of();
    long blockedNanos = System.nanoTime();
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
      blockedNanos = blockers.isEmpty() ? blockedNanos : now;
      if (isOverdue(step.get(), Math.min(now - blockedNanos, now - step.get().sinceNanos()))) {
        putOff(step.get());
        return;
      }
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

  private boolean isOverdue(Watched step, long nanos) throws SQLException {
    return step.step().isPresent()
        && nanos > LEAST_NANOS
        && nanos - LEAST_NANOS > Duration.ofSeconds(session.number(MEGABYTES, pid)).toNanos();
  }

  /** A function can catch a cancellation, but not the end of its session. */
  private void putOff(Watched step) throws SQLException {
    listener.say(
        "  %s takes long, and is put off until the other tables are open"
            .formatted(step.subject()));
    session.call(
        "UPDATE tidemark.promotion_step SET put_off = true WHERE number = ?",
        step.step().getAsInt());
    hasPutOff = true;
    session.call("SELECT pg_terminate_backend(?)", pid);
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
