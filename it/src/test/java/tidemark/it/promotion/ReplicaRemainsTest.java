package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Drill.answer;
import static tidemark.it.promotion.Drill.awaitFollowing;

import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/**
 * What Tidemark has done to a replica neither outlasts its promotion, nor gets in the way of it.
 */
class ReplicaRemainsTest {
  @SideBySide
  @Test
  void readersKeepTheirSchemaADroppedOneGoesAndARolesSettingGetsItsScope() {
    try (Drill drill = new Drill(Postgres.Version.DEFAULT, Postgres.Version.DEFAULT)) {
      Database site = drill.second();
      drill.first().execute("ALTER ROLE teller SET app.branch = '1'");
      drill.follow(
          """
          CREATE SCHEMA core; CREATE TABLE core.accounts AS SELECT 1 AS id; GRANT USAGE ON SCHEMA core TO analyst;
          GRANT SELECT ON core.accounts TO analyst; CREATE SCHEMA staging; CREATE TABLE staging.batch (id int PRIMARY KEY)
          """);
      drill.first().execute("DROP SCHEMA staging CASCADE");
      site.execute("BEGIN READ WRITE; CREATE SCHEMA by_hand; COMMIT");
      awaitFollowing(site, drill.first());
      eventually(() -> assertThat(answer(site, "teller", "SHOW app.branch")).isEqualTo("1"));

      ChildProcess command = drill.cluster().command("promote", "--yes");
      Set<String> mayUse = new HashSet<>();
      while (command.isAlive()) {
        mayUse.add(
            answer(
                site,
                "analyst",
                "SELECT has_schema_privilege(relnamespace, 'USAGE') AND relacl::text ~ 'analyst=r' FROM pg_class WHERE relname = 'accounts'"));
      }
      finish(command, 0);
      site.execute("ALTER ROLE teller SET app.branch = '2'");

      assertSoftly(
          softly -> {
            softly.assertThat(mayUse).contains("t").doesNotContain("f");
            softly.assertThat(answer(site, "keeper", "CREATE SCHEMA staging")).isEmpty();
            softly.assertThat(answer(site, "keeper", "CREATE SCHEMA by_hand")).isEqualTo("42P06");
            softly.assertThat(answer(site, "teller", "SHOW app.branch")).isEqualTo("2");
          });
    }
  }

  @SideBySide
  @Test
  void noReaderIsDeniedAndNoWriterLockedOutMeanwhile() {
    try (Drill drill = new Drill(Postgres.Version.OLDEST, Postgres.Version.OLDEST)) {
      Database site = drill.second();
      drill.follow(
          """
          CREATE SCHEMA core; GRANT USAGE ON SCHEMA core TO analyst WITH GRANT OPTION;
          CREATE TABLE core.rates AS SELECT 3 AS id; GRANT SELECT ON core.rates TO analyst WITH GRANT OPTION;
          CREATE TABLE loans AS SELECT generate_series(1, 9) AS id; ALTER TABLE loans ENABLE ROW LEVEL SECURITY;
          CREATE POLICY every ON loans USING (true); CREATE POLICY few ON loans AS RESTRICTIVE USING (id < 2);
          CREATE TABLE cards AS SELECT 2 AS id, 1234 AS pin; GRANT SELECT ON loans TO teller; GRANT SELECT (id), UPDATE (pin) ON cards TO teller;
          CREATE FUNCTION squeeze(text) RETURNS text IMMUTABLE RETURN replace($1, ' ', '');
          CREATE FUNCTION tidy(memo text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            RAISE LOG 'built under %', (SELECT array_agg(mode) FROM pg_locks WHERE relation = 'public.memos'::regclass AND pid = pg_backend_pid());
            RETURN squeeze(memo);
          END $$;
          CREATE TABLE memos AS SELECT 'a b' AS memo; CREATE INDEX tidied ON memos (tidy(memo));
          SET ROLE analyst; GRANT USAGE ON SCHEMA core TO teller; GRANT SELECT ON core.rates TO teller
          """);
      Map<String, String> expected =
          Map.of(
              "SELECT max(id) FROM loans", "1",
              "SELECT id FROM cards", "2",
              "SELECT pin FROM cards", "42501",
              "TABLE core.rates", "3");
      expected.forEach(
          (query, due) ->
              eventually(() -> assertThat(answer(site, "teller", query)).isEqualTo(due)));

      ChildProcess command = drill.cluster().command("promote", "--yes");
      Set<String> wrong = new HashSet<>();
      while (command.isAlive()) {
        expected.forEach(
            (query, due) -> {
              String got = answer(site, "teller", query);
              if (!due.equals(got) && !String.valueOf(got).matches("(08|40|57)...")) {
                wrong.add(query + ": " + got);
              }
            });
      }
      finish(command, 0);

      assertSoftly(
          softly -> {
            softly.assertThat(wrong).isEmpty();
            expected.forEach(
                (query, due) -> softly.assertThat(answer(site, "teller", query)).isEqualTo(due));
            softly
                .assertThat(
                    drill.serverOf(site).log().lines().filter(it -> it.contains("built under {")))
                .isNotEmpty()
                .noneMatch(line -> line.matches(".*[{,]ShareLock.*"));
          });
    }
  }

