package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static tidemark.it.reading.Answers.answer;
import static tidemark.it.reading.Answers.answerOnce;
import static tidemark.it.reading.Answers.asOf;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * What an ordinary role is told at a cut-off, a pin or in a snapshot never changes, but to a
 * refusal.
 */
class ClosedBooksTest {
  /** Any role that has only what is granted to all. */
  private static final String AS_ANALYST = "SET SESSION AUTHORIZATION pg_checkpoint; ";

  private static final String TOTAL = "SELECT sum(balance) FROM accounts";
  private static final String ACCOUNTS =
      """
      ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC; ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO PUBLIC;
      CREATE TABLE accounts (id int PRIMARY KEY, balance int); INSERT INTO accounts VALUES (1, 1)
      """;

  /** Each gives the number. */
  private static final String CODE =
      """
      CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * %1$d -- $function$';
      CREATE OR REPLACE FUNCTION due(accounts) RETURNS int STABLE RETURN $1.balance * %1$d;
      CREATE OR REPLACE FUNCTION careful() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ #variable_conflict use_column
        /* begin /* nested */ declare */ <<"begin">> DECLARE n int := %1$d; BEGIN RETURN "begin".n + FOUND::int;
        EXCEPTION WHEN OTHERS THEN RETURN 0; END $$;
      CREATE OR REPLACE PROCEDURE give(INOUT n int) LANGUAGE plpgsql AS 'BEGIN n := %1$d; END';
      CREATE OR REPLACE VIEW rates AS SELECT %1$d AS percent, 'EUR'::varchar(3) COLLATE "C" AS currency, text '' AS note;
      CREATE OR REPLACE VIEW checked WITH (security_barrier) AS SELECT balance * %1$d AS n, id FROM accounts WITH CHECK OPTION;
      CREATE OR REPLACE FUNCTION steps() RETURNS SETOF int BEGIN ATOMIC SELECT %1$d; END
      """;

  private static final String AROUND_THE_CODE =
      """
      CREATE FUNCTION dynamic(OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT percent FROM rates' INTO n; END $$;
      CREATE FUNCTION unchanged(OUT n int) LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'TABLE total' INTO n; END $$;
      CREATE FUNCTION yearly() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN fee(12); END';
      CREATE VIEW total AS SELECT sum(balance) FROM accounts; CREATE VIEW reverted AS SELECT 2;
      CREATE SCHEMA api; CREATE FUNCTION api.rate() RETURNS int RETURN 1;
      CREATE SCHEMA next; CREATE FUNCTION next.rate() RETURNS int RETURN 2;
      CREATE SCHEMA report CREATE VIEW summary AS SELECT 1;
      CREATE SCHEMA branch; CREATE TABLE branch.limits AS SELECT 1 AS n; CREATE TABLE limits AS SELECT 2 AS n
      """;

