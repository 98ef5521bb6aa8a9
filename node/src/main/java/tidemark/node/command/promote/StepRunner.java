package tidemark.node.command.promote;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.postgresql.util.PSQLException;
import tidemark.core.ProblemException;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionStep;
import tidemark.node.command.promote.convert.ConversionStep.OnFailure;

/**
 * Runs the steps that are stored in one server, each in the transaction that marks it as done.
 *
 * <p>A user's function may never return. So until all tables are open, a step that runs as another
 * role is <em>put off</em> if it takes long. Its table stays closed, and it gets all the time that
 * it needs when the other steps are through.
 */
final class StepRunner {
  /** SQLSTATEs of temporary failures, which say nothing about the statement itself. */
  private static final String TEMPORARY_ERRORS = "(08|40|53|57)...|XX00[12]|58030|25006";

  private static final String ALREADY_THERE = "42710";
  private static final long PAUSE_MILLIS = 200;

  private record Step(
      int number,
      String phase,
      String subject,
      boolean putOff,
      List<String> provides,
      List<String> needs) {}

  private record Script(String guard, String sql, String clear, OnFailure onFailure) {
    boolean mayRunUsersCode() {
      return sql.contains("tidemark.run_as(") || sql.contains("tidemark.try_step(");
    }
  }

  private final SiteServer server;
  private final Session session;
  private boolean patient;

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

  /** From now on no step is put off. Returns whether any has been. */
  boolean becomePatient() throws SQLException {
    patient = true;
    return unfinished().stream().anyMatch(Step::putOff);
  }

  /**
   * Tries all unfinished steps, and repeats as long as that makes progress: a view may be listed
   * before the one that it reads.
   */
  void run(ConversionPhase phase, boolean urgent) throws SQLException, InterruptedException {
    if (urgent && phase == ConversionPhase.CONVERT) {
      server.awaitOrEndReaders();
    }
    try {
      runUnfinished(phase, urgent);
    } catch (SQLException e) {
      if (server.hasPutOffAStep()) {
        throw new StepPutOffException(e);
      }
      throw e;
    }
  }

  private void runUnfinished(ConversionPhase phase, boolean urgent)
      throws SQLException, InterruptedException {
    session.execute("SET synchronous_commit = off");
    for (boolean helped = true; helped; ) {
      helped = false;
      List<Step> unfinished = unfinished();
      Multimap<String, Step> lacking = LinkedHashMultimap.create();
      for (Step step : unfinished) {
        step.provides().stream()
            .filter(fact -> step.putOff() || !ConversionStep.lacksOnlyWhilePutOff(fact))
            .forEach(fact -> lacking.put(fact, step));
      }
      for (Step step : unfinished) {
        if (!step.phase().equals(phase.name())) {
          continue;
        }
        if (step.putOff() && !patient) {
          session.call(
              "UPDATE tidemark.promotion_step SET failure = 'it was put off' WHERE number = ?",
              step.number());
        } else if (tryOnce(step, lacking, urgent)) {
          helped = true;
          step.provides().forEach(fact -> lacking.remove(fact, step));
        } else {
          helped |= step.putOff(); // It no longer keeps its table closed.
        }
      }
    }
    server.endWatch();
    server.flush();
  }

  private List<Step> unfinished() throws SQLException {
    return session.list(
        "SELECT number, phase, subject, provides, needs, put_off FROM tidemark.promotion_step WHERE NOT done ORDER BY number",
        row ->
            new Step(
                row.getInt(1),
                row.getString(2),
                row.getString(3),
                row.getBoolean(6),
                List.of((String[]) row.getArray(4).getArray()),
                List.of((String[]) row.getArray(5).getArray())));
  }

  /** Returns whether the step is done. {@code lacking} has the unfinished steps by their facts. */
  private boolean tryOnce(Step step, Multimap<String, Step> lacking, boolean urgent)
      throws SQLException, InterruptedException {
    Optional<Script> script = scriptUnlessDone(step);
    if (script.isEmpty()) {
      return true; // The step before it has run it.
    }
    Optional<Step> awaited =
        step.needs().stream().flatMap(fact -> lacking.get(fact).stream()).findFirst();
    if (awaited.isPresent()) {
      leaveOut(step, "it needs %s, which was left out".formatted(awaited.get().subject()));
      return false;
    }
    boolean limited =
        !patient
            && script.get().mayRunUsersCode()
            && ConversionPhase.valueOf(step.phase()).compareTo(ConversionPhase.UNIQUE_INDEXES) <= 0;
    server.begin(
        step.subject(), urgent, limited ? OptionalInt.of(step.number()) : OptionalInt.empty());
    return finish(step, script.get(), urgent);
  }