  @SideBySide
  @Test
  void forcedRowSecurityBindsTheOwnerThroughout() {
    try (Drill drill = new Drill(Postgres.Version.DEFAULT, Postgres.Version.DEFAULT)) {
      drill.follow(
          """
          CREATE TABLE loans (id int PRIMARY KEY, renews int REFERENCES loans); INSERT INTO loans VALUES (1, NULL), (9, 1);
          ALTER TABLE loans ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY few ON loans USING (id < 2);
          DO $$ BEGIN FOR n IN 1..50 LOOP EXECUTE format('CREATE VIEW v%s AS SELECT 1 AS n', n); END LOOP; END $$
          """);
      Database site = drill.second();
      String query = "SELECT max(id) FROM loans";
      eventually(() -> assertThat(answer(site, "keeper", query)).isEqualTo("1"));

      ChildProcess command = drill.cluster().command("promote", "--yes");
      Set<String> answers = new HashSet<>();
      while (command.isAlive()) {
        answers.add(answer(site, "keeper", query));
      }
      finish(command, 0);

      assertThat(answers).doesNotContain("9");
      assertThat(answer(site, "keeper", query)).isEqualTo("1");
    }
  }

  @SideBySide
  @Test
  void theWayBackKeepsOnlyTheColumnGrantsThatAreStillPassedOn() {
    try (Drill drill = new Drill(Postgres.Version.DEFAULT, Postgres.Version.DEFAULT)) {
      drill.follow(
          """
          CREATE TABLE cards AS SELECT 2 AS id, 1234 AS pin; GRANT SELECT ON cards TO analyst WITH GRANT OPTION;
          SET ROLE analyst; GRANT SELECT (id, pin) ON cards TO teller
          """);
      drill.switchOver("--no-verify");
      assertThat(answer(drill.second(), "analyst", "REVOKE SELECT (pin) ON cards FROM teller"))
          .isEmpty();

      drill.switchOver("--no-verify");

      assertThat(answer(drill.first(), "teller", "SELECT id FROM cards")).isEqualTo("2");
      assertThat(answer(drill.first(), "teller", "SELECT pin FROM cards")).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void whatAPlainRoleOrAStoppedRunWouldGetWrongIsRefusedBeforeTheSourceStops() {
    try (Drill drill = new Drill(Postgres.Version.DEFAULT, Postgres.Version.DEFAULT)) {
      Database site = drill.second();
      site.execute(
          "CREATE ROLE plain LOGIN IN ROLE keeper; ALTER SCHEMA public OWNER TO pg_database_owner");
      drill.follow(
          "GRANT SELECT ON beats TO analyst WITH GRANT OPTION; SET ROLE analyst; GRANT SELECT ON"
              + " beats TO teller",
          usual ->
              usual.set("replica", site.uri().replace("postgres@", "plain@")).accept("plain-role"));
      ChildProcess run = drill.cluster().nodes().get(0);
      String file = "--config=" + drill.cluster().configFile();
      String entry = "without:the grantor of a grant on public.beats passed on by analyst";
      run.stop();
      drill.cluster().set("exclude", "[\"public.pins\"]");
      drill.first().execute("CREATE TABLE pins AS SELECT 1234 AS pin");

      assertThat(finish(drill.cluster().command("promote", "--yes", file), 2))
          .contains("selects other tables");
      assertThat(refusal(site, "TABLE pins")).isEqualTo("42P01");

      drill.first().execute("DROP TABLE pins");
      run.restart();
      awaitFollowing(site, drill.first());
      assertThat(finish(drill.cluster().command("promote", "--yes", file), 1)).contains(entry);
      awaitFollowing(site, drill.first());
      finish(drill.cluster().command("promote", "--yes", file, "--accept=" + entry), 0);
      assertThat(answer(site, "teller", "SELECT min(id) FROM beats")).isEqualTo("1");
    }
  }

  @SideBySide
  @Test
  void thePeerOfALostChosenCopyIsPromotedOnlyOnTheOperatorsWord() throws IOException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication = Replication.between(source, site, usual -> usual)) {
      replication.catchUp();
      String file = "--config=" + replication.cluster().configFile();
      finish(replication.cluster().command("pause", file), 0);
      String lsn = "SELECT lsn FROM tidemark.consistent";
      String reached = lsn + " WHERE lsn >= " + replication.replica().value(lsn);
      site.copies()
          .forEach(copy -> eventually(() -> assertThat(copy.database().rows(reached)).hasSize(1)));
      replication.run().kill();
      PathUtils.delete(replication.cluster().dataFolder("run"));
      String first = Promotions.promote(replication.cluster(), "--source-lost", file).writeTo();
      int chosen = site.copies().get(0).database().uri().equals(first) ? 0 : 1;
      Database peer = site.copies().get(1 - chosen).database();
      site.copies().get(chosen).postgres().halt();

      assertThat(
              finish(replication.cluster().command("promote", "--yes", "--source-lost", file), 1))
          .contains("needs a server that is not there");
      Promotions.promote(replication.cluster(), "--source-lost", file, "--others-stopped");

      assertThat(refusal(peer, "INSERT INTO t VALUES (1)")).isEqualTo("23505");
      assertThat(refusal(peer, "INSERT INTO t VALUES (2)")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aCopyIsPromotedWithoutItsHeadOnlyOnTheOperatorsWord() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY)");
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
        Replication replication = Replication.between(source, site, usual -> usual)) {
      replication.catchUp();
      replication.run().kill();
      Database copy = site.copies().get(0).database();
      String named = "--replica=" + copy.uri();

      assertThat(
              finish(replication.cluster().command("promote", "--yes", "--source-lost", named), 1))
          .contains("--others-stopped");
      assertThat(copy.rows("SELECT FROM pg_class WHERE relname = 'promotion'")).isEmpty();

      site.heads().get(0).postgres().halt();
      Promotions.promote(replication.cluster(), "--source-lost", named, "--others-stopped");
      assertThat(refusal(copy, "INSERT INTO t VALUES (1)")).isEmpty();
    }
  }
}
