package tidemark.lab.fuzz;

import static tidemark.lab.fuzz.SourceSession.SUPERUSER;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.postgresql.core.TransactionState;
import tidemark.lab.fuzz.FuzzStep.Action;
import tidemark.lab.fuzz.SchemaSnapshot.Table;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.Layout;

/**
 * Draws the steps of one round: which session goes next, where its transactions begin and end, and
 * when something is killed. The same seed gives the same steps as long as statements have the same
 * outcomes, which a lock timeout or a random default can change.
 */
final class RandomWorkload {
  private static final List<Integer> SESSIONS = List.of(1, 2, 3, 4);

  private static final int USUAL_TABLES = 16;

  /**
   * For defaults and USING: a function that writes a row and runs DDL in the midst of a rewrite.
   */
  private static final String LOGGED_FUNCTION =
      "CREATE FUNCTION audit.logged(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN"
          + " CREATE TEMP TABLE IF NOT EXISTS rates (r int);"
          + " INSERT INTO audit.log (tag) VALUES ('called'); RETURN n + 20000; END $$";

  /** A row in this table runs its DDL when the transaction commits. */
  private static final String DEFERRED_DDL =
      "CREATE TABLE audit.deferred (ddl text);"
          + " CREATE FUNCTION audit.run() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN"
          + " EXECUTE NEW.ddl; DELETE FROM audit.deferred; RETURN NULL; END $$;"
          + " CREATE CONSTRAINT TRIGGER run AFTER INSERT ON audit.deferred INITIALLY DEFERRED"
          + " FOR EACH ROW EXECUTE FUNCTION audit.run()";

  private final StepRunner runner;
  private final RandomChoices random;
  private final StatementMix mix;
  private final int percentDdl;
  private final Set<Integer> withSavepoint = new HashSet<>();
  private final boolean changesExclude;
  private final boolean makesBacklogs;
  private int replicaServers;
  private int excludeChanges;

  RandomWorkload(StepRunner runner, long seed, boolean changesExclude, boolean makesBacklogs) {
    this.makesBacklogs = makesBacklogs;
    this.changesExclude = changesExclude;
    this.runner = runner;
    random = new RandomChoices(seed);
    mix = new StatementMix(random);
    percentDdl = 20 + random.below(45);
  }

  void run(
      List<Postgres.Version> versions,
      Site.Layout shape,
      String onClosedTable,
      Layout layout,
      int steps,
      BooleanSupplier timeLeft)
      throws SQLException {
    control(
        Action.SERVERS,
        "%s %s %d %d %s %s"
            .formatted(
                random.pick(versions),
                random.pick(versions),
                shape.shards(),
                shape.copies(),
                onClosedTable,
                layout));
    replicaServers = shape.servers();
    prepareSource();
    control(Action.START_TIDEMARK, "");
    for (int i = random.percent(30) ? 150 : 0; i > 0; i--) {
      stepOfOneSession();
    }
    endTransactionsAndSettle();

    if (changesExclude) {
      changeExclude();
    }
    while (runner.statementLog().size() < steps && timeLeft.getAsBoolean()) {
      if (makesBacklogs) {
        control(Action.BEGIN_BACKLOG, "");
      }
      for (int i = 20 + random.below(120); i > 0; i--) {
        step();
      }
      if (runner.isInBacklog()) {
        control(Action.KILL_TIDEMARK, "");
      }
      endTransactionsAndSettle();
      if (random.percent(30)) {
        addPartitionAndExpectOpen();
      }
      if (changesExclude && random.percent(20)) {
        changeExclude();
      }
      if (random.percent(4)) {
        control(Action.RESYNC_ALL, "");
      }
      if (random.percent(50)) {
        sql(1, mix.exclusive(source().committedSchema()));
      }
    }
    endTransactionsAndSettle();
    control(Action.VERIFY, "");
  }

  private void prepareSource() throws SQLException {
    sql(
        SUPERUSER,
        "CREATE ROLE app; CREATE ROLE other ROLE app; GRANT CREATE ON DATABASE source TO app;"
            + " ALTER SCHEMA public OWNER TO app;"
            + " ALTER DEFAULT PRIVILEGES FOR ROLE app GRANT ALL ON SCHEMAS TO other; GRANT ALL ON SCHEMA public TO other;"
            + " GRANT SET ON PARAMETER session_replication_role TO app");
    sql(1, "CREATE SCHEMA audit; CREATE TABLE audit.log (id serial PRIMARY KEY, tag text)");
    sql(SUPERUSER, "CREATE TABLESPACE spare OWNER app LOCATION ''");
    sql(SUPERUSER, "CREATE ACCESS METHOD heap2 TYPE TABLE HANDLER heap_tableam_handler");
    sql(1, "CREATE EXTENSION citext SCHEMA audit; " + TypeStatements.CREATE_PAIR_VIEW);
    sql(1, LOGGED_FUNCTION);
    sql(1, DEFERRED_DDL);
    if (random.percent(60)) {
      createAuditTriggers();
    }
    for (int i = 0; i < 15; i++) {
      sql(1, mix.creation(source().committedSchema()));
      sql(1, mix.write(source().committedSchema()));
    }
  }

