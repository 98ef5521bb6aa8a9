package tidemark.node.command.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import tidemark.node.base.postgres.Session;

/**
 * Watches a promotion's sessions from one of its own. It reports the progress of a long step,
 * terminates the sessions that block an urgent one, and puts off one whose user's code holds up the
 * others.
 */
final class SessionMonitor {
  private static final long POLL_MILLIS = 100;
  private static final long REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * A step that can be put off gets this long, and a second more for each MB of its tables, or 50
   * of them.
   */
  private static final long LEAST_NANOS = Duration.ofSeconds(5).toNanos();

  private static final String MEGABYTES =
      "SELECT coalesce(sum(relpages), 0) / 128 + count(*) / 50 FROM pg_class WHERE oid IN (SELECT relation FROM pg_locks WHERE pid = ?)";

  /** What a session is doing, and what the monitor has seen of that. */
  private static final class Watched {
    final String subject;
    final boolean urgent;
    final Optional<List<Integer>> toPutOff;
    final long sinceNanos = System.nanoTime();
    long blockedNanos = sinceNanos;
    List<String> blockers = List.of();

    Watched(String subject, boolean urgent, Optional<List<Integer>> toPutOff) {
      this.subject = subject;
      this.urgent = urgent;
      this.toPutOff = toPutOff;
    }
  }

  private final Session session;
  private final ProgressListener listener;
  private final Map<Integer, Watched> watched = new ConcurrentHashMap<>();
  private final Set<String> ownPids = ConcurrentHashMap.newKeySet();
  private volatile boolean hasPutOff;
  private long reportedNanos = System.nanoTime();

  SessionMonitor(Session session, ProgressListener listener) {
    this.session = session;
    this.listener = listener;
  }

  /**
   * If {@code toPutOff} is present, a session that takes long is ended, and those steps put off.
   */
  void watch(Session working, String subject, boolean urgent, Optional<List<Integer>> toPutOff) {
    ownPids.add(Integer.toString(working.backendPid()));
    watched.put(working.backendPid(), new Watched(subject, urgent, toPutOff));
  }

  boolean hasPutOff() {
    return hasPutOff;
  }

  void endWatch(Session working) {
    watched.remove(working.backendPid());
  }

  void run() throws SQLException, InterruptedException {
    for (; ; Thread.sleep(POLL_MILLIS)) {
      for (Map.Entry<Integer, Watched> each : watched.entrySet()) {
        look(each.getKey(), each.getValue());
      }
    }
  }

  private void look(int pid, Watched step) throws SQLException {
    List<String> blockers = session.texts("SELECT unnest(pg_blocking_pids(?))::text", pid);
    if (step.urgent) {
      OtherSessions.end(
          session,
          blockers.stream()
              .filter(each -> step.blockers.contains(each) && !ownPids.contains(each))
              .toList());
    }
    step.blockers = blockers;
    long now = System.nanoTime();
    step.blockedNanos = blockers.isEmpty() ? step.blockedNanos : now;
    if (step.toPutOff.isPresent() && isOverdue(pid, now - step.blockedNanos)) {
      putOff(pid, step);
    } else if (now - reportedNanos > REPORT_NANOS && now - step.sinceNanos > REPORT_NANOS) {
      reportedNanos = now;
      listener.say(
          "  %s, %d s so far%s"
              .formatted(
                  step.subject,
                  Duration.ofNanos(now - step.sinceNanos).toSeconds(),
                  blockers.isEmpty() ? indexProgress(pid) : ": waiting for process " + blockers));
    }
  }

  private boolean isOverdue(int pid, long nanos) throws SQLException {
    return nanos > LEAST_NANOS
        && nanos - LEAST_NANOS > Duration.ofSeconds(session.number(MEGABYTES, pid)).toNanos();
  }

  /** A function can catch a cancellation, but not the end of its session. */
  private void putOff(int pid, Watched step) throws SQLException {
    if (!watched.remove(pid, step)) {
      return;
    }
    for (int number : step.toPutOff.orElseThrow()) {
      listener.say(
          "  %s takes long, and is put off until the other tables are open"
              .formatted(step.subject));
      session.call("UPDATE tidemark.promotion_step SET put_off = true WHERE number = ?", number);
      hasPutOff = true;
    }
    session.call("SELECT pg_terminate_backend(?)", pid);
  }

  private String indexProgress(int pid) throws SQLException {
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
