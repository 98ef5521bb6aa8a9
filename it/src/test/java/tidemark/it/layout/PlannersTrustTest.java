package tidemark.it.layout;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.DeclaredObjects.answer;
import static tidemark.it.fixture.DeclaredObjects.logIn;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.onceOpen;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * What the planner counts on is true of the rows, and users' indexes are in no row's way. An
 * ordinary role owns everything. All tests share one replicator, and each has a schema of its own.
 */
class PlannersTrustTest {
  private static final String WRITABLE = "SET default_transaction_read_only = off";
  private static final String OLD_SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";

  /** Some 12 MB: more than a table whose rows are copied from its generation. */
  private static final String LOAD =
      "INSERT INTO %s.t SELECT i, i %% %d + 1, repeat('x', 900) FROM generate_series(1, 12000) i";

  private static Postgres sourceServer;
  private static RealTables site;
  private static Replication replication;
  private static Database source;
  private static Database replica;

  @BeforeAll
  static void start() {
    sourceServer = Servers.small(Postgres.Version.V18);
    source = sourceServer.createDatabase("source");
    source.execute("CREATE ROLE bank LOGIN", "ALTER DATABASE source OWNER TO bank");
    site = RealTables.of(source, Postgres.Version.V18, it -> it.set("decoding", "physical"));
    replication = site.replication();
    replica = replication.replica();
    replica.execute(WRITABLE, "CREATE ROLE bank LOGIN");
    create("first", 1);
    eventually(
        () -> assertThat(replication.run().log()).contains("the physical decoder takes over"));
    eventually(() -> assertThat(read(replica, "SELECT id FROM first.t")).isEqualTo("1"));
  }

  @AfterAll
  static void stop() {
    if (site != null) {
      site.close();
    }
    sourceServer.close();
  }

  @Test
  void anIndexFollowsWhatItsFunctionReachesByNameAndNothingElse() throws SQLException {
    create("far", 50);
    change(
        function("far.\"Step\"", "n + 1") + ";" + function("far.other", "n + 7"),
        "CREATE FUNCTION far.mid$le(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT far.\"Step\"(n)'",
        "CREATE FUNCTION far.both(a int, b int) RETURNS int IMMUTABLE RETURN a + b",
        "CREATE OPERATOR far.### (FUNCTION = far.both, LEFTARG = int, RIGHTARG = int)",
        "CREATE TYPE far.mood AS ENUM ('a'); CREATE FUNCTION far.wide(n int8) RETURNS int IMMUTABLE RETURN 0",
        function(
            "far.top",
            "far.mid$le(n) OPERATOR(far.###) length(enum_first(NULL::far.mood)::text) + far.wide(n)"),
        "CREATE INDEX by_top ON far.t (far.top(n))");
    for (String step :
        List.of(
            function("far.\"Step\"", "n + 2"),
            "ALTER FUNCTION far.\"Step\" RENAME TO gone; ALTER FUNCTION far.other RENAME TO \"Step\"",
            "CREATE OR REPLACE FUNCTION far.both(a int, b int) RETURNS int IMMUTABLE RETURN a + b + 1",
            "ALTER TYPE far.mood RENAME VALUE 'a' TO 'abc'",
            function("far.wide", "5"),
            "DROP FUNCTION far.wide(int)")) {
      awaitIndex("far.by_top");
      change(step);
      assertFound("far", "far.top(n)", step);
    }

    String index = awaitIndex("far.by_top");
    change(
        function("far.gone", "0"),
        function("first.top", "0"),
        "GRANT EXECUTE ON FUNCTION far.top TO pg_monitor");
    assertThat(awaitIndex("far.by_top")).isEqualTo(index);
    Commands.finish(replication.cluster().command("verify", "--table", "far.t"), 0);
  }

  @Test
  void anIndexThatIsBeingBuiltBeginsAgain() throws SQLException {
    create("begun", 2000);
    change(function("begun.top", "n + 1"));
    OpenTransaction report = OpenTransaction.on(replica, OLD_SNAPSHOT);
    try (report) {
      change("CREATE INDEX by_top ON begun.t (begun.top(n))");
      replication.awaitRows(
          replica,
          "SELECT phase FROM pg_stat_progress_create_index WHERE relid = 'begun.t'::regclass",
          "waiting for old snapshots");
      change(function("begun.top", "n + 2"));
    }
    awaitIndex("begun.by_top");
    assertFound("begun", "begun.top(n)", "once it is built");
  }

