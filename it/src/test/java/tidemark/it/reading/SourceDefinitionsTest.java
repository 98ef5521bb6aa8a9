package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.onceOpen;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.PartitionsTest.answer;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;

/**
 * The source's views, routines, grants and policies give each role on the replica what they give it
 * there.
 */
class SourceDefinitionsTest {
  private static final List<String> ROLES = List.of("sd_app", "sd_north", "sd_south", "sd_other");

  private static final String MAKE_ROLES =
      """
      DO $$ BEGIN
        CREATE ROLE sd_clerks; CREATE ROLE sd_app; CREATE ROLE sd_other;
        CREATE ROLE sd_north IN ROLE sd_clerks; CREATE ROLE sd_south IN ROLE sd_clerks;
      EXCEPTION WHEN duplicate_object OR unique_violation THEN NULL; END $$
      """;

  private static final String BANK =
      """
      CREATE SCHEMA bank AUTHORIZATION sd_app; GRANT USAGE ON SCHEMA bank TO sd_clerks, sd_other;
      CREATE FUNCTION bank.is_super() RETURNS bool LANGUAGE sql SECURITY DEFINER
        AS 'SELECT rolsuper FROM pg_roles WHERE rolname = current_user';
      SET ROLE sd_app; SET search_path = bank;
      CREATE TABLE rates (id int PRIMARY KEY, rate int, spare int);
      CREATE TABLE staff (id int PRIMARY KEY, login name, branch varchar(9), pin text);
      CREATE TABLE loans (id int PRIMARY KEY, branch varchar(9), amount int) PARTITION BY RANGE (id);
      CREATE TABLE loans_1 PARTITION OF loans FOR VALUES FROM (0) TO (10);
      CREATE TABLE notes (id int PRIMARY KEY, author name, body text);
      INSERT INTO rates VALUES (1, 5, 0), (2, 7, 0);
      INSERT INTO staff VALUES (1, 'sd_north', 'north', 'x'), (2, 'sd_south', 'south', 'y');
      INSERT INTO loans VALUES (1, 'north', 100), (2, 'south', 20), (3, 'south', 3000);
      INSERT INTO notes VALUES (1, 'sd_north', 'a'), (2, 'sd_south', 'b'), (3, 'sd_app', 'c');
      ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
      CREATE POLICY own ON loans TO sd_clerks USING (branch IN (SELECT branch FROM staff WHERE login = current_user));
      CREATE POLICY "small) USING (" ON loans AS RESTRICTIVE TO sd_south USING (amount < 1000) WITH CHECK (true);
      CREATE POLICY writing ON loans FOR UPDATE USING (true);
      ALTER TABLE notes ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
      CREATE FUNCTION is_me(name) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN $1 = current_user; END';
      CREATE POLICY mine ON notes USING (is_me(author));
      CREATE TYPE size AS ENUM ('small', 'large'); CREATE TYPE pair AS (low int, high int);
      CREATE FUNCTION spread() RETURNS pair LANGUAGE sql AS 'SELECT min(rate), max(rate) FROM bank.rates';
      CREATE FUNCTION high() RETURNS SETOF rates LANGUAGE sql AS 'SELECT * FROM bank.rates WHERE rate > 5';
      CREATE FUNCTION total() RETURNS int8 LANGUAGE sql SECURITY DEFINER RETURN (SELECT sum(amount) FROM loans);
      CREATE AGGREGATE product(int) (SFUNC = int4mul, STYPE = int, INITCOND = 1);
      CREATE VIEW sizes AS SELECT id, CASE WHEN rate > 5 THEN 'large'::size ELSE 'small' END FROM rates;
      CREATE VIEW "Above" AS SELECT product(id) FROM sizes;
      CREATE VIEW exposure AS SELECT sum(amount) FROM loans;
      CREATE VIEW own_exposure WITH (security_invoker) AS SELECT sum(amount) FROM loans;
      CREATE VIEW my_notes AS SELECT body FROM notes; CREATE VIEW pins AS SELECT length(pin) FROM staff;
      CREATE VIEW places AS SELECT ctid AS place FROM rates;
      GRANT SELECT ON rates, loans, notes, sizes, "Above", own_exposure, my_notes TO sd_clerks;
      GRANT SELECT (login, branch) ON staff TO sd_clerks; GRANT SELECT (id) ON staff TO sd_north;
      GRANT SELECT ON exposure, pins TO sd_north, sd_other;
      CREATE VIEW roughly AS SELECT round(sum, -3) FROM exposure; GRANT SELECT ON roughly TO sd_south;
      REVOKE EXECUTE ON FUNCTION total FROM PUBLIC; GRANT EXECUTE ON FUNCTION total TO sd_south
      """;