  /** Event triggers fire in order of name, so these come before and after Tidemark's. */
  private void createAuditTriggers() throws SQLException {
    String action =
        random.oneOf(
            "INSERT INTO audit.log (tag) VALUES (tg_tag)",
            "INSERT INTO audit.log (tag) VALUES (tg_tag)",
            "CREATE TABLE IF NOT EXISTS audit.log (tag text)",
            "NULL");
    String function = SimpleQueries.resource("audit.sql").replace("%ACTION%", action);
    sql(SUPERUSER, function.replaceAll("\\s+", " ").strip());
    for (String event :
        List.of("ddl_command_end", "ddl_command_start", "sql_drop", "table_rewrite")) {
      if (event.equals("ddl_command_end") || random.percent(30)) {
        sql(
            SUPERUSER,
            "CREATE EVENT TRIGGER %1$s_%2$s ON %2$s EXECUTE FUNCTION audit.record()"
                .formatted(random.oneOf("a", "z"), event));
      }
    }
  }

  private void step() throws SQLException {
    int roll = random.below(1000);
    if (roll < 3) {
      kill();
    } else if (roll < 4 && !runner.isInBacklog()) {
      List<Table> tables = source().committedSchema().tablesThat(table -> !table.partitioned());
      if (!tables.isEmpty()) {
        control(Action.RESYNC, random.pick(tables).name().replace("\"", ""));
      }
    } else if (roll < 8) {
      control(Action.KILL_SESSION, random.pick(SESSIONS).toString());
    } else if (roll < 30 && !runner.isInBacklog()) {
      control(Action.CATCH_UP, "");
    } else if (roll < 33) {
      boolean idle =
          source().transactionState(StepRunner.UNRELATED_SESSION) == TransactionState.IDLE;
      sql(StepRunner.UNRELATED_SESSION, idle ? "BEGIN; SELECT txid_current()" : "COMMIT");
    } else if (roll < 80) {
      endOnePreparedTransaction();
    } else {
      stepOfOneSession();
    }
  }

  /** A new table leaves the replica with each change, which shows when that has taken effect. */
  private void changeExclude() throws SQLException {
    String marker = "audit.marker" + ++excludeChanges;
    sql(
        1,
        "DROP TABLE IF EXISTS audit.marker%d; CREATE TABLE %s (id int)"
            .formatted(excludeChanges - 1, marker));
    control(Action.EXCLUDE, marker + " " + random.oneOf("*.t?", "*.t2?", "s1.*", "s2.* *.t1?"));
  }

  private void kill() throws SQLException {
    Action action =
        random.pick(
            List.of(
                Action.KILL_TIDEMARK,
                Action.KILL_TIDEMARK,
                Action.KILL_TIDEMARK_CONNECTIONS,
                Action.CRASH_SOURCE,
                Action.CRASH_REPLICA));
    control(
        action,
        action == Action.CRASH_REPLICA ? Integer.toString(random.below(replicaServers)) : "");
  }

  private void stepOfOneSession() throws SQLException {
    int session = random.pick(SESSIONS);
    if (source().isBusy(session)) {
      if (random.percent(8)) {
        control(Action.CANCEL, Integer.toString(session));
      }
      return;
    }
    switch (source().transactionState(session)) {
      case IDLE -> startSomething(session);
      case OPEN -> continueTransaction(session);
      case FAILED ->
          sql(
              session,
              withSavepoint.contains(session) && random.percent(90) ? "ROLLBACK TO s" : "ROLLBACK");
    }
  }

  private void startSomething(int session) throws SQLException {
    int roll = random.below(100);
    if (roll < 6) {
      sql(session, mix.standalone(source().committedSchema()));
    } else if (roll < 60) {
      sql(session, statement(source().committedSchema()));
    } else {
      withSavepoint.remove(session);
      String level = random.oneOf("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE");
      sql(
          session,
          "BEGIN ISOLATION LEVEL "
              + level
              + random.maybe(30, "; SET LOCAL lock_timeout = '25ms'")
              + random.maybe(30, "; SET LOCAL " + unusualSetting())
              + "; SELECT 1");
    }
  }

  private String unusualSetting() {
    return random.oneOf(
        "search_path = ''",
        "TimeZone = 'Asia/Kathmandu'",
        "IntervalStyle = sql_standard",
        "extra_float_digits = -10",
        "bytea_output = escape",
        "quote_all_identifiers = on",
        "session_replication_role = replica");
  }

  private void continueTransaction(int session) throws SQLException {
    int roll = random.below(100);
    if (roll < 20) {
      sql(session, "COMMIT");
    } else if (roll < 22) {
      sql(session, "ROLLBACK");
    } else if (roll < 24) {
      sql(session, "PREPARE TRANSACTION 'p" + random.below(1000) + "'");
    } else if (roll < 30 && withSavepoint.contains(session)) {
      sql(session, random.oneOf("ROLLBACK TO s", "ROLLBACK TO s", "RELEASE s; SAVEPOINT s"));
    } else {
      SchemaSnapshot schema =
          random.percent(65) ? source().schemaSeenBy(session) : source().committedSchema();
      boolean savepoint = random.percent(40);
      if (savepoint) {
        withSavepoint.add(session);
      }
      sql(session, statement(schema).map(text -> savepoint ? "SAVEPOINT s; " + text : text));
    }
  }

