package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.postgresql.util.PSQLException;
import tidemark.core.ProblemException;
import tidemark.core.promotion.StepSchedule;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.StoredSteps.Script;
import tidemark.node.command.promote.StoredSteps.Unfinished;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionStep.OnFailure;
import tidemark.node.command.promote.convert.SourceSettings;
import tidemark.node.command.promote.convert.SourceText;

/**
 * Runs the steps that are stored in one server, each in the transaction that marks it as done. A
 * {@link StepSchedule} says which run together.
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
  private static final int TIDIED_TOGETHER = 4;

  private final SiteServer server;
  private final Session session;
  private final StoredSteps stored;
  private final BatchSessions batches;
  private boolean patient;

  StepRunner(Scope scope, SiteServer server, DatabaseSettings ofSource, int applyConnections)
      throws SQLException {
    this.server = server;
    session = server.session();
    String settings = StoredSteps.SETTINGS + "; " + SourceSettings.forSession(ofSource);
    session.execute(settings + "; SET maintenance_work_mem = '512MB'");
    stored = new StoredSteps(session);
    batches = new BatchSessions(scope, server, settings, applyConnections);
  }

  boolean hasUntried(ConversionPhase phase) throws SQLException {
    return stored.hasUnfinished(phase, true);
  }

  /** From now on no step is put off. Returns whether any has been. */
  boolean becomePatient() throws SQLException {
    patient = true;
    return stored.unfinished().values().stream().anyMatch(Unfinished::putOff);
  }

  /**
   * Tries all unfinished steps, and repeats as long as that makes progress: a view may be listed
   * before the one that it reads.
   */
  void run(ConversionPhase phase, boolean urgent) throws SQLException, InterruptedException {
    if (urgent && phase == ConversionPhase.CONVERT) {
      server.otherSessions().awaitOrEndReaders();
    }
    try {
      session.execute("SET synchronous_commit = off");
      boolean helped = true;
      while (helped && stored.hasUnfinished(phase, false)) {
        helped = pass(phase, urgent);
      }
      server.flush();
    } catch (SQLException e) {
      if (server.monitor().hasPutOff()) {
        throw new StepPutOffException(e);
      }
      throw e;
    }
  }

  /** Returns whether another pass may get further. */
  private boolean pass(ConversionPhase phase, boolean urgent)
      throws SQLException, InterruptedException {
    Map<Integer, Unfinished> steps = stored.unfinished();
    if (!patient && steps.values().stream().anyMatch(Unfinished::putOff)) {
      stored.passOver(phase);
    }
    Map<Boolean, List<StepSchedule.Step>> due =
        steps.values().stream()
            .collect(
                Collectors.partitioningBy(
                    each -> each.phase() == phase && (patient || !each.putOff()),
                    Collectors.mapping(Unfinished::step, Collectors.toList())));
    StepSchedule schedule =
        new StepSchedule(
            due.get(true), due.get(false), batches.count(!urgent), batchSize(phase, urgent));
    boolean limited = !patient && phase.compareTo(ConversionPhase.UNIQUE_INDEXES) <= 0;
    boolean helped = false;
    while (!schedule.isFinished()) {
      Optional<StepSchedule.Work> work = schedule.next();
      if (work.isEmpty()) {
        BatchSessions.Ended ended = batches.awaitAny();
        schedule.ended(ended.batch(), ended.outcome());
        helped |= ended.outcome() == StepSchedule.Outcome.COMMITTED;
      } else if (work.get() instanceof StepSchedule.Batch batch) {
        batch.steps().forEach(step -> server.announce(steps.get(step.number()).subject()));
        batches.start(batch, steps.get(batch.steps().get(0).number()).subject(), urgent, limited);
      } else if (work.get() instanceof StepSchedule.Omission omission) {
        String awaited = steps.get(omission.awaited()).subject();
        stored.leaveOut(
            omission.step().number(), "it needs %s, which was left out".formatted(awaited));
        helped |= steps.get(omission.step().number()).putOff();
      } else if (work.get() instanceof StepSchedule.Single single) {
        Unfinished step = steps.get(single.step().number());
        boolean done = runSingly(step, urgent, limited);
        if (done) {
          schedule.done(single.step());
        }
        helped |= done || step.putOff(); // One that has failed no longer keeps its table closed.
      }
    }
    return helped;
  }

  /**
   * Beside writers, a transaction that locks several of their tables could be part of a deadlock.
   * Tidying locks none, and each commit that drops a table searches all shared buffers.
   */
  private int batchSize(ConversionPhase phase, boolean urgent) {
    int beside = phase == ConversionPhase.TIDY ? TIDIED_TOGETHER : 1;
    return urgent ? batches.batchSize() : Math.min(beside, batches.batchSize());
  }

  /** Returns whether the step is done. */
  private boolean runSingly(Unfinished step, boolean urgent, boolean limited)
      throws SQLException, InterruptedException {
    List<Script> scripts = stored.scripts(step.step().number());
    if (scripts.isEmpty()) {
      return true; // Another step has run it, or a batch whose answer was lost.
    }
    Script script = scripts.get(0);
    server.announce(step.subject());
    server
        .monitor()
        .watch(
            session,
            step.subject(),
            urgent,
            limited && script.mayRunUsersCode()
                ? Optional.of(List.of(script.number()))
                : Optional.empty());
    boolean done = finish(step.subject(), script, urgent);
    server.endWatch();
    return done;
  }

  private boolean finish(String subject, Script script, boolean urgent)
      throws SQLException, InterruptedException {
    while (true) {
      try {
        long started = System.nanoTime();
        attempt(script, urgent);
        stored.commit(List.of(script), started);
        return true;
      } catch (SQLException e) {
        if (isUnavailable(e)) {
          throw e;
        }
        session.execute("ROLLBACK");
        if (isRaised(e) || !Database.isLockWait(e)) {
          return failed(subject, script, e);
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
      session.execute(String.join("; ", StoredSteps.beginning(urgent)) + "; " + script.guarded());
      return;
    }
    session.execute(script.guard());
    session.execute(script.clear());
    session.execute(SourceSettings.before(script.sql()));
    try {
      for (String statement : SourceText.split(script.sql())) {
        session.execute(statement);
      }
    } catch (SQLException e) {
      if (!isUnavailable(e)) {
        session.execute(SourceText.RESET_PATH);
        session.execute(SourceSettings.after(script.sql()));
        session.execute(script.guard());
        session.execute(script.clear());
      }
      throw e;
    }
    session.execute(SourceSettings.after(script.sql()));
    session.execute("BEGIN");
  }

  /** Returns whether the step counts as done all the same. */
  private boolean failed(String subject, Script script, SQLException failure) throws SQLException {
    OnFailure meaning = script.onFailure();
    String state = Objects.toString(failure.getSQLState(), "");
    String reason = Database.firstLine(failure).replace("ERROR: ", "");
    // A function can make its own transaction read-only.
    boolean usersDoing = state.equals("25006") && script.mayRunUsersCode();
    if (meaning == OnFailure.STOP || (isTemporary(failure) && !usersDoing)) {
      throw new ProblemException(
          "the promotion has stopped at %s, on %s".formatted(subject, server.uri()),
          failure.getMessage(),
          "Remove the cause, and run \"tidemark promote\" again: it resumes where it stopped.");
    }
    if (meaning == OnFailure.ACCEPT_DUPLICATE && state.equals(ALREADY_THERE)) {
      session.execute("BEGIN");
      stored.commit(List.of(script), System.nanoTime());
      return true;
    }
    stored.leaveOut(script.number(), reason);
    return false;
  }
}
