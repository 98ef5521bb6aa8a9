package tidemark.it.extension;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tidemark.it.extension.Client.inBackground;
import static tidemark.it.extension.Client.refused;
import static tidemark.it.extension.Rows.row;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;
import tidemark.core.Problem;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.extension.Extension;

/** What users can and cannot do to replicated tables, though they own them. */
class GuardTest {
  private static final String ALL = "tidemark.it.extension.Replicas#all";
  private static final String BOTH = "tidemark.it.extension.Replicas#oldestAndNewest";
  private static final String RETRY = "40001";
  private static final String DENIED = "42501";

  private static final String SCHEMA =
      """
      CREATE SCHEMA books; CREATE TYPE mood AS ENUM ('a'); CREATE DOMAIN amount AS int CONSTRAINT sane CHECK (VALUE > 0);
      CREATE TYPE pair AS (x int); CREATE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
      CREATE FUNCTION allowed() RETURNS bool RETURN true;
      CREATE TABLE t (id int PRIMARY KEY, moods mood[], n amount, p pair, g int GENERATED ALWAYS AS (twice(id)) STORED);
      CREATE POLICY seen ON t USING (allowed()); CREATE TABLE books.b (id int);
      CREATE TABLE parent (id int) PARTITION BY LIST (id); CREATE TABLE part PARTITION OF parent FOR VALUES IN (1);
      INSERT INTO t VALUES (1); INSERT INTO part VALUES (1); CREATE VIEW v AS SELECT id FROM t;
      CREATE FUNCTION inlined() RETURNS SETOF int LANGUAGE sql STABLE AS 'SELECT id FROM public.t'""";

  private static final List<String> READS =
      List.of(
          "TABLE t",
          "SELECT count(*) FROM t WHERE false",
          "TABLE v",
          "SELECT * FROM inlined()",
          "SELECT id FROM t UNION ALL SELECT 1",
          "WITH c AS MATERIALIZED (TABLE t) SELECT (SELECT max(id) FROM c)",
          "EXECUTE cached",
          "DO $$ BEGIN PERFORM FROM t; END $$",
          "DECLARE c CURSOR WITH HOLD FOR TABLE t; CLOSE c",
          "CREATE TEMP TABLE copied AS TABLE t; DROP TABLE copied",
          "SET LOCAL parallel_setup_cost = 0; SET LOCAL min_parallel_table_scan_size = 0; SELECT count(*) FROM t",
          "TABLE parent",
          "SELECT * FROM parent WHERE id = 2");

  private static Client serving(Database database) {
    Client leader = Client.leader(database);
    leader.runAsOwner(SCHEMA);
    leader.run(
        "SELECT tidemark_data.mark_changed(unnest('{t,parent,books.b}'::regclass[])), tidemark_data.vouch()");
    return leader;
  }

