package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import tidemark.core.ProblemException;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.command.promote.convert.ConversionPhase;

/** Runs the steps that are stored in one server, each in the transaction that marks it as done. */
final class StepRunner {
  /** SQLSTATEs of temporary failures, which say nothing about the statement itself. */
  private static final String TEMPORARY_ERRORS = "(08|40|53|57|XX)...|58030|25006";

  private static final String ALREADY_THERE = "42710";
  private static final long PAUSE_MILLIS = 200;

  private record Step(int number, String subject, String sql, String clear, boolean essential) {}

  private final SiteServer server;
  private final Session session;

  StepRunner(SiteServer server) throws SQLException {
    this.server = server;
    session = server.session();
    session.execute(
        "SET check_function_bodies = off; SET row_security = on; SET maintenance_work_mem = '512MB'");
  }

  boolean hasUntried(ConversionPhase phase) throws SQLException {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM tidemark.promotion_step WHERE phase = ? AND NOT done AND failure IS NULL)",
        phase.name());
  }

  /**
   * Tries all unfinished steps, and repeats as long as that makes progress: a view may be listed
   * before the one that it reads.
   */
  void run(ConversionPhase phase, boolean urgent) throws SQLException, InterruptedException {
    session.execute("SET synchronous_commit = off");
    for (boolean helped = true; helped; ) {
      helped = false;
      for (Step step : pending(phase)) {
        server.begin(step.subject(), urgent);
        helped |= finish(step, urgent);
      }
    }
    server.endWatch();
    server.flush();
  }

  private List<Step> pending(ConversionPhase phase) throws SQLException {
    return session.list(
        "SELECT number, subject, sql, clear, essential FROM tidemark.promotion_step WHERE phase = ? AND NOT done ORDER BY number",
        row ->
            new Step(
                row.getInt(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                row.getBoolean(5)),
        phase.name());
  }

  private boolean finish(Step step, boolean urgent) throws SQLException, InterruptedException {
    while (true) {
      try {
        attempt(step, urgent);
        return true;
      } catch (SQLException e) {
        if (Database.isUnavailable(e)) {
          throw e;
        }
        session.execute("ROLLBACK");
        if (!Database.isLockWait(e)) {
          return failed(step, e);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  private void attempt(Step step, boolean urgent) throws SQLException {
    long started = System.nanoTime();
    if (step.clear().isEmpty()) {
      // Other sessions that want the table queue behind our lock request, so a timeout lets them
      // pass from time to time.
      session.execute(
          "BEGIN; SET LOCAL lock_timeout = '%s';\n%s"
              .formatted(urgent ? "0" : "500ms", step.sql()));
    } else {
      session.execute(step.clear());
      session.execute(step.sql());
      session.execute("BEGIN");
    }
    commit(step, (System.nanoTime() - started) / 1e9);
  }

  private void commit(Step step, double seconds) throws SQLException {
    session.call(
        "UPDATE tidemark.promotion_step SET done = true, failure = NULL, seconds = ? WHERE number = ?; COMMIT",
        seconds,
        step.number());
  }

  /** Returns whether the step counts as done all the same. */
  private boolean failed(Step step, SQLException failure) throws SQLException {
    String state = Objects.toString(failure.getSQLState(), "");
    String reason = Database.firstLine(failure).replace("ERROR: ", "");
    if (step.essential() || state.matches(TEMPORARY_ERRORS)) {
      throw new ProblemException(
          "the promotion has stopped at %s, on %s".formatted(step.subject(), server.uri()),
          failure.getMessage(),
          "Remove the cause, and run \"tidemark promote\" again: it resumes where it stopped.");
    }
    if (state.equals(ALREADY_THERE)) {
      session.execute("BEGIN");
      commit(step, 0);
      return true;
    }
    session.execute(step.clear());
    session.call(
        "UPDATE tidemark.promotion_step SET failure = ? WHERE number = ?", reason, step.number());
    return false;
  }
}