  private Optional<Script> scriptUnlessDone(Step step) throws SQLException {
    return session.first(
        "SELECT guard, sql, clear, on_failure FROM tidemark.promotion_step WHERE number = ? AND NOT done",
        row ->
            new Script(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                OnFailure.valueOf(row.getString(4))),
        step.number());
  }

  private boolean finish(Step step, Script script, boolean urgent)
      throws SQLException, InterruptedException {
    while (true) {
      try {
        long started = System.nanoTime();
        attempt(script, urgent);
        commit(step, (System.nanoTime() - started) / 1e9);
        return true;
      } catch (SQLException e) {
        if (isUnavailable(e)) {
          throw e;
        }
        session.execute("ROLLBACK");
        if (isRaised(e) || !Database.isLockWait(e)) {
          return failed(step, script, e);
        }
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  /** Whether a function chose the SQLSTATE, which then says nothing about the server. */
  private static boolean isRaised(SQLException failure) {
    return failure instanceof PSQLException reported
        && reported.getServerErrorMessage() != null
        && "exec_stmt_raise".equals(reported.getServerErrorMessage().getRoutine());
  }

  static boolean isTemporary(SQLException failure) {
    return Objects.toString(failure.getSQLState(), "").matches(TEMPORARY_ERRORS)
        && !isRaised(failure);
  }

  private static boolean isUnavailable(SQLException failure) {
    return Database.isUnavailable(failure) && !isRaised(failure);
  }

  private void attempt(Script script, boolean urgent) throws SQLException {
    if (script.clear().isEmpty()) {
      // Other sessions that want the table queue behind our lock request, so a timeout lets them
      // pass from time to time. The guard comes again for a name that was taken meanwhile.
      session.execute(
          "BEGIN; SET LOCAL lock_timeout = '%1$s'; %2$s;\n%3$s;\n%2$s"
              .formatted(urgent ? "0" : "500ms", script.guard(), script.sql()));
      return;
    }
    session.execute(script.guard());
    session.execute(script.clear());
    try {
      session.execute(script.sql());
    } catch (SQLException e) {
      if (!isUnavailable(e)) {
        session.execute(script.guard());
        session.execute(script.clear());
      }
      throw e;
    }
    session.execute("BEGIN");
  }

  private void commit(Step step, double seconds) throws SQLException {
    session.call(
        "UPDATE tidemark.promotion_step SET done = true, sql = '', failure = NULL, seconds = ? WHERE number = ?; COMMIT",
        seconds,
        step.number());
  }

  /** Returns whether the step counts as done all the same. */
  private boolean failed(Step step, Script script, SQLException failure) throws SQLException {
    OnFailure meaning = script.onFailure();
    String state = Objects.toString(failure.getSQLState(), "");
    String reason = Database.firstLine(failure).replace("ERROR: ", "");
    // A function can make its own transaction read-only.
    boolean usersDoing = state.equals("25006") && script.mayRunUsersCode();
    if (meaning == OnFailure.STOP || (isTemporary(failure) && !usersDoing)) {
      throw new ProblemException(
          "the promotion has stopped at %s, on %s".formatted(step.subject(), server.uri()),
          failure.getMessage(),
          "Remove the cause, and run \"tidemark promote\" again: it resumes where it stopped.");
    }
    if (meaning == OnFailure.ACCEPT_DUPLICATE && state.equals(ALREADY_THERE)) {
      session.execute("BEGIN");
      commit(step, 0);
      return true;
    }
    leaveOut(step, reason);
    return false;
  }

  private void leaveOut(Step step, String reason) throws SQLException {
    session.call(
        "UPDATE tidemark.promotion_step SET failure = ?, put_off = false WHERE number = ?",
        reason,
        step.number());
  }
}