  private static void copyOut(Client reader, String table) {
    try {
      reader
          .connection()
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY " + table + " TO STDOUT", new StringWriter());
    } catch (SQLException e) {
      throw new Client.Refusal(e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertReads(Client reader) {
    READS.forEach(reader::run);
    copyOut(reader, "t");
  }

  private static void assertRefusesReads(Client reader, String reason) {
    for (String read : READS) {
      assertThat(refused(RETRY, () -> reader.run(read)).getMessage()).as(read).contains(reason);
    }
    refused(RETRY, () -> copyOut(reader, "t"));
  }

  @ParameterizedTest
  @MethodSource(BOTH)
  void aDatabaseThatMayBeBehindDeniesNoNameAndShowsNoSample(Version version) {
    Map<String, String> denials =
        Map.of(
            "TABLE later", "42P01",
            "TABLE unmade.later", "42P01",
            "SELECT later FROM t", "42703",
            "SELECT later()", "42883",
            "SELECT unmade.later()", "3F000",
            "SELECT NULL::later", "42704");
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client superuser = Client.superuser(database);
        Client reader = Client.owner(database)) {
      leader.run("CREATE SCHEMA ungranted; SELECT tidemark_data.unvouch()");
      denials.forEach(
          (query, state) -> {
            assertThat(refused(RETRY, () -> reader.run(query)).getMessage()).contains("not exist");
            refused(state, () -> superuser.run(query));
          });
      assertThat(refused(RETRY, () -> reader.run("TABLE ungranted.later")).getMessage())
          .contains("permission denied");
      refused(RETRY, () -> reader.run("SELECT most_common_vals::text FROM pg_stats"));
      refused(RETRY, () -> reader.run("SELECT most_common_vals FROM pg_stats_ext"));

      leader.run("SELECT tidemark_data.vouch()");
      denials.forEach((query, state) -> refused(state, () -> reader.run(query)));
      refused("42501", () -> reader.run("TABLE ungranted.later"));
      reader.run("SELECT most_common_vals::text FROM pg_stats");

      leader.run("SELECT tidemark_data.unvouch(); DROP ACCESS METHOD tidemark CASCADE");
      refused("42P01", () -> reader.run("TABLE later"));
    }
  }

  @ParameterizedTest
  @MethodSource(BOTH)
  void aDatabaseThatMayBeBehindDeniesNoGrantAndAnswersByNoOldDefinition(Version version) {
    List<String> ofTheSource =
        List.of(
            "SELECT twice(2)",
            "SELECT allowed()",
            "SELECT own()",
            "SELECT total(1)",
            "CALL nothing()",
            "TABLE rate");
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client superuser = Client.superuser(database);
        Client reader = Client.owner(database)) {
      leader.runAsOwner(
          """
          CREATE VIEW rate AS SELECT 1; CREATE VIEW own_rate AS SELECT 1; CREATE FUNCTION own() RETURNS bool RETURN allowed();
          CREATE AGGREGATE total(int) (SFUNC = int4pl, STYPE = int); CREATE PROCEDURE nothing() LANGUAGE sql AS ''""");
      leader.run(
          """
          CREATE SCHEMA closed CREATE TABLE t ();
          CREATE TABLE tidemark_data.followed AS SELECT 'rate'::regclass AS relation, oid AS routine FROM pg_proc
          WHERE proname IN ('twice', 'allowed', 'total', 'nothing');
          SELECT tidemark_data.unvouch()""");
      ofTheSource.forEach(query -> refused(RETRY, () -> reader.run(query)));
      ofTheSource.forEach(superuser::run);
      reader.run("TABLE own_rate");
      refused(RETRY, () -> reader.run("TABLE closed.t"));

      leader.run("SELECT tidemark_data.vouch()");
      ofTheSource.forEach(reader::run);
      refused(DENIED, () -> reader.run("TABLE closed.t"));

      leader.run("SELECT tidemark_data.unvouch(); CREATE TABLE tidemark_data.retired_site ()");
      assertThat(refused(RETRY, () -> reader.run("TABLE t")).getMessage()).contains("retired");
    }
  }

  /** The partition leaves as Tidemark has it do, with no lock on its parent. */
  @ParameterizedTest
  @MethodSource(BOTH)
  void aPlannerThatFindsAPartitionDetachedAndAlteredIsToldToTryAgain(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.owner(database)) {
      leader.run("BEGIN; LOCK part");
      CompletableFuture<Void> reading =
          inBackground(() -> refused(RETRY, () -> reader.run("TABLE parent")));
      reader.awaitBlocked();
      leader.run(
          """
          DELETE FROM pg_inherits WHERE inhrelid = 'part'::regclass;
          UPDATE pg_attribute SET attinhcount = 0, attislocal = true WHERE attrelid = 'part'::regclass;
          UPDATE pg_class SET relispartition = false, relpartbound = NULL WHERE oid = 'part'::regclass;
          ALTER TABLE part ALTER id TYPE int8; COMMIT""");
      reading.join();
    }
  }

  /** The database looks as it does amid the restore of a dump. */
  @Test
  void aReaderCannotPassForARestore() {
    Database database = Replicas.newDatabase();
    try (Client leader = serving(database);
        Client restorer = Client.superuser(database);
        Client reader = Client.owner(database)) {
      leader.run(
          """
          CREATE FUNCTION counted() RETURNS int8 SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM public.t; END';
          SELECT tidemark_data.unvouch()""");
      String read = "SET check_function_bodies = off; SELECT counted()";
      restorer.run(read);
      refused(RETRY, () -> reader.run(read));
    }
  }