  @Test
  void aGenerationBringsNoEntriesOfAFormerFunction() throws SQLException {
    create("loaded", 50);
    change(function("loaded.top", "n + 1"), "CREATE INDEX by_top ON loaded.t (loaded.top(n))");
    awaitIndex("loaded.by_top");
    try (OpenTransaction job =
        OpenTransaction.on(source, "BEGIN; TRUNCATE loaded.t; " + LOAD.formatted("loaded", 50))) {
      replication.awaitRows(
          replica,
          "SELECT count(*) > 0 FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE state = 'idle in transaction'"
              + " AND mode = 'RowExclusiveLock' AND relation NOT IN (SELECT oid FROM pg_class)",
          "t");
      change(function("loaded.top", "n + 2"));
      awaitIndex("loaded.by_top");
      job.execute("COMMIT");
    }
    replication.catchUp();
    assertFound("loaded", "loaded.top(n)", "at the commit");
    awaitIndex("loaded.by_top");
    assertFound("loaded", "loaded.top(n)", "once it is built");
  }

  @Test
  void anIndexWhoseResultsCanChangeUnseenIsLeftOut() throws SQLException {
    create("opaque", 50);
    change(
        "CREATE TABLE opaque.rates AS SELECT 1 AS rate",
        function("opaque.step", "n + 1") + ";" + function("opaque.rated", "n"),
        "CREATE FUNCTION opaque.dynamic(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS"
            + " $$ BEGIN EXECUTE 'SELECT opaque.st' || 'ep($1)' INTO n USING n; RETURN n; END $$",
        "CREATE INDEX by_dynamic ON opaque.t (opaque.dynamic(n)); CREATE INDEX by_rate ON opaque.t (opaque.rated(n))");
    awaitIndex("opaque.by_rate");
    change(function("opaque.rated", "n + (SELECT rate FROM opaque.rates)"));

    change(function("opaque.step", "n + 2"), "UPDATE opaque.rates SET rate = 2");

    assertFound("opaque", "opaque.dynamic(n)", "put together");
    assertFound("opaque", "opaque.rated(n)", "from a table");
    replication.awaitRows(
        replica,
        "SELECT name FROM tidemark.not_carried WHERE name ^@ 'opaque' AND reason ~ 'may read a table'",
        "opaque.t");
  }

  @Test
  void anIndexOnAWholeRowFollowsItsColumns() throws SQLException {
    create("whole", 50);
    change(
        "CREATE FUNCTION whole.top(r whole.t) RETURNS int IMMUTABLE LANGUAGE plpgsql AS"
            + " $$ BEGIN RETURN r.id + (SELECT sum(length(k)) FROM jsonb_object_keys(to_jsonb(r)) k); END $$",
        "CREATE INDEX by_row ON whole.t (whole.top(t))");
    for (String step : List.of("ADD more int", "RENAME more TO m", "DROP m")) {
      awaitIndex("whole.by_row");
      change("ALTER TABLE whole.t " + step);
      assertFound("whole", "whole.top(t)", step);
    }
    awaitIndex("whole.by_row");
  }

  @Test
  void anIndexThatTriesADomainIsLeftOut() throws SQLException {
    create("tried", 50);
    change(
        "CREATE DOMAIN tried.small AS int CHECK (VALUE < 45)",
        "CREATE FUNCTION tried.top(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS"
            + " $$ BEGIN RETURN n::tried.small; EXCEPTION WHEN check_violation THEN RETURN 20; END $$",
        "CREATE INDEX by_top ON tried.t (tried.top(n))");
    assertFound("tried", "tried.top(n)", "at first");
    change("ALTER DOMAIN tried.small ADD CHECK (VALUE < 40)");
    assertFound("tried", "tried.top(n)", "narrowed");
  }

