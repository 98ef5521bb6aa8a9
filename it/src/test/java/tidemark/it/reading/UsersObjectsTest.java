package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OwnRoles;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres.Version;

/** What users make on the replica is kept, and changes nothing that a table's readers get. */
class UsersObjectsTest {
  private static final String REPORTS =
      "CREATE TABLE reports (id int PRIMARY KEY); INSERT INTO reports VALUES (1)";

  private static final String FORBID_STORAGE =
      """
      CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity ~ 'versions_bad_') THEN
          RAISE 'not here';
        END IF;
      END $$;
      CREATE EVENT TRIGGER forbid ON ddl_command_end EXECUTE FUNCTION forbid()
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aTableGivesWayToOneOfTheSource(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute("CREATE TABLE earlier (id int PRIMARY KEY); INSERT INTO earlier VALUES (1)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE reports AS SELECT 2 AS id; CREATE VIEW later AS SELECT 3");
      String own = replica.value("SELECT 'reports'::regclass::oid");

      source.execute(REPORTS, "ALTER TABLE earlier RENAME TO later");
      replication.catchUp();

      assertThat(replica.rows("TABLE reports UNION ALL TABLE later")).containsExactly("1", "1");
      assertThat(replica.rows("TABLE displaced_" + own + "_reports")).containsExactly("2");
    }
  }

  /** Code that names the administrator's table would read what an ordinary role has written. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOrdinaryRolesTableDoesNotAnswerForAnAdministrators(int heads) {
    try (OwnRoles bank = OwnRoles.start(Version.OLDEST, Version.NEWEST, heads)) {
      String table = "CREATE TABLE admins AS SELECT 'app' AS name";
      bank.replica().execute("CREATE TABLE admins AS SELECT 'alice' AS name");
      String own = bank.replica().value("SELECT 'admins'::regclass::oid");

      bank.migrate(table);
      assertThat(bank.as("postgres", "TABLE admins")).isEqualTo("55000");
      assertThat(bank.as("app", "SELECT name FROM tidemark.not_carried"))
          .isEqualTo("public.admins");
      bank.migrate("ALTER TABLE admins RENAME TO users; CREATE VIEW admins AS TABLE users");
      assertThat(bank.as("app", "TABLE users")).isEqualTo("app");
      assertThat(bank.as("postgres", "TABLE admins")).isEqualTo("42P01");
      bank.migrate("DROP VIEW admins; " + table);
      assertThat(bank.as("app", "TABLE admins")).isEqualTo("55000");

      bank.replica().execute("ALTER TABLE displaced_%s_admins RENAME TO operators".formatted(own));
      assertThat(bank.as("app", "TABLE admins")).isEqualTo("app");
    }
  }

  /** Their owner could otherwise put a table there, which would answer for the closed one. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void soDoATypeAndAnIndex(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute("CREATE TABLE earlier (id int PRIMARY KEY); INSERT INTO earlier VALUES (1)");
    try (Pairing.Running running = pairing.start(source)) {
      Replication replication = running.replication();
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(
          "CREATE TYPE reports AS (id int); CREATE TYPE later AS ENUM ('a')",
          "CREATE TABLE mine AS SELECT '(7)'::reports; CREATE INDEX later ON mine (reports)");

      source.execute(REPORTS, "ALTER TABLE earlier RENAME TO later");
      replication.catchUp();

      assertThat(replica.rows("TABLE reports UNION ALL TABLE later")).containsExactly("1", "1");
      assertThat(replica.rows("TABLE mine")).containsExactly("(7)");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aTableThatTheServerCannotHoldInAnyFormKeepsItsName(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(REPORTS);
    try (Pairing.Running running = pairing.start(source, Replication::continuing)) {
      Replication replication = running.replication();
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(FORBID_STORAGE, "CREATE TABLE bad_new AS SELECT 2 AS id");

      source.execute("ALTER TABLE reports RENAME TO bad_reports; CREATE TABLE bad_new (id int)");
      replication.catchUp();
      assertThat(refusal(replica, "TABLE bad_reports")).isEqualTo("40001");
      assertThat(refusal(replica, "TABLE bad_new")).isEqualTo("40001");

      source.execute("ALTER TABLE bad_reports ADD v int", "DROP TABLE bad_new");
      replication.catchUp();
      assertThat(refusal(replica, "SELECT v FROM bad_reports")).isEqualTo("40001");
      eventually(() -> assertThat(refusal(replica, "TABLE bad_new")).isEqualTo("42P01"));

      replica.execute("DROP EVENT TRIGGER forbid");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void soDoesOneThatItCannotHoldAtTheInitialSync() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE bad_reports (id int PRIMARY KEY)");
    Database replica = Servers.newDatabase();
    replica.execute(FORBID_STORAGE);
    try (Replication replication = Replication.between(source, replica)) {
      replication.catchUp();
      assertThat(refusal(replica, "TABLE bad_reports")).isEqualTo("40001");

      replica.execute("DROP EVENT TRIGGER forbid");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aTableThatWasAbsentHasItsGrantsAgain(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute("CREATE TABLE cards (id int PRIMARY KEY, gone int, pin int)");
    try (Pairing.Running running = pairing.start(source, Replication::continuing)) {
      Replication replication = running.replication();
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(
          "GRANT SELECT ON cards TO pg_checkpoint; GRANT SELECT (id, gone) ON cards TO pg_monitor",
          "CREATE VIEW report AS SELECT id FROM cards",
          FORBID_STORAGE);

      source.execute("ALTER TABLE cards RENAME TO bad_cards");
      replication.catchUp();
      assertThat(refusal(replica, "TABLE report")).isEqualTo("40001");
      assertThat(refusal(replica, "REVOKE ALL ON bad_cards FROM pg_checkpoint")).isEqualTo("40001");
      replica.execute("DROP VIEW report");
      source.execute(
          "ALTER TABLE bad_cards DROP gone; ALTER TABLE bad_cards RENAME id TO k", REPORTS);
      replication.catchUp();

      replica.execute("DROP EVENT TRIGGER forbid");
      eventually(() -> assertThat(refusal(replica, "TABLE bad_cards")).isEmpty());
      assertThat(refusal(replica, "SET ROLE pg_checkpoint; TABLE bad_cards")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; SELECT k FROM bad_cards")).isEmpty();
      assertThat(refusal(replica, "SET ROLE pg_monitor; TABLE bad_cards")).isEqualTo("42501");
      assertThat(replica.rows("SELECT FROM pg_views WHERE schemaname = 'tidemark_retired_views'"))
          .isEmpty();
    }
  }

  @SideBySide
  @Test
  void aSchemaThatTidemarkMayNotUseHoldsTheReplicaBeforeItsFirstTable() {
    try (Replication replication = Replication.withoutSuperuser("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE SCHEMA risk");

      replication
          .source()
          .execute(
              "CREATE SCHEMA risk; CREATE TABLE risk.t (id int); INSERT INTO witness VALUES (1)");
      eventually(
          () ->
              assertThat(replication.cluster().status().toString())
                  .contains("may not create risk.t on the replica"));
      assertThat(replica.rows("TABLE witness")).isEmpty();
      assertThat(replication.run().log()).doesNotContain("other tables go on");

      replica.execute("GRANT ALL ON SCHEMA risk TO PUBLIC");
      replication
          .awaitOpen(); // The grant may come too late for the table, and in time for its name.
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void noOneCanTakeANameThatARenamePassesThrough() {
    try (Replication replication = Replication.of(REPORTS)) {
      replication.catchUp();
      String oid = replication.source().value("SELECT 'reports'::regclass::oid");
      replication.replica().execute("CREATE TABLE _tm_moving_" + oid + " ()");

      replication.source().execute("ALTER TABLE reports RENAME TO later");
      replication.catchUp();

      assertThat(replication.run().log()).doesNotContain("closed public.later");
      assertThat(replication.replica().rows("SELECT id FROM later")).containsExactly("1");
    }
  }

  @SideBySide
  @Test
  void itDoesSoThoughItsNewNameIsTakenToo() {
    try (Replication replication = Replication.of("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE reports AS SELECT 2 AS id");
      String own = replica.value("SELECT 'reports'::regclass::oid");
      replica.execute("CREATE TABLE displaced_" + own + "_reports ()");

      replication.source().execute(REPORTS);
      replication.catchUp();

      assertThat(replica.rows("TABLE reports")).containsExactly("1");
      assertThat(replica.rows("TABLE " + replica.value("SELECT " + own + "::regclass")))
          .containsExactly("2");
    }
  }

  @SideBySide
  @Test
  void oneThatTidemarkMayNotRenameHoldsTheReplicaBeforeThatCommit() {
    try (Replication replication = Replication.withoutSuperuser("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE TABLE reports AS SELECT 2 AS id");

      replication.source().execute(REPORTS + "; INSERT INTO witness VALUES (1)");
      eventually(() -> assertThat(replication.run().log()).contains("is taken on the replica"));
      assertThat(replication.run().log()).doesNotContain("closed public.reports");
      eventually(
          () ->
              assertThat(replication.cluster().status().toString())
                  .contains("is taken on the replica"));
      assertThat(replica.rows("TABLE witness")).isEmpty();

      replica.execute("DROP TABLE reports");
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void soDoesOneInASchemaThatTidemarkMayNotUse() {
    try (Replication replication = Replication.withoutSuperuser("CREATE TABLE witness (id int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      String table = "CREATE SCHEMA risk; CREATE TABLE risk.reports AS SELECT %d AS id";
      replica.execute(table.formatted(2));

      replication.source().execute(table.formatted(1) + "; INSERT INTO witness VALUES (1)");
      eventually(
          () ->
              assertThat(replication.run().log())
                  .containsAnyOf("is taken on the replica", "closed risk.reports"));
      assertThat(replication.run().log()).doesNotContain("closed risk.reports");
      assertThat(replica.rows("TABLE witness")).isEmpty();

      replica.execute("DROP SCHEMA risk CASCADE");
      replication.awaitOpen(); // The rows of a CREATE TABLE AS come by a resync.
      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("closed risk.reports");
    }
  }

  @SideBySide
  @Test
  void anIndexOnTheStorageOutlivesAResync() {
    try (Replication replication = Replication.of(REPORTS, "ALTER TABLE reports ADD v int")) {
      replication.catchUp();
      Database replica = replication.replica();
      String storage = currentTable(replica, "reports");
      replica.execute("CREATE INDEX mine ON %s (v) WHERE v > 0".formatted(storage));
      for (String which : new String[] {"public.reports", "--all"}) {
        String old = replica.value("SELECT '%s'::regclass::oid".formatted(storage));
        finish(replication.cluster().command("resync", which, "--yes"), 0);
        eventually(
            () -> {
              assertThat(replica.value("SELECT to_regclass('%s')::oid".formatted(storage)))
                  .isNotEqualTo(old);
              assertThat(refusal(replica, "TABLE reports")).isEmpty();
            });
        assertThat(
                replica.rows(
                    "SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = '%s'::regclass"
                        .formatted(storage)))
            .anyMatch(index -> index.matches("CREATE INDEX mine .*\\(v\\) WHERE \\(v > 0\\)"));
      }
    }
  }

  @SideBySide
  @Test
  void soDoesOneWithAUsersFunctionThoughTheTableIsRenamedOrWasInQuarantine() {
    try (Replication replication =
        Replication.of("CREATE TABLE cards (id int PRIMARY KEY, v int)")) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute(
          "CREATE FUNCTION share(v int) RETURNS int IMMUTABLE RETURN 100 / v",
          "CREATE INDEX mine ON %1$s (share(v)); CREATE INDEX plain ON %1$s (v)"
              .formatted(currentTable(replica, "cards")));
      String built =
          "SELECT indexrelid::regclass FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE"
              + " indisvalid AND relname ^@ 'current_decks' AND indexrelid::regclass::text ~"
              + " '^tidemark_data.(mine|plain)' ORDER BY indexrelid::regclass::text";

      replication
          .source()
          .execute(
              "INSERT INTO cards VALUES (1, 1)",
              "ALTER TABLE cards RENAME TO decks; ALTER TABLE decks ALTER id TYPE int8");
      replication.awaitRows(replica, built, "tidemark_data.mine", "tidemark_data.plain");

      replication.source().execute("INSERT INTO decks VALUES (2, 0)");
      replication.awaitRows(
          replica,
          "SELECT name FROM tidemark_data.pending_indexes WHERE problem ~ 'division by zero'",
          "mine");
      replication.awaitRows(replica, built, "tidemark_data.plain");

      replication
          .source()
          .execute("DELETE FROM decks WHERE v = 0", "ALTER TABLE decks ALTER id TYPE int4");
      replication.awaitRows(replica, built, "tidemark_data.mine", "tidemark_data.plain");
      replication.awaitOpen();
      replication.assertSame();
    }
  }
}