  private static final List<String> CHANGED =
      List.of(
          "TABLE my_fees",
          "SELECT fee(1)",
          "SELECT a.due FROM accounts a",
          "SELECT steps()",
          "SELECT careful()",
          "CALL give(0)",
          "SELECT count(*) FROM rates WHERE percent = 1",
          "SELECT n FROM (VALUES (1)) one(id) LEFT JOIN checked USING (id)",
          "SELECT dynamic()",
          "TABLE reverted",
          "SELECT api.rate()",
          "TABLE report.summary",
          "SET search_path = branch, public; TABLE limits",
          "BEGIN; DECLARE a CURSOR FOR TABLE accounts; DECLARE b CURSOR FOR SELECT fee(balance) FROM accounts; FETCH b");

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void afterADeployment(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(ACCOUNTS, CODE.formatted(1), AROUND_THE_CODE);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute(
          "CREATE VIEW my_fees AS SELECT fee(balance) FROM accounts; GRANT SELECT ON my_fees TO PUBLIC");
      // The site may publish all of these at once.
      replication.run().kill();
      source.execute(
          "CREATE OR REPLACE VIEW reverted AS SELECT 1; CREATE VIEW just_before AS SELECT 1",
          "SELECT tidemark_cutoff.create('eod')",
          "CREATE OR REPLACE VIEW reverted AS SELECT 2; CREATE VIEW just_after AS TABLE accounts",
          CODE.formatted(2),
          "CREATE AGGREGATE product(int) (SFUNC = int4mul, STYPE = int); CREATE AGGREGATE product(int8) (SFUNC = int8mul, STYPE = int8)",
          "ALTER SCHEMA api RENAME TO old; ALTER SCHEMA next RENAME TO api; DROP TABLE branch.limits",
          "DROP SCHEMA report CASCADE; CREATE SCHEMA report CREATE VIEW summary AS SELECT 2");
      replication.run().restart();
      replication.catchUp();

      assertThat(replica.rows("TABLE tidemark.not_carried")).isEmpty();
      SoftAssertions softly = new SoftAssertions();
      String atCutoff = AS_ANALYST + asOf("eod");
      for (String query : CHANGED) {
        String today = answer(source, query.replace("TABLE my_fees", "SELECT fee(1)"));
        softly.assertThat(answer(replica, atCutoff + query)).as(query).isEqualTo("55000");
        softly.assertThat(answer(replica, AS_ANALYST + query)).as(query).isEqualTo(today);
        softly
            .assertThat(
                answer(replica, atCutoff + "SET tidemark.allow_new_definitions = on; " + query))
            .as(query)
            .isEqualTo(today);
      }
      for (String query :
          List.of(
              "TABLE total",
              "TABLE just_before",
              "SELECT unchanged()",
              "SELECT n - 1 FROM limits")) {
        softly.assertThat(answer(replica, atCutoff + query)).as(query).isEqualTo("1");
      }
      softly.assertThat(answer(replica, atCutoff + "TABLE just_after")).isEqualTo("55000");
      softly
          .assertThat(
              answer(
                  replica,
                  atCutoff
                      + "RESET tidemark.as_of; PREPARE p AS SELECT fee(1); EXECUTE p; "
                      + asOf("eod")
                      + "EXECUTE p"))
          .isEqualTo("55000");
      String prepare = "RESET tidemark.as_of; PREPARE p AS SELECT yearly(); EXECUTE p; ";
      softly
          .assertThat(answer(replica, atCutoff + prepare + asOf("eod") + "EXECUTE p"))
          .isEqualTo("55000");
      softly.assertAll();

      replication.assertSameAfter("ALTER FUNCTION fee STRICT");
      assertThat(answer(replica, atCutoff + TOTAL)).isEqualTo("55000");
      for (String strict : List.of("due(n int)", "fee(n int DEFAULT NULL)")) {
        replication.assertSameAfter(
            "SELECT tidemark_cutoff.create('eod')",
            "CREATE OR REPLACE FUNCTION %s RETURNS int STRICT RETURN n".formatted(strict));
        assertThat(answer(replica, atCutoff + TOTAL)).as(strict).isEqualTo("55000");
      }
    }
  }

  @SideBySide
  @Test
  void inAnOldSnapshotAfterWhichTheGuardsGo() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(ACCOUNTS, CODE.formatted(1), "CREATE TABLE prices AS SELECT 1 AS n");
    // A server of its own: any other test's transaction would be an old snapshot too.
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Replication replication = Replication.between(source, server.createDatabase("replica"));
        Connection reader = replication.replica().connect()) {
      replication.catchUp();
      assertThat(answer(reader, AS_ANALYST + "BEGIN ISOLATION LEVEL REPEATABLE READ; " + TOTAL))
          .isEqualTo("1");
      replication.assertSameAfter(
          CODE.formatted(2), "DROP TABLE prices; CREATE VIEW prices AS SELECT 2 AS n");

      assertSoftly(
          softly -> {
            for (String query : List.of("TABLE checked", "TABLE prices", "SELECT fee(1)")) {
              softly
                  .assertThat(answerOnce(reader, "SAVEPOINT s; " + query))
                  .as(query)
                  .isEqualTo("40001");
              softly.assertThat(answerOnce(reader, "ROLLBACK TO s; " + TOTAL)).isEqualTo("1");
            }
          });

      assertThat(answer(reader, "COMMIT; TABLE checked")).isEqualTo("2");
      String texts = "SELECT pg_get_functiondef('fee'::regproc) || pg_get_viewdef('checked')";
      replication.awaitRows(replication.replica(), texts, source.value(texts));
      // One that reads no relation keeps a guard, but of no LSN.
      Replication.eventually(
          () ->
              assertThat(replication.replica().value("SELECT pg_get_viewdef('rates')"))
                  .containsOnlyOnce("tidemark.require_")
                  .contains("'0'::bigint, '1'::xid8"));
    }
  }

  @SideBySide
  @Test
  void whoeverWasDismissedGetsNoAccessBack() throws SQLException {
    try (Replication replication =
        Replication.of(
            ACCOUNTS,
            """
            CREATE TABLE staff (name name PRIMARY KEY); INSERT INTO staff VALUES ('pg_checkpoint'), (current_user);
            CREATE FUNCTION is_staff() RETURNS bool LANGUAGE sql STABLE AS 'SELECT session_user IN (TABLE public.staff)';
            CREATE VIEW direct AS SELECT id FROM accounts WHERE USER IN (TABLE staff);
            CREATE VIEW indirect AS SELECT id FROM accounts WHERE is_staff();
            CREATE FUNCTION called() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT id FROM accounts WHERE is_staff()';
            CREATE FUNCTION for_all() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT id AS "user" FROM accounts -- any user'
            """)) {
      Database replica = replication.replica();
      replication.catchUp();
      replication.assertSameAfter("SELECT tidemark_cutoff.create('eod')", "DELETE FROM staff");

      for (String query : List.of("TABLE direct", "TABLE indirect", "SELECT called()")) {
        assertThat(answer(replica, AS_ANALYST + asOf("eod") + query)).as(query).isEqualTo("42501");
        assertThat(answer(replica, AS_ANALYST + query)).as(query).isNullOrEmpty();
        assertThat(answer(replica, asOf("eod") + query)).as(query).isEqualTo("1");
      }
      assertThat(answer(replica, AS_ANALYST + asOf("eod") + "SELECT for_all()")).isEqualTo("1");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void whateverTheSessionDoes(Pairing pairing) throws SQLException {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(ACCOUNTS);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      replication.assertSameAfter(
          "SELECT tidemark_cutoff.create('eod')", "UPDATE accounts SET balance = 2");
      SoftAssertions softly = new SoftAssertions();
      checkSettingsAndCursors(softly, replication.replica());
      checkRollbacksOfPins(softly, replication.replica());
      try (Connection report = replication.replica().connect();
          Connection old = replication.replica().connect()) {
        softly.assertThat(answer(report, AS_ANALYST + asOf("eod") + TOTAL)).isEqualTo("1");
        String lsn =
            answer(
                old, AS_ANALYST + "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tidemark.lsn()");
        replication.assertSameAfter("SELECT tidemark_cutoff.create('eod')");
        softly.assertThat(answer(report, TOTAL)).as("a name that has moved").isEqualTo("55000");
        softly.assertThat(answer(report, asOf("eod") + TOTAL)).isEqualTo("2");
        replication.awaitRows(
            running.copies().get(0),
            "SELECT collected > %s FROM tidemark_data.shard".formatted(lsn),
            "t");
        softly
            .assertThat(answerOnce(old, "SELECT tidemark.pin()"))
            .as("a pin in an old snapshot")
            .isEqualTo("40001");
      }
      softly.assertAll();
    }
  }

  /** A trigger keeps the collector from recording the pin, as a lock could. */
  @SideBySide
  @Test
  void inAStatementThatWasPreparedJustAfterAnotherSessionsPin() throws SQLException {
    try (Replication replication = Replication.of(ACCOUNTS);
        Connection holder = replication.replica().connect();
        Connection worker = replication.replica().connect()) {
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute(
          """
          CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE lock_not_available; END';
          CREATE TRIGGER refuse BEFORE INSERT ON tidemark_data.cutoff EXECUTE FUNCTION refuse();
          ALTER TABLE tidemark_data.cutoff ENABLE ALWAYS TRIGGER refuse
          """);
      String pin = answer(holder, "SELECT tidemark.pin()");
      replication.assertSameAfter("UPDATE accounts SET balance = 2");

      assertThat(answer(worker, AS_ANALYST + "PREPARE total AS " + TOTAL + "; EXECUTE total"))
          .isEqualTo("2");
      assertThat(answerOnce(worker, asOf(pin) + "EXECUTE total")).isEqualTo("1");
    }
  }

  private static void checkSettingsAndCursors(SoftAssertions softly, Database replica)
      throws SQLException {
    String set = asOf("eod");
    String query = TOTAL + " UNION ALL " + TOTAL;
    String declare = "BEGIN; DECLARE c CURSOR FOR " + query + "; ";
    String held = declare.replace("FOR", "WITH HOLD FOR");
    for (String script :
        List.of(
            "SET tidemark.as_of = eod; " + TOTAL,
            set + declare + "FETCH c; RESET tidemark.as_of; FETCH c",
            set + declare + "RESET ALL; FETCH c",
            set + held + "FETCH c; RESET ALL; COMMIT",
            declare + "FETCH c; " + set + "FETCH c",
            set + "RESET tidemark.as_of; " + declare + "SET tidemark.as_of = eod; FETCH c",
            set
                + "DO $$ DECLARE n int; BEGIN FOR n IN %s LOOP RESET tidemark.as_of; PERFORM FROM accounts; END LOOP; END $$"
                    .formatted(query))) {
      softly.assertThat(answer(replica, AS_ANALYST + script)).as(script).isEqualTo("55000");
    }
    for (String script :
        List.of(
            declare + "FETCH c; CLOSE c; " + set + TOTAL,
            set + declare + "FETCH c; RESET ALL; " + set + "FETCH c",
            set + held + "COMMIT; RESET ALL; " + TOTAL + "; FETCH c")) {
      softly.assertThat(answer(replica, AS_ANALYST + script)).as(script).isEqualTo("1");
    }
    // With a fetch size, the driver runs each query as a cursor.
    try (Connection reader = replica.connect()) {
      reader.setAutoCommit(false);
      reader.unwrap(PGConnection.class).setDefaultFetchSize(10);
      for (String step : List.of("SET tidemark.as_of = eod", "SELECT tidemark.consistent_lsn()")) {
        softly.assertThat(answer(reader, step)).isNotEqualTo("55000");
      }
      softly.assertThat(answer(reader, TOTAL)).isEqualTo("1");
      reader.commit();
      softly.assertThat(answer(reader, "SELECT tidemark.pin()")).contains("/");
      softly.assertThat(answer(reader, TOTAL)).isEqualTo("2");
    }
  }

  private static void checkRollbacksOfPins(SoftAssertions softly, Database replica)
      throws SQLException {
    try (Connection reader = replica.connect()) {
      softly.assertThat(answer(reader, AS_ANALYST + TOTAL)).isEqualTo("2");
      String pin = answer(reader, "BEGIN; SELECT tidemark.pin(); ROLLBACK");
      softly.assertThat(answer(reader, TOTAL)).as("a pin that was rolled back").isEqualTo("55000");
      softly.assertThat(answer(reader, asOf(pin) + TOTAL)).isEqualTo("2");
      softly.assertThat(answer(reader, "SELECT tidemark.pin(); " + TOTAL)).isEqualTo("2");
      softly
          .assertThat(answer(reader, "BEGIN; SELECT tidemark.unpin(); ROLLBACK; " + TOTAL))
          .isEqualTo("55000");
      softly
          .assertThat(answer(reader, "SELECT tidemark.pin(); RESET tidemark.as_of; " + TOTAL))
          .isEqualTo("2");
      softly.assertThat(answer(reader, "SELECT tidemark.unpin(); " + TOTAL)).isEqualTo("2");
    }
  }
}