  /** The source ceases to enforce it, and then waits for a reader before any trigger fires. */
  @Test
  void noPlanCountsOnAUniqueIndexThatIsBeingDropped() throws SQLException {
    create("twice", 3);
    change("CREATE UNIQUE INDEX by_n ON twice.t (n)");
    awaitIndex("twice.by_n");
    String join = "SELECT count(*) FROM twice.t a LEFT JOIN twice.t b USING (%s)";
    assertThat(read(replica, "EXPLAIN " + join.formatted("n"))).contains(" t b");
    assertThat(read(replica, "EXPLAIN " + join.formatted("id"))).doesNotContain(" t b");
    String state =
        "SELECT concat(indisvalid, indisready) FROM pg_index WHERE indexrelid = 'twice.by_n'::regclass";
    String reading = "BEGIN; LOCK twice.t IN ACCESS SHARE MODE";
    CompletableFuture<Void> drop;
    try (OpenTransaction first = OpenTransaction.on(source, reading)) {
      drop = CompletableFuture.runAsync(() -> source.execute("DROP INDEX CONCURRENTLY twice.by_n"));
      replication.awaitRows(
          source,
          "SELECT wait_event FROM pg_stat_activity WHERE query ^@ 'DROP INDEX' AND state = 'active'",
          "virtualxid");
      OpenTransaction second = OpenTransaction.on(source, reading);
      try (second) {
        first.execute("COMMIT");
        replication.awaitRows(source, state, "ff");
        change("UPDATE twice.t SET n = 1");
        assertThat(read(replica, join.formatted("n"))).isEqualTo("9");
      }
    }
    drop.join();
  }

  @Test
  void noPlanCountsOnACheckThatIsDroppedWithoutAReport() throws SQLException {
    change(
        "CREATE SCHEMA bound; CREATE TABLE bound.t (n int); CREATE FUNCTION bound.ok(int) RETURNS bool IMMUTABLE RETURN true",
        "CREATE TABLE bound.low (CONSTRAINT small CHECK (n < 10), CHECK (n > 0)) INHERITS (bound.t)",
        "CREATE TABLE bound.reported (CONSTRAINT small CHECK (n < 10), CHECK (bound.ok(n))) INHERITS (bound.t)",
        "INSERT INTO bound.low VALUES (1); INSERT INTO bound.reported VALUES (1)",
        "ALTER TABLE bound.reported DROP CONSTRAINT small",
        "DROP FUNCTION bound.ok CASCADE");
    String large = "SELECT count(*) FROM bound.t WHERE n = 20";
    eventually(
        () ->
            assertThat(read(replica, "EXPLAIN " + large))
                .contains("reported")
                .doesNotContain(" low "));

    source.execute(
        "SET event_triggers = off",
        "ALTER TABLE bound.low DROP CONSTRAINT small; INSERT INTO bound.low VALUES (20)");
    replication.catchUp();

    assertThat(read(replica, large)).isEqualTo("1");
    eventually(() -> assertThat(replication.run().log()).contains("resyncing table bound.low"));
    assertThat(replication.run().log()).doesNotContain("resyncing table bound.reported");
    change("COMMENT ON TABLE bound.low IS 'reported'");
    replication.awaitRows(
        replica,
        "SELECT conname FROM pg_constraint WHERE conrelid = 'bound.low'::regclass",
        "low_n_check");
  }

  @Test
  void aUsersIndexThatFailsCausesNoResync() throws SQLException {
    create("own", 10_000);
    String failed =
        "SELECT name FROM tidemark_data.users_index WHERE problem IS NOT NULL ORDER BY 1";
    replica.execute(
        WRITABLE,
        "CREATE VIEW own.report AS SELECT count(id) FROM own.t; CREATE INDEX fine ON own.t (id, n)");
    replica.execute(WRITABLE, "CREATE INDEX reloaded ON own.t ((100 / (id - 11990)))");
    // A concurrent build waits for this snapshot, with its index ready for rows.
    OpenTransaction report = OpenTransaction.on(replica, OLD_SNAPSHOT);
    try (report) {
      change("TRUNCATE own.t; " + LOAD.formatted("own", 1000));
    }
    replication.awaitRows(replica, failed, "reloaded");
    awaitIndex("own.fine");

    replica.execute(WRITABLE, "CREATE INDEX retyped ON own.t ((n + 1))");
    change("ALTER TABLE own.t ALTER n TYPE text");
    replication.awaitRows(replica, failed, "reloaded", "retyped");
    awaitIndex("own.fine");
    assertThat(replica.value("TABLE own.report")).isEqualTo("12000");
    assertThat(replication.run().log()).doesNotContain("closed own.t");
  }

