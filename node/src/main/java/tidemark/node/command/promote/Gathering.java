package tidemark.node.command.promote;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;
import tidemark.core.ProblemException;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;

/**
 * Copies the other shards' rows into the primary's storage, before that has any table under its own
 * name. Each shard's part of a table is one transaction, which also marks it as done, so a repeated
 * promotion copies only what is missing. The shards keep their rows.
 */
final class Gathering {
  /** The primary spends its time on indexes, so more connections than shards pay. */
  private static final int CONNECTIONS = 8;

  private static final long POLL_MILLIS = 200;
  private static final long REPORT_NANOS = Duration.ofSeconds(3).toNanos();

  private final ChosenServers chosen;
  private final ProgressListener listener;
  private final Multimap<SiteServer, Integer> pids =
      Multimaps.synchronizedMultimap(HashMultimap.create());
  private final AtomicLong copied = new AtomicLong();
  private final AtomicLong reportedNanos = new AtomicLong(System.nanoTime());

  Gathering(ChosenServers chosen, ProgressListener listener) {
    this.chosen = chosen;
    this.listener = listener;
  }

  /** Whether the primary needs the other shards no more. */
  static boolean isDone(SiteServer primary) throws SQLException {
    return primary.session().hasRelation("tidemark.gathering")
        && primary
            .session()
            .queryBoolean("SELECT coalesce(bool_and(done), true) FROM tidemark.gathering");
  }

  static List<PromotionReport.LeftOut> failures(SiteServer primary) throws SQLException {
    return !primary.session().hasRelation("tidemark.gathering")
        ? List.of()
        : primary
            .session()
            .list(
                "SELECT subject, failure FROM tidemark.gathering WHERE failure IS NOT NULL ORDER BY number",
                row -> new PromotionReport.LeftOut(row.getString(1), row.getString(2)));
  }

  void run() throws Exception {
    if (chosen.donors().isEmpty() || isDone(chosen.primary())) {
      return;
    }
    listener.say("copying the other shards' rows into " + chosen.primary().uri());
    String primary = chosen.primary().token();
    List<Task> tasks = new ArrayList<>();
    try (Scope scope = new Scope()) {
      for (SiteServer donor : chosen.donors()) {
        String token = donor.token();
        Queue<GatheringPlan.Row> tables = new ConcurrentLinkedQueue<>(unfinished(token));
        int connections = Math.max(1, CONNECTIONS / chosen.donors().size());
        for (int i = Math.min(connections, tables.size()); i > 0; i--) {
          tasks.add(
              () -> {
                Session from = open(scope, donor, token);
                Session to = open(scope, chosen.primary(), primary);
                for (GatheringPlan.Row table = tables.poll();
                    table != null;
                    table = tables.poll()) {
                  gather(table, from, to);
                }
              });
        }
      }
      for (SiteServer server : chosen.copies()) {
        scope.spawn("ending blockers", () -> endBlockers(server, scope));
      }
      scope.runAll("gather", tasks.size(), tasks);
    }
    if (!isDone(chosen.primary())) {
      throw new SQLException("some of the shards' rows have not been copied", "55000");
    }
  }

  /** The largest come first. */
  private List<GatheringPlan.Row> unfinished(String shard) throws SQLException {
    return chosen
        .primary()
        .session()
        .list(
            "SELECT number, subject, copy_out, copy_in, bytes, required FROM tidemark.gathering WHERE shard = ? AND NOT done ORDER BY bytes DESC",
            row ->
                new GatheringPlan.Row(
                    row.getInt(1),
                    shard,
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getLong(5),
                    row.getBoolean(6)),
            shard);
  }

  private Session open(Scope scope, SiteServer server, String token) throws SQLException {
    Session session = Database.replica(server.uri()).open(scope, "gather");
    if (!session.queryBoolean("SELECT token = ? FROM tidemark.promotion", token)) {
      throw new SQLException(server.uri() + " now leads to another database", "55000");
    }
    pids.put(server, session.backendPid());
    return session.withNetworkTimeout(Duration.ZERO);
  }

  /**
   * Terminates the sessions that block the gathering, since none may keep the tables from opening.
   */
  private void endBlockers(SiteServer server, Scope scope)
      throws SQLException, InterruptedException {
    Session session = Database.replica(server.uri()).open(scope, "promote");
    for (List<String> earlier = List.of(); ; Thread.sleep(POLL_MILLIS)) {
      List<String> blockers =
          session.texts(
              "SELECT blocker::text FROM CAST(? AS int4[]) ours, unnest(ours) pid, unnest(pg_blocking_pids(pid)) blocker WHERE blocker <> ALL (ours)",
              (Object) pids.get(server).toArray(new Integer[0]));
      OtherSessions.end(session, blockers.stream().filter(earlier::contains).toList());
      earlier = blockers;
    }
  }

  private void gather(GatheringPlan.Row table, Session from, Session to) throws SQLException {
    listener.begin("copying " + table.subject());
    to.execute("BEGIN");
    try {
      // A session of a promotion that was killed may be about to commit the same rows.
      if (to.queryBoolean(
          "SELECT NOT done FROM tidemark.gathering WHERE number = ? FOR UPDATE", table.number())) {
        to.call(
            "UPDATE tidemark.gathering SET done = true, rows = ? WHERE number = ?",
            copy(table, from, to),
            table.number());
      }
    } catch (SQLException e) {
      if (table.required() || Database.isUnavailable(e) || StepRunner.isTemporary(e)) {
        throw new ProblemException(
            "the promotion has stopped while copying " + table.subject(),
            e.getMessage(),
            "Remove the cause, and run \"tidemark promote\" again: it resumes where it stopped.");
      }
      to.execute("ROLLBACK; BEGIN");
      to.call(
          "UPDATE tidemark.gathering SET done = true, failure = ? WHERE number = ?",
          "they stay in the table of the same name there: "
              + Database.firstLine(e).replace("ERROR: ", ""),
          table.number());
    }
    to.execute("COMMIT");
  }

  private long copy(GatheringPlan.Row table, Session from, Session to) throws SQLException {
    CopyIn in = to.copy().copyIn(table.copyIn());
    try {
      CopyOut out = from.copy().copyOut(table.copyOut());
      for (byte[] row = out.readFromCopy(); row != null; row = out.readFromCopy()) {
        in.writeToCopy(row, 0, row.length);
        count();
      }
      long taken = in.endCopy();
      if (taken != out.getHandledRowCount()) {
        throw new SQLException(
            "only %d of %d rows were taken".formatted(taken, out.getHandledRowCount()), "55000");
      }
      return taken;
    } catch (SQLException e) {
      if (in.isActive() && !Database.isUnavailable(e)) {
        in.cancelCopy();
      }
      throw e;
    }
  }

  private void count() {
    long rows = copied.incrementAndGet();
    long last = reportedNanos.get();
    if (rows % 4096 == 0
        && System.nanoTime() - last > REPORT_NANOS
        && reportedNanos.compareAndSet(last, System.nanoTime())) {
      listener.say("  %,d rows so far".formatted(rows));
    }
  }
}
