package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.assertSameSchema;
import static tidemark.it.promotion.Promotions.onOneServer;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.OldSources;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.node.command.promote.PromotionReport;

/** What a user of the source has made neither holds a promotion up, nor gains her anything. */
class UsersCodeTest {
  @SideBySide
  @Test
  void aFunctionThatDoesNotReturnKeepsOnlyItsOwnTableClosed() {
    onOneServer(
        """
        CREATE ROLE mallory; GRANT CREATE ON SCHEMA public TO mallory; CREATE TABLE ours (id int PRIMARY KEY, v int UNIQUE);
        SET ROLE mallory;
        CREATE FUNCTION nap() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          WHILE current_database() = 'replica' AND NOT pg_try_advisory_xact_lock(1) LOOP
            BEGIN PERFORM pg_sleep(0.1); EXCEPTION WHEN query_canceled THEN NULL; END;
          END LOOP;
          RETURN true;
        END $$;
        CREATE DOMAIN sleepy AS int CHECK (nap()); CREATE TABLE hers (id int PRIMARY KEY);
        CREATE POLICY p ON hers USING ('{1}'::sleepy[] IS NULL)
        """,
        replication -> {
          Database replica = replication.replica();
          ChildProcess command;
          try (OpenTransaction keepsHerAsleep =
              OpenTransaction.on(replica, "SELECT pg_advisory_lock(1)")) {
            command = replication.cluster().command("promote", "--yes");
            eventually(
                () -> assertThat(command.log()).contains("running the steps that were put off"));

            assertThat(refusal(replica, "INSERT INTO ours VALUES (1, 1)")).isEmpty();
            assertThat(
                    replica.rows(
                        "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '_tm_closed'"))
                .containsExactly("hers");
          } catch (SQLException e) {
            throw new AssertionError(e);
          }

          assertThat(finish(command, 0)).doesNotContain("Left out");
          OldSources.reopen(replication.source());
          assertSameSchema(replica, replication.source());
        });
  }

  @SideBySide
  @Test
  void aFunctionThatASuperusersCallsByNameRunsAsItsOwner() {
    onOneServer(
        """
        CREATE ROLE mallory;
        CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          IF current_database() = 'replica' AND current_user <> 'mallory' THEN RAISE 'sprung'; END IF;
          RETURN true;
        END $$;
        ALTER FUNCTION allowed OWNER TO mallory;
        CREATE FUNCTION inner_one() RETURNS bool IMMUTABLE LANGUAGE sql SET search_path = public AS 'SELECT Allowed()';
        CREATE FUNCTION wanted() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN "public" . inner_one(); END';
        CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); CREATE INDEX ON accounts (id) WHERE wanted()
        """,
        replication -> assertThat(promote(replication.cluster()).leftOut()).isEmpty());
  }

  @SideBySide
  @Test
  void aSuperusersQueryInAStringIsLeftToTheOperator() {
    String index = "CREATE UNIQUE INDEX few ON accounts (id) WHERE wanted()";
    onOneServer(
        """
        CREATE ROLE mallory;
        CREATE FUNCTION allowed() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
          IF current_database() = 'replica' AND current_user NOT IN ('mallory', 'pg_checkpoint') THEN RAISE 'sprung'; END IF;
          RETURN true;
        END $$;
        CREATE TABLE notes (id int PRIMARY KEY, body tsvector); CREATE INDEX ON notes (id) WHERE allowed();
        ALTER FUNCTION allowed OWNER TO mallory; ALTER TABLE notes OWNER TO mallory;
        CREATE MATERIALIZED VIEW words AS SELECT * FROM ts_stat('SELECT body FROM public.notes');
        CREATE FUNCTION wanted() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT public.allo' || 'wed()'; RETURN true; END $$;
        CREATE TABLE fees (id int CONSTRAINT fair CHECK (wanted())); CREATE TABLE accounts AS SELECT 1 AS id;
        CREATE FUNCTION kind(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.wanted(); END';
        CREATE TABLE loans (id int) PARTITION BY LIST (kind(id)); CREATE TABLE open PARTITION OF loans FOR VALUES IN (true); INSERT INTO loans VALUES (1);
        CREATE STATISTICS spread ON (wanted()), id FROM accounts;
        CREATE FUNCTION tidy(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1) -- cheap to execute';
        CREATE TABLE users (mail text); CREATE UNIQUE INDEX tidied ON users (tidy(mail));
        """
            + index,
        replication -> {
          Database replica = replication.replica();
          Promotions.awaitDefinitions(replication, replica);
          assertThat(finish(replication.cluster().command("promote", "--dry-run"), 1))
              .contains("without:index public.few", "without:statistics spread")
              .doesNotContain("tidied");
          String accept = "--accept=without:the stored rows of materialized view public.words";
          assertThat(finish(replication.cluster().command("promote", "--yes", accept), 1))
              .contains("would not equal the source", "without:index public.few", "public.words");
          assertThat(refusal(replication.source(), "INSERT INTO users VALUES ('a')")).isEmpty();
          replication.run().kill();
          String named = "--replica=" + replica.uri();

          PromotionReport report = promote(replication.cluster(), "--source-lost", named);

          assertThat(report.text()).contains("public.few", "public.words").doesNotContain("sprung");
          assertThat(
                  replica.rows(
                      "SELECT id, relowner::regrole FROM loans JOIN pg_class c ON c.oid = loans.tableoid"))
              .containsExactly("1|postgres");
          replica.execute(
              "CREATE OR REPLACE FUNCTION allowed() RETURNS bool IMMUTABLE RETURN true", index);
          assertThat(promote(replication.cluster(), "--source-lost", named).text())
              .doesNotContain("public.few");
        });
  }