  private Optional<String> statement(SchemaSnapshot schema) {
    if (!random.percent(percentDdl)) {
      return mix.write(schema);
    }
    int tables = schema.tables().size();
    Optional<String> ddl;
    if (random.percent(tables < USUAL_TABLES ? 45 : 20)) {
      ddl = tables > USUAL_TABLES + random.below(8) ? mix.dropTable(schema) : mix.creation(schema);
    } else {
      ddl = mix.change(schema);
    }
    if (random.percent(15)) {
      // A migration: more statements in the same query string, of which some may fail.
      ddl = ddl.map(first -> first + "; " + random.several("; ", () -> optionalStatement(schema)));
    }
    return ddl.map(this::sometimesInABlock);
  }

  private String optionalStatement(SchemaSnapshot schema) {
    return "DO $try$ BEGIN EXECUTE $one$%s$one$; EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception OR integrity_constraint_violation THEN END $try$"
        .formatted((random.percent(50) ? mix.write(schema) : mix.change(schema)).orElse("SELECT"));
  }

  private String sometimesInABlock(String ddl) {
    String block =
        random.oneOf(
            "DO $do$ BEGIN EXECUTE $ddl$%s$ddl$; END $do$",
            "DO $do$ BEGIN EXECUTE $ddl$%s$ddl$; EXCEPTION WHEN raise_exception THEN END $do$",
            "DO $do$ BEGIN EXECUTE $ddl$%s$ddl$; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END $do$",
            "DO $do$ BEGIN %s; END $do$",
            "CREATE OR REPLACE FUNCTION audit.migrate#() RETURNS void LANGUAGE sql AS $ddl$%s$ddl$; SELECT audit.migrate#()",
            "CREATE OR REPLACE PROCEDURE audit.upgrade#() LANGUAGE plpgsql SET search_path = '' AS $ddl$BEGIN %s; END$ddl$; CALL audit.upgrade#()",
            // A wait for a lock is judged by the text of its statement, which here would be COMMIT.
            ddl.matches(".*SET (UNLOGGED|EXPRESSION).*")
                ? "%s"
                : "INSERT INTO audit.deferred VALUES ($ddl$%s$ddl$)");
    return random.percent(25)
        ? block.replace("#", Integer.toString(random.below(50))).formatted(ddl)
        : ddl;
  }

  private void endOnePreparedTransaction() throws SQLException {
    List<String> prepared = source().preparedTransactions();
    if (!prepared.isEmpty()) {
      sql(
          SUPERUSER,
          "%s PREPARED '%s'"
              .formatted(random.percent(80) ? "COMMIT" : "ROLLBACK", random.pick(prepared)));
    }
  }

  /** Each pass commits at least one transaction, which may let another's statement go on. */
  private void endTransactionsAndSettle() throws SQLException {
    for (int pass = 0; pass < SESSIONS.size(); pass++) {
      endOnePreparedTransaction();
      for (int session : SESSIONS) {
        if (!source().isBusy(session)
            && source().transactionState(session) != TransactionState.IDLE) {
          sql(session, "COMMIT");
        }
      }
    }
    control(Action.SETTLE, "");
  }

  /** Half the time another transaction has created a table too, and is still open. */
  private void addPartitionAndExpectOpen() throws SQLException {
    SchemaSnapshot schema = source().committedSchema();
    List<Table> parents = schema.tablesThat(Table::partitioned);
    if (parents.isEmpty()) {
      return;
    }
    Table parent = random.pick(parents);
    String name = parent.schema() + ".p" + runner.statementLog().size();
    boolean wasFit =
        Optional.ofNullable(runner.latestState().tables().get(parent.name()))
            .filter(table -> table.promise() == SourceState.Promise.MUST_OPEN)
            .isPresent();
    if (random.percent(50)) {
      sql(2, "BEGIN; CREATE TABLE audit.unrelated (id int PRIMARY KEY)");
    }
    if (sql(1, new TableStatements(schema, random).createPartition(parent, name)) && wasFit) {
      sql(1, new RowStatements(schema, random).insert(parent, 5));
      control(Action.EXPECT_OPEN, parent.name());
    }
    sql(2, "ROLLBACK");
  }

  private SourceDriver source() {
    return runner.source();
  }

  private boolean sql(int session, Optional<String> text) throws SQLException {
    return text.isPresent() && sql(session, text.get());
  }

  private boolean sql(int session, String text) throws SQLException {
    return runner.run(new FuzzStep.Sql(session, text));
  }

  private void control(Action action, String argument) throws SQLException {
    runner.run(new FuzzStep.Control(action, argument));
  }
}