  @Test
  void aUsersIndexThatIsBeingBuiltAgainRejectsNoRow() throws SQLException {
    create("again", 100);
    replica.execute(
        WRITABLE,
        "CREATE INDEX first ON again.t ((1 / n)); CREATE INDEX second ON again.t ((1 / id))");
    OpenTransaction report = OpenTransaction.on(replica, OLD_SNAPSHOT);
    try (report) {
      change("INSERT INTO again.t VALUES (200, 0)");
      replication.awaitRows(
          replica,
          "SELECT count(*) FROM pg_index WHERE indrelid = 'again.t'::regclass AND indisready AND NOT indisvalid",
          "1");
      change("INSERT INTO again.t VALUES (0, 1)");
    }
    assertThat(read(replica, "SELECT count(*) FROM again.t")).isEqualTo("102");
    assertThat(replication.run().log()).doesNotContain("closed again.t");
    change("DROP SCHEMA again CASCADE");
  }

  @Test
  void aUsersIndexThatFailsLeavesARequestedResyncOutOfSight() throws SQLException {
    create("renewed", 100);
    change("INSERT INTO renewed.t VALUES (0, 0)");
    // Only the generation gets this row.
    replica.execute(
        WRITABLE,
        "SET tidemark.writer = on",
        "DELETE FROM renewed.t WHERE n = 0",
        "CREATE INDEX CONCURRENTLY fragile ON renewed.t ((1 / n))");

    Commands.finish(replication.cluster().command("resync", "renewed.t"), 0);

    assertThat(read(replica, "SELECT count(*) FROM renewed.t")).isEqualTo("101");
    assertThat(replication.run().log()).doesNotContain("closed renewed.t");
    change("DROP SCHEMA renewed CASCADE");
  }

  @Test
  void searchesAndTheirIndexesWaitForTheSourcesDictionary() throws SQLException {
    String search = "SELECT to_tsvector('dutch', 'de lening') @@ 'de'::tsquery";
    String alter = "ALTER TEXT SEARCH DICTIONARY dutch_stem (StopWords)";
    create("words", 1);
    change(
        "UPDATE words.t SET pad = 'de lening'; CREATE INDEX by_word ON words.t USING gin (to_tsvector('dutch', pad))");
    awaitIndex("words.by_word");
    source.execute(alter);
    replication.catchUp();
    assertThat(read(source, search)).isEqualTo("t");
    assertThat(read(replica, search)).isEqualTo("55000");
    assertThat(read(replica, "SELECT id FROM first.t")).isEqualTo("1");

    replica.execute(WRITABLE, alter);
    eventually(() -> assertThat(read(replica, search)).isEqualTo("t"));
    awaitIndex("words.by_word");
    assertThat(
            read(
                replica,
                "SET enable_seqscan = off; SELECT id FROM words.t WHERE to_tsvector('dutch', pad) @@ 'de'::tsquery"))
        .isEqualTo("1");
  }

  private static void create(String schema, int rows) {
    change(
        "CREATE SCHEMA %1$s; CREATE TABLE %1$s.t (id int PRIMARY KEY, n int, pad text)"
            .formatted(schema),
        "INSERT INTO %s.t SELECT i, i, repeat('x', 900) FROM generate_series(1, %d) i"
            .formatted(schema, rows));
  }

  private static String function(String name, String result) {
    return "CREATE OR REPLACE FUNCTION %s(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN %s; END $$"
        .formatted(name, result);
  }

  private static void change(String... transactions) {
    for (String each : transactions) {
      source.execute("SET ROLE bank", each);
    }
    replication.catchUp();
  }

  /** Returns its OID, once it is valid under its name. */
  private static String awaitIndex(String name) {
    String query =
        "SELECT indexrelid FROM pg_index WHERE indexrelid = to_regclass('%s') AND indisvalid"
            .formatted(name);
    eventually(() -> assertThat(replica.rows(query)).as(name).hasSize(1));
    return replica.value(query);
  }

  /** The replica finds by an index, if it has one, what the source does once it has reindexed. */
  private static void assertFound(String schema, String expression, String when)
      throws SQLException {
    String query =
        "SET enable_bitmapscan = off; SELECT concat(count(*), ' ', sum(id)) FROM %s.t WHERE %s = 20"
            .formatted(schema, expression);
    assertThat(read(replica, "SET enable_seqscan = off; " + query))
        .as(when)
        .contains(" ")
        .doesNotStartWith("0")
        .isEqualTo(read(source, "SET enable_indexscan = off; " + query));
  }

  private static String read(Database database, String query) throws SQLException {
    try (Connection owner = logIn(database, "bank")) {
      return onceOpen(() -> answer(owner, query));
    }
  }
}
