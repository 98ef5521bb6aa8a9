package tidemark.node.command.promote;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tidemark.core.promotion.StepSchedule;
import tidemark.node.base.postgres.Session;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionStep;
import tidemark.node.command.promote.convert.ConversionStep.OnFailure;
import tidemark.node.command.promote.convert.SourceSettings;

/** One session's access to {@code tidemark.promotion_step}. */
record StoredSteps(Session session) {
  /** For a session that runs steps. */
  static final String SETTINGS =
      "SET check_function_bodies = off; SET row_security = on; SET plan_cache_mode = force_generic_plan"
          + "; SET constraint_exclusion = off"; // Or the planner would run the code in checks.

  /** A step that is not done. */
  record Unfinished(
      StepSchedule.Step step, ConversionPhase phase, String subject, boolean putOff) {}

  /** What a step runs; see {@link ConversionStep}. */
  record Script(int number, String guard, String sql, String clear, OnFailure onFailure) {
    boolean mayRunUsersCode() {
      return sql.contains("tidemark.run_") || sql.contains("tidemark.try_step(");
    }

    /** The guard comes again for a name that was taken meanwhile. */
    String guarded() {
      return String.join(
          ";\n", guard, SourceSettings.before(sql) + sql + SourceSettings.after(sql), guard);
    }
  }

  /** An older release's steps do not say what they touch, and so are run in their order. */
  void upgrade() throws SQLException {
    if (!session.queryBoolean(
        "SELECT true FROM pg_attribute WHERE attrelid = 'tidemark.promotion_step'::regclass AND attname = 'stage'")) {
      session.execute(
          """
          ALTER TABLE tidemark.promotion_step ADD stage int NOT NULL DEFAULT 0,
            ADD reads int4[] NOT NULL DEFAULT '{}', ADD writes int4[] NOT NULL DEFAULT '{0}'
          """);
    }
  }

  boolean hasUnfinished(ConversionPhase phase, boolean onlyUntried) throws SQLException {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM tidemark.promotion_step WHERE phase = ? AND NOT done AND (failure IS NULL OR NOT ?))",
        phase.name(),
        onlyUntried);
  }

  /** By their numbers. A step that has failed is likely to fail again, and so is run singly. */
  Map<Integer, Unfinished> unfinished() throws SQLException {
    Map<Integer, Unfinished> steps = new LinkedHashMap<>();
    session.list(
        """
        SELECT number, stage, clear <> '' OR put_off OR failure IS NOT NULL, needs, provides, reads, writes, phase, subject, put_off
        FROM tidemark.promotion_step WHERE NOT done ORDER BY number
        """,
        row -> steps.put(row.getInt(1), read(row)));
    return steps;
  }

  private static Unfinished read(ResultSet row) throws SQLException {
    boolean putOff = row.getBoolean(10);
    List<String> provides = new ArrayList<>(List.of((String[]) row.getArray(5).getArray()));
    provides.removeIf(fact -> !putOff && ConversionStep.lacksOnlyWhilePutOff(fact));
    return new Unfinished(
        new StepSchedule.Step(
            row.getInt(1),
            row.getInt(2),
            row.getBoolean(3),
            List.of((String[]) row.getArray(4).getArray()),
            provides,
            List.of((Integer[]) row.getArray(6).getArray()),
            List.of((Integer[]) row.getArray(7).getArray())),
        ConversionPhase.valueOf(row.getString(8)),
        row.getString(9),
        putOff);
  }

  /** Those that are not done. It waits for a session that was given up while it ran one. */
  List<Script> scripts(int... numbers) throws SQLException {
    return session.list(
        "SELECT number, guard, sql, clear, on_failure FROM tidemark.promotion_step WHERE number = ANY (?) AND NOT done ORDER BY number FOR UPDATE",
        row ->
            new Script(
                row.getInt(1),
                row.getString(2),
                row.getString(3),
                row.getString(4),
                OnFailure.valueOf(row.getString(5))),
        (Object) numbers);
  }

  /**
   * What begins the transaction of some steps. Other sessions that want a table queue behind our
   * lock request, so a timeout lets them pass from time to time.
   */
  static List<String> beginning(boolean urgent) {
    return List.of(
        "START TRANSACTION", "SET LOCAL lock_timeout = '%s'".formatted(urgent ? "0" : "500ms"));
  }

  /**
   * Begins a transaction, and returns the {@link #scripts}. A session would commit a guard that
   * says {@code BEGIN}.
   */
  List<Script> begin(boolean urgent, int... numbers) throws SQLException {
    return new StoredSteps(session.guardedBy(beginning(urgent).toArray(String[]::new)))
        .scripts(numbers);
  }

  /** Marks the steps as done, each with an equal share of their time, and commits. */
  void commit(List<Script> scripts, long startedNanos) throws SQLException {
    session.call(
        "UPDATE tidemark.promotion_step SET done = true, guard = '', sql = '', failure = NULL, seconds = ? WHERE number = ANY (?); COMMIT",
        (System.nanoTime() - startedNanos) / 1e9 / Math.max(1, scripts.size()),
        scripts.stream().mapToInt(Script::number).toArray());
  }

  /** The steps that are not done, but for the tidying that has not been tried yet. */
  List<PromotionReport.LeftOut> leftOut() throws SQLException {
    return session.list(
        "SELECT subject, failure FROM tidemark.promotion_step WHERE NOT done AND (phase <> ? OR failure IS NOT NULL) ORDER BY number",
        row -> new PromotionReport.LeftOut(row.getString(1), row.getString(2)),
        ConversionPhase.TIDY.name());
  }

  void leaveOut(int number, String reason) throws SQLException {
    session.call(
        "UPDATE tidemark.promotion_step SET failure = ?, put_off = false WHERE number = ? AND NOT done",
        reason,
        number);
  }

  /** Says why the phase's steps that were put off are not run now. */
  void passOver(ConversionPhase phase) throws SQLException {
    session.call(
        "UPDATE tidemark.promotion_step SET failure = 'it was put off' WHERE phase = ? AND put_off AND NOT done",
        phase.name());
  }
}