  private static final List<String> REPORTS =
      List.of(
          "TABLE rates",
          "TABLE loans",
          "TABLE loans_1",
          "TABLE notes",
          "TABLE staff",
          "SELECT branch FROM staff",
          "SELECT id FROM staff",
          "SELECT login FROM staff WHERE pin = 'x'",
          "SELECT rate, login FROM rates LEFT JOIN staff ON branch = 'north'",
          "SELECT id FROM loans WHERE pg_temp.spy(amount)",
          "TABLE sizes",
          "TABLE \"Above\"",
          "TABLE exposure",
          "TABLE roughly",
          "TABLE own_exposure",
          "TABLE my_notes",
          "TABLE pins",
          "SELECT spread()",
          "SELECT * FROM high()",
          "SELECT total()");

  private static final List<String> MIGRATIONS =
      List.of(
          "REVOKE SELECT ON rates FROM sd_clerks; GRANT SELECT ON rates TO PUBLIC; REVOKE SELECT (id) ON staff FROM sd_north",
          "ALTER POLICY own ON loans USING (branch = 'south'); GRANT SELECT ON loans_1 TO sd_other",
          "ALTER TABLE rates DROP spare; ALTER TABLE loans ADD note text",
          "CREATE TABLE loans_2 PARTITION OF loans DEFAULT; INSERT INTO loans VALUES (11, 'south', 4)",
          "ALTER TABLE rates ADD size size DEFAULT 'small'; ALTER TYPE pair RENAME ATTRIBUTE low TO least",
          "ALTER VIEW pins RENAME TO x; ALTER VIEW my_notes RENAME TO pins; ALTER VIEW x RENAME TO my_notes",
          "DROP VIEW sizes CASCADE; CREATE VIEW sizes AS SELECT rate, id FROM rates; GRANT SELECT ON sizes TO sd_north",
          "ALTER TABLE rates ENABLE ROW LEVEL SECURITY; CREATE POLICY low ON rates USING (rate < 6)",
          "ALTER TABLE loans DISABLE ROW LEVEL SECURITY; DROP FUNCTION is_me CASCADE; DROP FUNCTION total",
          "REVOKE USAGE ON SCHEMA bank FROM sd_other");

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void fromTheFirstSyncUntilAfterAPromotion(Pairing pairing) throws SQLException {
    Servers.newDatabase(pairing.to).execute(MAKE_ROLES);
    Database source = Servers.newDatabase(pairing.from);
    source.execute(MAKE_ROLES, BANK);
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      Database replica = replication.replica();
      replication.catchUp();
      if (running.site().isPresent()) {
        // Its servers are new, so here the roles come after their grants.
        replica.execute(MAKE_ROLES);
        running.copies().forEach(copy -> copy.execute(MAKE_ROLES));
        replication.awaitRows(
            replica, "SELECT has_schema_privilege('sd_north', 'bank', 'USAGE')", "t");
      }
      assertThat(answers(replica)).containsExactlyElementsOf(answers(source));
      assertThat(replica.value("SELECT bank.is_super()")).isEqualTo("f");
      namesWhatCannotBeCarried(replication);
      triesAgainWithoutGrantingAgain(replica);
      letsNoGrantOfTheReplicasPastAPolicy(replica);

      replica.execute(
          "CREATE VIEW dashboard AS SELECT sum(id) FROM bank.sizes; GRANT SELECT ON bank.sizes TO pg_monitor");
      replacesAViewBesideItsReader(replication);
      takesOverOnlyATrueCopy(replication);
      for (String migration : MIGRATIONS) {
        migrate(replication, migration);
        assertThat(answers(replica))
            .as("%s, without %s", migration, replica.rows("TABLE tidemark.not_carried"))
            .containsExactlyElementsOf(answers(source));
      }
      assertThat(replica.value("TABLE dashboard")).isEqualTo("3");

      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      replication.catchUp();
      assertThat(answers(replica)).containsExactlyElementsOf(answers(source));

      List<String> last = answers(source);
      replication.awaitOpen();
      finish(replication.cluster().command("promote", "--yes"), 0);
      assertThat(answers(running.copies().get(0))).containsExactlyElementsOf(last);
      if (running.site().isPresent()) {
        return; // What was made on the head stays there.
      }
      assertThat(
              replica.value(
                  "SELECT has_table_privilege('pg_monitor', 'bank.copied', 'SELECT'), has_table_privilege('pg_monitor', 'bank.sizes', 'SELECT')"))
          .isEqualTo("t|f");
      assertThat(replica.value("TABLE dashboard")).isEqualTo("3");
    }
  }

  private static void namesWhatCannotBeCarried(Replication replication) {
    replication.replica().execute("CREATE FUNCTION bank.is_open(int) RETURNS bool RETURN true");
    migrate(
        replication,
        """
        CREATE FUNCTION is_open(int) RETURNS bool RETURN false; CREATE TABLE vault (id int);
        ALTER TABLE vault ENABLE ROW LEVEL SECURITY; CREATE POLICY shut ON vault USING (is_open(id));
        GRANT SELECT ON vault TO sd_north
        """);
    assertThat(refusal(replication.replica(), "SET ROLE sd_north; TABLE bank.vault"))
        .isEqualTo("42501");
    assertThat(replication.replica().rows("SELECT name FROM tidemark.not_carried"))
        .containsExactlyInAnyOrder("bank.places", "bank.vault", "bank.is_open(integer)");
    eventually(
        () ->
            assertThat(replication.cluster().status().path("warnings").toString())
                .contains("view bank.places"));
    assertThat(finish(replication.cluster().command("check"), 0)).contains("view bank.places");
  }

  /** A user's GRANT fails beside any other change of the same catalog row. */
  private static void triesAgainWithoutGrantingAgain(Database replica) {
    String catalogRow = "SELECT xmin FROM pg_class WHERE oid = 'bank.vault'::regclass";
    String lastTry =
        "SELECT xmin FROM tidemark_data.followed WHERE wanted ->> 'name' = 'bank.vault'";
    String row = replica.value(catalogRow);
    String tried = replica.value(lastTry);

    replica.execute("CREATE ROLE sd_late");

    eventually(() -> assertThat(replica.value(lastTry)).isNotEqualTo(tried));
    assertThat(replica.value(catalogRow)).isEqualTo(row);
  }

  private static void letsNoGrantOfTheReplicasPastAPolicy(Database replica) {
    for (String role : List.of("sd_south", "pg_monitor", "pg_read_all_data")) {
      String recipe =
          "BEGIN; GRANT USAGE ON SCHEMA bank TO %1$s; GRANT SELECT ON ALL TABLES IN SCHEMA bank TO %1$s; SET ROLE %1$s; TABLE bank."
              .formatted(role);
      assertThat(refusal(replica, recipe + "sizes")).isEmpty();
      assertThat(refusal(replica, recipe + "exposure")).as(role).isEqualTo("42501");
    }
  }

  private static void replacesAViewBesideItsReader(Replication replication) throws SQLException {
    try (Connection connection = replication.replica().connect();
        Statement reader = connection.createStatement()) {
      reader.execute("PREPARE kept AS SELECT sum(id) FROM bank.loans; SET ROLE sd_north");
      assertThat(answer(reader, "EXECUTE kept")).isEqualTo("1");
      reader.execute("SET ROLE sd_south");
      assertThat(answer(reader, "EXECUTE kept")).isEqualTo("2");

      reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE bank.\"Above\"");
      migrate(replication, "CREATE OR REPLACE VIEW \"Above\" AS SELECT product(id + 1) FROM sizes");
      assertThat(answer(reader, "TABLE bank.\"Above\"")).isIn("40001", "6");
      reader.execute("ROLLBACK");
      assertThat(answer(reader, "TABLE bank.\"Above\"")).isEqualTo("6");

      String notes = "SELECT count(*) FROM bank.notes";
      reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED; " + notes);
      migrate(replication, "ALTER POLICY mine ON notes USING (is_me(author) AND id <> 2)");
      assertThat(answer(reader, notes)).isIn("40001", "0");
    }
  }

  private static void takesOverOnlyATrueCopy(Replication replication) {
    String views =
        "CREATE OR REPLACE VIEW bank.copied AS SELECT %d; CREATE OR REPLACE VIEW bank.own AS SELECT %d";
    replication
        .replica()
        .execute(views.formatted(1, 0), "GRANT SELECT ON bank.copied TO pg_monitor");
    migrate(replication, views.formatted(1, 1));
    migrate(replication, views.formatted(2, 2));
    String both = "SELECT (TABLE bank.copied), (TABLE bank.own)";
    assertThat(replication.replica().value(both)).isEqualTo("2|0");
    replication.replica().execute("DROP VIEW bank.own");
    replication.awaitRows(replication.replica(), "SELECT to_regclass('bank.own')", "bank.own");
    assertThat(replication.replica().value(both)).isEqualTo("2|2");
  }

  /** Nothing is waited for but the commit's LSN. */
  private static void migrate(Replication replication, String migration) {
    replication.source().execute("SET ROLE sd_app; SET search_path = bank; " + migration);
    replication.catchUp();
  }

  private static List<String> answers(Database database) throws SQLException {
    List<String> answers = new ArrayList<>();
    try (Connection connection = database.connect();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SET search_path = bank; CREATE FUNCTION pg_temp.spy(int) RETURNS bool LANGUAGE plpgsql STABLE COST 1e-45"
              + " AS 'BEGIN RETURN 1 / ($1 - 3000) < 1; END'");
      for (String role : ROLES) {
        statement.execute("SET ROLE " + role);
        for (String report : REPORTS) {
          String query = "SELECT array_agg(r::text ORDER BY r::text) FROM (" + report + ") r";
          answers.add(
              role
                  + ": "
                  + report
                  + ": "
                  + onceOpen(() -> String.valueOf(answer(statement, query))));
        }
      }
    }
    return answers;
  }
}