  @ParameterizedTest
  @MethodSource(ALL)
  void everyWayOfReadingIsRefusedWhileUnvouchedOrClosed(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.owner(database)) {
      reader.run("PREPARE cached AS TABLE t; CREATE TABLE own (id int)");
      assertReads(reader);

      leader.run(
          "BEGIN; UPDATE tidemark_data.guarded_table SET closed = 'A row is missing.', hint = 'Wait.'");
      assertReads(reader);
      leader.run("COMMIT");
      assertRefusesReads(reader, "A row is missing.");
      leader.run("UPDATE tidemark_data.guarded_table SET closed = NULL");
      assertReads(reader);

      leader.run("SELECT tidemark_data.unvouch()");
      assertRefusesReads(reader, "catching up");
      refused(RETRY, () -> reader.run("SELECT tidemark_data.require_vouched()"));
      reader.run("INSERT INTO own VALUES (1); TABLE own");
      leader.run("BEGIN; SELECT tidemark_data.vouch(); ROLLBACK");
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE own");
      leader.run("SELECT tidemark_data.vouch()");
      refused(RETRY, () -> reader.run("TABLE t"));
      reader.run("ROLLBACK");
      assertReads(reader);

      leader.runAsOwner("CREATE TABLE unlisted (id int)");
      refused(RETRY, () -> reader.run("TABLE unlisted"));
    }
  }

  @ParameterizedTest
  @MethodSource(BOTH)
  void anOlderSnapshotNeverSeesATableEmptyOrFromItsFuture(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.owner(database)) {
      for (String table : List.of("part", "parent")) {
        reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
        leader.run(
            "TRUNCATE part; INSERT INTO part VALUES (1); SELECT tidemark_data.mark_changed('part')");
        reader.run("TABLE t");
        refused(RETRY, () -> reader.run("TABLE " + table));
        reader.run("ROLLBACK; TABLE " + table);
      }

      // COPY takes its snapshot before it waits for the lock.
      leader.run(
          "BEGIN; TRUNCATE t; INSERT INTO t VALUES (2); SELECT tidemark_data.mark_changed('t')");
      CompletableFuture<Void> copy = inBackground(() -> refused(RETRY, () -> copyOut(reader, "t")));
      reader.awaitBlocked();
      leader.run("COMMIT");
      copy.join();
      assertThat(reader.rows("TABLE v")).containsExactly("2");
    }
  }

  @ParameterizedTest
  @MethodSource(BOTH)
  void aParentShowsEachSnapshotItsOwnPartitions(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.owner(database);
        Client longWriter = Client.owner(database)) {
      // It gives both of the reader's transactions the same xmin.
      longWriter.run("BEGIN; SELECT pg_current_xact_id()");
      reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t");
      leader.runAsOwner(
          "CREATE TABLE next (id int); ALTER TABLE parent ATTACH PARTITION next FOR VALUES IN (2)");
      leader.run(
          """
          INSERT INTO tidemark_data.guarded_table (relation, changed) VALUES ('next', pg_current_xact_id());
          UPDATE tidemark_data.guarded_table SET closed = 'It was dropped.' WHERE relation = 'part'::regclass;
          SELECT tidemark_data.mark_members('parent');
          UPDATE pg_inherits SET inhdetachpending = true WHERE inhrelid = 'part'::regclass;
          UPDATE pg_class SET relhassubclass = relhassubclass WHERE relname IN ('parent', 'part')""");

      reader.run("PREPARE cached AS TABLE parent");
      assertThat(reader.rows("EXECUTE cached")).containsExactly("1");
      refused(RETRY, () -> reader.run("TABLE next"));
      reader.run("ROLLBACK");
      assertThat(reader.rows("EXECUTE cached")).isEmpty();

      leader.write(leader.job("part").insert(row(5)));
    }
  }

  /**
   * Attaches partition n with the row n, which makes the parent's rows as many as {@code t} says.
   */
  private static void addPartition(Client leader, int n) {
    leader.runAsOwner("CREATE TABLE part_%d (id int CHECK (id = %<d))".formatted(n));
    leader.run(
        """
        BEGIN; ALTER TABLE parent ATTACH PARTITION part_%d FOR VALUES IN (%<d); INSERT INTO part_%<d VALUES (%<d);
        INSERT INTO tidemark_data.guarded_table (relation) VALUES ('part_%<d');
        SELECT tidemark_data.mark_members('parent'); UPDATE t SET id = %<d; COMMIT"""
            .formatted(n));
  }

  @ParameterizedTest
  @MethodSource(ALL)
  void noPlanLacksAPartitionThatItsSnapshotSees(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.owner(database)) {
      String query = "SELECT (SELECT count(*) FROM parent) - id FROM t";
      leader.run("SELECT tidemark_data.mark_members('parent')");
      reader.run("PREPARE cached AS %s; BEGIN; EXECUTE cached".formatted(query));
      addPartition(leader, 2);
      assertThat(reader.value("EXECUTE cached")).isEqualTo("0");
      addPartition(leader, 3);
      assertThat(reader.value(query)).isEqualTo("0");
      reader.run("COMMIT");

      // The planner calls this, and so waits between its snapshot and the one that runs the plan.
      reader.run(
          "CREATE FUNCTION pause() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0 FROM pg_advisory_xact_lock(1)'");
      leader.run("SELECT pg_advisory_lock(1)");
      CompletableFuture<Void> overtaken =
          inBackground(() -> refused(RETRY, () -> reader.run(query + " WHERE pause() = 0")));
      reader.awaitBlocked();
      addPartition(leader, 4);
      leader.run("SELECT pg_advisory_unlock(1)");
      overtaken.join();

      CompletableFuture<Void> rolls =
          inBackground(() -> IntStream.range(5, 30).forEach(n -> addPartition(leader, n)));
      for (int i = 0; !rolls.isDone(); i++) {
        try {
          assertThat(reader.value(i % 2 == 0 ? query : "EXECUTE cached")).isEqualTo("0");
        } catch (Client.Refusal e) {
          assertThat(e.getMessage()).contains("since the query was planned");
        }
      }
      rolls.join();
    }
  }

  /** PostgreSQL sorts the bounds with the key's function, after it has listed the partitions. */
  @ParameterizedTest
  @MethodSource(ALL)
  void aPartitionThatComesWhileTheOthersAreListedIsNotMissed(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.superuser(database)) {
      leader.run(
          """
          CREATE TABLE public.unread () USING heap;
          CREATE FUNCTION public.compare_slowly(a int, b int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_advisory_xact_lock_shared(1);
            PERFORM FROM public.unread; -- A first lock reads the invalidations.
            RETURN btint4cmp(a, b);
          END $$;
          CREATE OPERATOR CLASS public.slow_ops FOR TYPE int USING btree AS
            OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 =, OPERATOR 4 >=, OPERATOR 5 >, FUNCTION 1 public.compare_slowly(int, int);
          CREATE TABLE public.days (id int) PARTITION BY LIST (id public.slow_ops);
          CREATE TABLE public.first PARTITION OF public.days FOR VALUES IN (1, 2);
          CREATE TABLE public.second AS SELECT 3 AS id;
          INSERT INTO tidemark_data.guarded_table (relation) VALUES ('public.days'), ('public.first'), ('public.second');
          SELECT pg_advisory_lock(1)""");
      CompletableFuture<Void> overtaken =
          inBackground(() -> refused(RETRY, () -> reader.run("TABLE public.days")));
      reader.awaitBlocked();
      leader.run(
          """
          BEGIN; ALTER TABLE public.days ATTACH PARTITION public.second FOR VALUES IN (3);
          SELECT tidemark_data.mark_members('public.days'); COMMIT""");
      leader.run("SELECT pg_advisory_unlock(1)");
      overtaken.join();

      assertThat(reader.rows("TABLE public.days")).containsExactly("3");
    }
  }

  @ParameterizedTest
  @MethodSource(BOTH)
  void aTableThatAsksIsReadOnlyByThoseWhomTidemarksSqlAdmits(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.superuser(database)) {
      leader.run("UPDATE tidemark_data.guarded_table SET asks = relation = 't'::regclass");
      refused(RETRY, () -> reader.run("TABLE t"));
      leader.run(
          """
          CREATE SCHEMA tidemark; CREATE FUNCTION tidemark.admit(relation regclass, role oid) RETURNS void LANGUAGE plpgsql
          AS $$ BEGIN RAISE '% as %', relation, role::regrole; END $$""");

      assertThat(refused("P0001", () -> reader.run("TABLE t")).getMessage())
          .contains("t as postgres");
      assertThat(refused("P0001", () -> reader.run("TABLE v")).getMessage()).contains("t as bank");
      reader.run("TABLE parent");
      // The function's query begins in a parallel worker, and the leader never sees it.
      reader.run(
          """
          CREATE FUNCTION peek() RETURNS int LANGUAGE plpgsql PARALLEL SAFE
          AS $$ BEGIN RETURN (SELECT max(id) FROM t); END $$; SET %s = on"""
              .formatted(version == Version.V15 ? "force_parallel_mode" : "debug_parallel_query"));
      assertThat(
              refused("P0001", () -> reader.run("DO $$ BEGIN PERFORM peek() FROM part; END $$"))
                  .getMessage())
          .contains("t as postgres", "parallel worker");
      refused("P0001", () -> reader.run("SET LOCAL tidemark.as_of = 'yesterday'; TABLE parent"));
      reader.run("TABLE parent");
      leader.run("INSERT INTO tidemark_data.guarded_table (relation, asks) VALUES (0, true)");
      refused("P0001", () -> reader.run("TABLE parent"));
    }
  }

  /** The reader holds all its locks already, so PostgreSQL alone would look for no invalidation. */
  @ParameterizedTest
  @MethodSource(BOTH)
  void anOpenTransactionReadsNoLaterCommitByFormerRightsOrFunctions(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client reader = Client.owner(database)) {
      int number = 0;
      for (String change :
          List.of(
              "DROP FUNCTION %s.f",
              "ALTER FUNCTION %s.f RENAME TO g",
              "REVOKE ALL ON FUNCTION %s.f FROM PUBLIC",
              "ALTER FUNCTION %s.f SECURITY INVOKER",
              "CREATE OR REPLACE FUNCTION %s.shown(int) RETURNS bool RETURN 1 / 0 = $1",
              "REVOKE ALL ON SCHEMA %s FROM PUBLIC",
              "REVOKE ALL ON %s.v FROM PUBLIC")) {
        for (String way : List.of("EXECUTE q", "%s", "DO $$ BEGIN PERFORM FROM (%s) q; END $$")) {
          String schema = "s" + number++;
          String query = "SELECT %s.f() FROM %<s.v WHERE %<s.shown(id)".formatted(schema);
          leader.run(
              """
              CREATE SCHEMA %s; CREATE VIEW %<s.v AS SELECT 1 AS id; CREATE FUNCTION %<s.shown(int) RETURNS bool RETURN $1 > 0;
              CREATE TABLE %<s.secret USING heap AS SELECT 1; GRANT USAGE ON SCHEMA %<s TO PUBLIC; GRANT SELECT ON %<s.v TO PUBLIC;
              CREATE FUNCTION %<s.f() RETURNS int SECURITY DEFINER RETURN (TABLE %<s.secret)"""
                  .formatted(schema));
          String statement = way.replace("%s", query);
          reader.run("DEALLOCATE ALL; PREPARE q AS " + query);
          reader.run("BEGIN");
          reader.run(statement);
          leader.run(change.formatted(schema));
          assertThat(catchThrowable(() -> reader.run(statement)))
              .as(change + ", then " + statement)
              .isInstanceOf(Client.Refusal.class);
          reader.run("ROLLBACK");
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource(BOTH)
  void inTidemarksSessionsAUsersFunctionRunsAsItsOwnerAndLeavesNoSetting(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database)) {
      leader.runAsOwner(
          """
          CREATE FUNCTION inlined_caller() RETURNS name IMMUTABLE RETURN current_user;
          CREATE FUNCTION setting_caller() RETURNS text SET work_mem = '1MB' LANGUAGE sql
          AS $$ SELECT set_config('search_path', current_user, false) $$""");
      String path = leader.value("SHOW search_path");
      assertThat(leader.rows("SELECT public.inlined_caller(), public.setting_caller()"))
          .containsExactly("bank|bank");
      assertThat(leader.value("SHOW search_path")).isEqualTo(path);
    }
  }

  private static final String CHANGES =
      """
      INSERT INTO t VALUES (2); UPDATE t SET id = 2 WHERE false; DELETE FROM v; INSERT INTO parent VALUES (1); \
      MERGE INTO t USING own ON false WHEN MATCHED THEN DELETE; COPY t FROM STDIN; SELECT FROM t FOR KEY SHARE; \
      WITH d AS (DELETE FROM part RETURNING 1) TABLE d; TRUNCATE t; TRUNCATE parent; LOCK t; LOCK parent IN SHARE MODE; \
      LOCK v; DROP TABLE part; DROP SCHEMA books CASCADE; DROP TYPE mood CASCADE; DROP FUNCTION allowed CASCADE; \
      DROP OWNED BY bank; DROP POLICY seen ON t; ALTER POLICY seen ON t USING (false); CREATE POLICY p ON t USING (true); \
      ALTER TABLE t ADD x int; ALTER TABLE t DROP CONSTRAINT t_pkey; ALTER TABLE t SET UNLOGGED; ALTER TABLE t RENAME TO u; \
      ALTER TABLE t RENAME id TO x; ALTER TABLE t SET SCHEMA books; ALTER TABLE t SET ACCESS METHOD heap; \
      ALTER INDEX t_pkey RENAME TO x; ALTER TABLE parent DETACH PARTITION part; ALTER TABLE own INHERIT books.b; \
      CREATE TABLE x () INHERITS (t); CREATE TABLE x PARTITION OF parent DEFAULT; \
      ALTER TABLE own_parent ATTACH PARTITION books.b DEFAULT; CREATE TABLE x (id int REFERENCES t); \
      ALTER TABLE own ADD FOREIGN KEY (id) REFERENCES t; CREATE UNIQUE INDEX ON t (n); \
      CREATE TRIGGER x BEFORE UPDATE ON t EXECUTE FUNCTION suppress_redundant_updates_trigger(); \
      CREATE RULE x AS ON INSERT TO t DO INSTEAD NOTHING; ALTER SCHEMA books RENAME TO x; \
      ALTER TYPE mood RENAME VALUE 'a' TO 'b'; ALTER TYPE pair DROP ATTRIBUTE x; ALTER TYPE pair ADD ATTRIBUTE y int; \
      ALTER DOMAIN amount ADD CHECK (false) NOT VALID; ALTER DOMAIN amount DROP CONSTRAINT sane; \
      CREATE OR REPLACE FUNCTION twice(int) RETURNS int IMMUTABLE RETURN 0; \
      DELETE FROM tidemark_data.guarded_table; SELECT tidemark_data.write('', 0); SELECT tidemark_data.hire(1); \
      SELECT tidemark_data.deposit(''); SELECT tidemark_data.write_deposit(1, 0); \
      SELECT tidemark_data.vouch(); SELECT tidemark_data.unvouch(); \
      CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false); CREATE PUBLICATION p FOR TABLE t""";

  /** They would hold up apply, run the owner's code in it, or outlast its ownership. */
  private static final String FOR_SUPERUSERS =
      """
      GRANT SELECT ON t TO PUBLIC; GRANT SELECT ON ALL TABLES IN SCHEMA books TO PUBLIC; GRANT USAGE ON SCHEMA books TO PUBLIC; \
      COMMENT ON TABLE t IS 'x'; COMMENT ON COLUMN t.id IS 'x'; VACUUM FULL t; REINDEX TABLE t; CLUSTER t USING t_pkey; \
      CREATE INDEX mine ON parent (id); DROP INDEX mine; CREATE INDEX CONCURRENTLY _tm_mine ON t (n); \
      DROP INDEX CONCURRENTLY _tm_mine; CREATE INDEX CONCURRENTLY ON t (twice(id)); CREATE STATISTICS s ON id, n FROM t; \
      DROP STATISTICS s""";

  private static final String ALLOWED =
      """
      BEGIN; LOCK t IN ACCESS SHARE MODE; COMMIT; ANALYZE t; VACUUM t; \
      CREATE INDEX CONCURRENTLY mine ON t ((id + 1)); DROP INDEX CONCURRENTLY mine; \
      CREATE VIEW w AS TABLE t; CREATE OR REPLACE VIEW w AS TABLE t; ALTER VIEW w RENAME TO w2; DROP VIEW w2; \
      CREATE MATERIALIZED VIEW m AS TABLE t; REFRESH MATERIALIZED VIEW m; DROP MATERIALIZED VIEW m; \
      CREATE TABLE x (LIKE t INCLUDING ALL); INSERT INTO x (id) SELECT id FROM t; ALTER TABLE x ADD y mood; \
      ALTER TABLE own ADD FOREIGN KEY (id) REFERENCES x; TRUNCATE x CASCADE; DROP TABLE x CASCADE; \
      CREATE FUNCTION books.f(mood) RETURNS int RETURN (SELECT max(id) FROM t); DROP FUNCTION books.f; \
      CREATE TYPE mine AS ENUM (); ALTER TYPE mine ADD VALUE 'a'; DROP TYPE mine; \
      GRANT USAGE ON TYPE mood TO PUBLIC; GRANT EXECUTE ON FUNCTION twice TO PUBLIC""";

  @ParameterizedTest
  @MethodSource(ALL)
  void noUserCanChangeAReplicatedTableOrWhatItIsBuiltOn(Version version) {
    Database database = Replicas.newDatabase(version);
    try (Client leader = serving(database);
        Client owner = Client.owner(database);
        Client superuser = Client.superuser(database)) {
      leader.run(
          """
          GRANT ALL ON ALL FUNCTIONS IN SCHEMA tidemark_data TO bank; GRANT ALL ON tidemark_data.guarded_table TO bank""");
      owner.run(
          "CREATE TABLE own (id int); CREATE TABLE own_parent (id int) PARTITION BY LIST (id)");
      refused(DENIED, () -> owner.run(Extension.OWN_SESSION));

      for (Client user : List.of(owner, superuser)) {
        assertThat(CHANGES.split("; ", -1))
            .allSatisfy(change -> assertThat(stateOf(user, change)).as(change).isEqualTo(DENIED));
      }
      List.of(ALLOWED.split("; ", -1)).forEach(owner::run);
      for (String statement : FOR_SUPERUSERS.split("; ", -1)) {
        refused(DENIED, () -> owner.run(statement));
        superuser.run(statement);
      }
      assertThat(owner.rows("SELECT id, g FROM t")).containsExactly("1|2");
    }
  }

  private static String stateOf(Client user, String statement) {
    user.run("BEGIN");
    try {
      user.run(statement);
      return "success";
    } catch (Client.Refusal e) {
      return e.error().getSQLState();
    } finally {
      user.run("ROLLBACK");
    }
  }

  @Test
  void aCrashARenameAndALostPreloadingAllFailClosed() throws SQLException {
    try (Postgres server = Replicas.start(Replicas.NEWEST, Map.of())) {
      Database database = Replicas.newDatabase(server, "");
      Database other = Replicas.newDatabase(server, "");
      try (Client leader = serving(database);
          Client otherLeader = serving(other)) {
        assertThat(problem(leader)).isEmpty();
        otherLeader.run("SELECT tidemark_data.unvouch()");
        assertThat(database.value("SELECT tidemark_data.is_vouched()")).isEqualTo("t");
        assertThat(other.value("SELECT tidemark_data.is_vouched()")).isEqualTo("f");
        otherLeader.run("SELECT tidemark_data.vouch()");
      }
      server
          .database("postgres")
          .execute(
              "ALTER DATABASE %s RENAME TO away; ALTER DATABASE away RENAME TO %<s"
                  .formatted(other.name()));
      assertRefusesARead(other);
      assertThat(database.rows("TABLE v")).containsExactly("1");

      server.halt();
      server.restart();
      assertRefusesARead(database);

      server.stop();
      server.configure(Map.of("shared_preload_libraries", ""));
      server.restart();
      assertRefusesARead(database);
      try (Client user = Client.superuser(database)) {
        user.run(Extension.OWN_SESSION + "; SET tidemark.extension_version = " + Extension.VERSION);
        refused(RETRY, () -> user.run("INSERT INTO t VALUES (2)"));
        refused(RETRY, () -> user.run("SELECT tidemark_data.vouch()"));
        assertThat(problem(user).orElseThrow().hint()).contains("shared_preload_libraries");
      }
    }
  }

  private static Optional<Problem> problem(Client client) throws SQLException {
    return Extension.problem(new Session(client.connection()));
  }

  private static void assertRefusesARead(Database database) {
    try (Client reader = Client.owner(database)) {
      refused(RETRY, () -> reader.run("TABLE t"));
      refused(RETRY, () -> reader.run("TABLE parent"));
    }
  }
}