  @SideBySide
  @Test
  void aRefreshEvaluatesNoCheckOfTheTablesThatItReads() {
    onOneServer(
        """
        CREATE ROLE mallory;
        CREATE FUNCTION allowed() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          IF current_database() = 'replica' AND current_user <> 'mallory' THEN RAISE 'sprung'; END IF;
          RETURN true;
        END $$;
        ALTER FUNCTION allowed OWNER TO mallory;
        CREATE FUNCTION wanted() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT public.allo' || 'wed()'; RETURN true; END $$;
        CREATE TABLE ledgers (id int); CREATE TABLE past (CHECK (wanted())) INHERITS (ledgers); INSERT INTO past VALUES (1);
        CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM ledgers WHERE id > 0
        """,
        replication -> {
          String accept = "--accept=without:the stored rows of materialized view public.total";

          assertThat(promote(replication.cluster(), accept).text()).doesNotContain("sprung");

          assertThat(replication.replica().rows("TABLE total")).containsExactly("1");
        });
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(
      strings = {"", "ALTER TABLE admins RENAME TO users; CREATE VIEW admins AS TABLE users"})
  void theNameOfAnAdministratorsTableIsNotGivenAway(String change) {
    onOneServer(
        "CREATE ROLE mallory; GRANT CREATE ON SCHEMA public TO mallory; CREATE TABLE loans (id int PRIMARY KEY)",
        replication -> {
          Database replica = replication.replica();
          replica.execute("CREATE TABLE admins AS SELECT 'alice' AS name");
          String aside =
              replica.value("SELECT 'displaced_' || 'admins'::regclass::oid || '_admins'");
          replication
              .source()
              .execute(
                  "SET ROLE mallory; CREATE TABLE admins AS SELECT 'mallory' AS name; RESET ROLE");
          replication.catchUp();
          replication
              .source()
              .execute("INSERT INTO loans VALUES (1); SET ROLE mallory", change, "RESET ROLE");
          replication.catchUp();
          Promotions.awaitDefinitions(replication, replica);

          assertThat(finish(replication.cluster().command("promote", "--yes"), 1)).contains(aside);
          assertThat(refusal(replication.source(), "DELETE FROM loans WHERE false")).isEmpty();
          replication.run().kill();
          String named = "--replica=" + replica.uri();
          assertThat(promote(replication.cluster(), "--source-lost", named).text()).contains(aside);

          assertThat(refusal(replica, "TABLE admins")).isIn("55000", "42P01");
          assertThat(refusal(replica, "INSERT INTO loans VALUES (2)")).isEmpty();
          replica.execute("ALTER TABLE %s RENAME TO operators".formatted(aside));
          assertThat(promote(replication.cluster(), "--source-lost", named).leftOut()).isEmpty();
          replica.execute("SET ROLE mallory; INSERT INTO admins VALUES ('bob'); RESET ROLE");
          assertThat(replica.rows("TABLE admins")).containsExactlyInAnyOrder("mallory", "bob");
        });
  }

  @SideBySide
  @Test
  void aSchemaWithTheNameOfOneOfTheReplicasOpensNothingInIt() {
    onOneServer(
        "CREATE ROLE mallory; CREATE ROLE analyst; CREATE SCHEMA reports AUTHORIZATION mallory; CREATE TABLE t (id int PRIMARY KEY)",
        replication -> {
          Database replica = replication.replica();
          replica.execute(
              """
              CREATE SCHEMA IF NOT EXISTS reports; GRANT USAGE ON SCHEMA reports TO analyst;
              CREATE FUNCTION reports.total() RETURNS int SECURITY DEFINER RETURN 42;
              CREATE TABLE reports.pay (amount int); GRANT SELECT (amount) ON reports.pay TO PUBLIC
              """);

          promote(replication.cluster());

          for (String use : List.of("SELECT reports.total()", "SELECT amount FROM reports.pay")) {
            assertThat(refusal(replica, "SET ROLE mallory; " + use)).isEqualTo("42501");
            assertThat(refusal(replica, "SET ROLE analyst; " + use)).isEmpty();
          }
          replica.execute("SET ROLE mallory; CREATE TABLE reports.hers ()");
        });
  }
}
