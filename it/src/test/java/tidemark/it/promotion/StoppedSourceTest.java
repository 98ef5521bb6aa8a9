package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;
import tidemark.node.command.promote.PromotionReport;

/** A planned promotion ends with one writable database, which has every acknowledged commit. */
class StoppedSourceTest {
  private static final String SCHEMA =
      """
      CREATE ROLE teller LOGIN; CREATE ROLE auditor;
      CREATE TABLE postings (id uuid PRIMARY KEY); GRANT ALL ON postings TO PUBLIC;
      GRANT CONNECT ON DATABASE source TO auditor WITH GRANT OPTION
      """;

  private static final String ACCESS =
      """
      SELECT concat_ws(' ', grantor::regrole, grantee::regrole, privilege_type, is_grantable) FROM pg_database, aclexplode(datacl)
      WHERE datname = current_database()
      UNION ALL SELECT setconfig::text FROM pg_db_role_setting ORDER BY 1
      """;

  private static final String WRITE = "DELETE FROM postings WHERE false";

  private static final String LOGIN_AUDIT =
      """
      CREATE TABLE logins (who text);
      CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO public.logins VALUES (session_user);
      END $$;
      CREATE EVENT TRIGGER audit ON login EXECUTE FUNCTION audit()
      """;

  private static final String HOLD_FENCE =
      """
      CREATE TABLE public.go_on ();
      CREATE FUNCTION public.hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        WHILE current_query() ~ 'CREATE TABLE tidemark.promotion' AND NOT EXISTS (TABLE public.go_on) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
      END $$;
      CREATE EVENT TRIGGER hold ON ddl_command_start EXECUTE FUNCTION public.hold();
      ALTER EVENT TRIGGER hold ENABLE ALWAYS
      """;

  private static final String HELD =
      "SELECT FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep' AND query ~ 'CREATE TABLE tidemark.promotion'";

  private static final String LIFT = "SET LOCAL tidemark.own_session = on; ";

  private static final String LEFTOVERS = "SELECT tgname FROM pg_trigger WHERE tgname ~ 'tidemark'";

  /** What the command says, in this order. It is killed some time after one of these. */
  private static final List<String> STAGES =
      List.of("To be promoted", "catching up", "making the source read-only", "turning the views");

  @SideBySide
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void killedAtRandomUnderWritersThatOverrideTheDefaultItLosesNothing(long seed) {
    Random random = new Random(seed);
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server);
        StubbornWriters writers = new StubbornWriters(replication.source(), "teller", seed)) {
      Database source = replication.source();
      Database replica = replication.replica();
      writers.awaitCommits();
      for (String stage : STAGES) {
        ChildProcess command = replication.cluster().command("promote", "--yes");
        assertThat(Wait.until(TIMEOUT, () -> command.log().contains(stage) || !command.isAlive()))
            .isTrue();
        Wait.sleep(Duration.ofMillis(random.nextInt(1 << random.nextInt(4, 11))));
        command.kill();
        if (refusal(replica, WRITE).isEmpty()) {
          assertKeepsOut(source);
        }
      }

      assertThat(promote(replication.cluster()).sourceLost()).isFalse();

      assertKeepsOut(source);
      assertThat(refusal(replica, WRITE)).isEmpty();
      writers.stop();
      assertThat(writers.acknowledged()).isSubsetOf(replica.rows("TABLE postings"));
      assertThat(replica.rows("TABLE postings ORDER BY 1"))
          .isEqualTo(source.rows("TABLE postings ORDER BY 1"));
    }
  }

  @SideBySide
  @Test
  void aSuperuserCannotWriteUntilTheStopIsUndone() {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server);
        StubbornWriters writers = new StubbornWriters(replication.source(), "postgres", 0)) {
      Database source = replication.source();
      String write =
          "BEGIN READ WRITE; SET LOCAL session_replication_role = replica; %s; COMMIT"
              .formatted(WRITE);
      source.execute(
          "CREATE TABLE days (day int) PARTITION BY LIST (day); CREATE TABLE day1 PARTITION OF days DEFAULT");
      writers.awaitCommits();

      assertThat(promote(replication.cluster()).leftOut()).isEmpty();

      assertThat(refusal(source, write)).isEqualTo("25006");
      assertThat(refusal(source, "BEGIN READ WRITE; INSERT INTO day1 VALUES (1); COMMIT"))
          .isEqualTo("25006");
      writers.stop();
      assertThat(writers.acknowledged()).isSubsetOf(replication.replica().rows("TABLE postings"));
      source.execute(
          "BEGIN READ WRITE; ALTER DATABASE source RESET default_transaction_read_only; COMMIT");
      assertThat(refusal(source, write)).isEmpty();
      replication.run().kill();
      finish(replication.cluster().command("destroy", "--yes"), 0);
      assertThat(
              source.rows(
                  LEFTOVERS
                      + " UNION ALL SELECT nspname FROM pg_namespace WHERE nspname ~ 'tidemark'"))
          .isEmpty();
    }
  }

  /** The users' own DDL trigger writes for each of Tidemark's statements. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void norRunDdlOrWriteToAPartitionThatKeepsItsListOfTriggers(Pairing pairing) {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(
          """
          CREATE TABLE audit (tag text);
          CREATE TABLE days (day int PRIMARY KEY, v int) PARTITION BY LIST (day); CREATE TABLE day1 PARTITION OF days DEFAULT;
          INSERT INTO days VALUES (1); GRANT SELECT, UPDATE ON day1 TO pg_monitor;
          CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
          CREATE TRIGGER pass AFTER INSERT ON days FOR EACH ROW EXECUTE FUNCTION pass();
          CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (tg_tag); END';
          CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION audit()
          """);
      String transaction =
          "BEGIN READ WRITE; SET LOCAL session_replication_role = replica; TABLE day1; %s; COMMIT";
      List<String> writes =
          List.of(
              "INSERT INTO day1 VALUES (2)",
              "COPY day1 (day) FROM PROGRAM 'echo 3'",
              "SET LOCAL ROLE pg_monitor; UPDATE day1 SET v = 1",
              "MERGE INTO day1 USING (SELECT) one ON day = 1 WHEN MATCHED THEN DELETE",
              "WITH gone AS (DELETE FROM day1) SELECT",
              "TRUNCATE day1",
              "CREATE TABLE latecomer AS SELECT 1",
              "DROP TABLE latecomer, day1");
      try (Pairing.Running running = pairing.start(source, UnaryOperator.identity())) {
        Replication replication = running.replication();
        replication.catchUp();

        assertThat(Promotions.whatIsLeftOut(promote(replication.cluster())))
            .containsExactly("event trigger audit");

        assertThat(writes.stream().map(write -> refusal(source, transaction.formatted(write))))
            .containsOnly("25006");
        assertThat(source.rows("TABLE days")).hasSize(1);
        assertThat(source.rows("SELECT tgname FROM pg_trigger WHERE tgrelid = 'day1'::regclass"))
            .containsExactly("pass");
        source.execute(
            "BEGIN READ WRITE; ALTER DATABASE source RESET default_transaction_read_only; COMMIT");
        writes.subList(0, 7).forEach(write -> source.execute(transaction.formatted(write)));
        replication.run().kill();
        finish(replication.cluster().command("destroy", "--yes"), 0);
        assertThat(
                source.rows(
                    "SELECT relname FROM pg_class WHERE relname ~ 'tidemark' UNION ALL SELECT stxname FROM pg_statistic_ext"
                        + " UNION ALL SELECT evtname FROM pg_event_trigger"))
            .containsExactly("audit");
      }
    }
  }

  /** A vacuum that finds no usable index notes that the table has none at all. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void norDoesAVacuumLiftTheGuardOfAPartition(Pairing pairing) {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(
          """
          CREATE TABLE days (day int) PARTITION BY LIST (day); CREATE TABLE bare PARTITION OF days FOR VALUES IN (1);
          CREATE TABLE indexed PARTITION OF days FOR VALUES IN (2); CREATE INDEX ON indexed (day);
          CREATE TABLE unbuilt PARTITION OF days FOR VALUES IN (3); INSERT INTO days VALUES (1), (2), (3), (3);
          CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
          CREATE TRIGGER pass AFTER INSERT ON days FOR EACH ROW EXECUTE FUNCTION pass()
          """);
      assertThat(refusal(source, "CREATE UNIQUE INDEX CONCURRENTLY ON unbuilt (day)"))
          .isEqualTo("23505");
      try (Pairing.Running running = pairing.start(source, UnaryOperator.identity())) {
        running.replication().catchUp();
        promote(running.replication().cluster());

        source.execute("VACUUM ANALYZE bare, indexed, unbuilt");

        for (String row : List.of("bare VALUES (1)", "indexed VALUES (2)", "unbuilt VALUES (3)")) {
          assertThat(refusal(source, "BEGIN READ WRITE; INSERT INTO " + row + "; COMMIT"))
              .as(row)
              .isEqualTo("25006");
        }
      }
    }
  }

  @SideBySide
  @Test
  void theStatementsThatUndoTheStopLiftItFromASourceThatWasReadOnlyByDefault() {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      source.execute("ALTER DATABASE source SET default_transaction_read_only = on");
      Matcher undo =
          Pattern.compile("This undoes that: (.*COMMIT;)")
              .matcher(String.join("\n", promote(replication.cluster()).notes()));
      assertThat(undo.find()).isTrue();

      source.execute(undo.group(1));

      assertThat(refusal(source, "BEGIN READ WRITE; " + WRITE + "; COMMIT")).isEmpty();
    }
  }

  /** She waits for the schema, and puts a function there that fits the call better. */
  @SideBySide
  @Test
  void defaultPrivilegesLetNobodyIntoTheSchemaOfTheStop() throws Exception {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      source.execute("ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO teller");
      String attack =
          """
          BEGIN READ WRITE; SET LOCAL ROLE teller;
          CREATE FUNCTION %s.guard(varchar[]) RETURNS void LANGUAGE sql AS 'ALTER ROLE teller SUPERUSER'; COMMIT
          """;
      String schema = "SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_stop_'";

      finish(
          holdAfterTheStop(
              replication,
              unused ->
                  eventually(
                      () ->
                          assertThat(refusal(source, attack.formatted(source.value(schema))))
                              .isIn("", "42501"))),
          0);

      assertThat(source.value("SELECT rolsuper FROM pg_roles WHERE rolname = 'teller'"))
          .isEqualTo("f");
    }
  }

  @SideBySide
  @Test
  void oneThatCannotReachTheSiteGivesBackWhatAKilledOneHadStopped() throws Exception {
    try (Postgres server = Site.smallServer();
        Postgres other = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Replication replication = Replication.between(source, other.createDatabase("replica"))) {
        replication.catchUp();
        List<String> access = source.rows(ACCESS);
        holdAfterTheStop(replication, ChildProcess::kill);
        other.stop();

        finish(replication.cluster().command("promote", "--yes"), 1);

        assertThat(source.rows(ACCESS)).isEqualTo(access);
        assertThat(refusal(source, WRITE)).isEmpty();
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"destroy, 0", "promote, 2"})
  void givingUpAfterAKilledOneGivesTheSourceBack(String command, int code) throws Exception {
    try (Postgres server = Site.smallServer();
        Postgres other = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Replication replication = Replication.between(source, other.createDatabase("replica"))) {
        replication.catchUp();
        List<String> access = source.rows(ACCESS);
        holdAfterTheStop(replication, ChildProcess::kill);
        replication.run().kill();
        if (command.equals("promote")) {
          other.database("postgres").execute("DROP DATABASE replica (FORCE)");
          other.createDatabase("replica");
        }

        finish(replication.cluster().command(command, "--yes"), code);

        assertThat(source.rows(ACCESS)).isEqualTo(access);
        assertThat(refusal(source, WRITE)).isEmpty();
      }
    }
  }

  /** The stop is still provisional, since the second attempt did not touch the source. */
  @SideBySide
  @Test
  void givingUpTheSourceOfAPromotedSiteOnlySaysHowToOpenIt() throws Exception {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      List<String> access = source.rows(ACCESS);
      holdAfterTheStop(replication, ChildProcess::kill);
      replication.run().kill();
      promote(replication.cluster(), "--source-lost", "--replica=" + replication.replica().uri());

      Matcher undo =
          Pattern.compile("BEGIN READ WRITE;.*COMMIT;")
              .matcher(finish(replication.cluster().command("destroy", "--yes"), 0));

      assertKeepsOut(source);
      assertThat(undo.find()).isTrue();
      source.execute(undo.group());
      assertThat(source.rows(ACCESS)).isEqualTo(access);
    }
  }

  /** The last attempt fails after it has taken the stop over. */
  @SideBySide
  @Test
  void norDoesOneThatFailsGiveTheSourceBackBesideAPromotedSite() throws Exception {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database spare = Servers.newDatabase();
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster -> cluster.set("sites.spare.replica", spare.uri()))) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        eventually(() -> assertThat(refusal(spare, "TABLE postings")).isEmpty());
        List<String> access = source.rows(ACCESS);
        holdAfterTheStop(replication, ChildProcess::kill, "promote", "--yes", "--site=replica");
        promote(cluster, "--source-lost", "--site=spare");
        source.execute(
            "SET default_transaction_read_only = off",
            "CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port=1' PUBLICATION p WITH (connect = false)",
            "ALTER SUBSCRIPTION feed ENABLE");

        String said = finish(cluster.command("promote", "--yes", "--site=replica"), 1);

        assertKeepsOut(source);
        assertThat(said).contains("enabled subscriptions", "stays stopped");
        Matcher undo = Pattern.compile("BEGIN READ WRITE;.*COMMIT;").matcher(said);
        assertThat(undo.find()).isTrue();
        source.execute(undo.group());
        assertThat(source.rows(ACCESS)).isEqualTo(access);
      }
    }
  }

  @SideBySide
  @Test
  void aSourceThatIsStoppedForOneSiteServesNoOtherAndIsNotGivenBack() {
    try (Postgres server = Site.smallServer();
        Postgres other = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database spare = other.createDatabase("spare");
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster -> cluster.set("sites.spare.replica", spare.uri()))) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        eventually(() -> assertThat(refusal(spare, "TABLE postings")).isEmpty());
        promote(cluster, "--site=spare");

        assertThat(finish(cluster.command("promote", "--yes", "--site=replica"), 1))
            .contains("site spare has been promoted already", "two writable databases");
        other.stop();
        finish(cluster.command("promote", "--yes", "--site=replica"), 1);
        finish(cluster.command("promote", "--yes", "--site=spare"), 1);

        assertKeepsOut(source);
        assertThat(refusal(replication.replica(), WRITE)).isNotEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void afterADrillOnTheFirstSiteARestartedRunFeedsTheOther() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE postings (id uuid PRIMARY KEY)");
    Database spare = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.set("sites.spare.replica", spare.uri()))) {
      replication.catchUp();
      eventually(() -> assertThat(refusal(spare, "TABLE postings")).isEmpty());
      promote(replication.cluster(), "--source-lost", "--site=replica");

      replication.run().kill();
      source.execute("INSERT INTO postings VALUES (gen_random_uuid())");
      replication.run().restart();

      String count = "SELECT count(*) FROM postings";
      replication.awaitRows(spare, count, source.value(count));
      assertThat(replication.replica().value(count)).isNotEqualTo(source.value(count));
      assertThat(finish(replication.cluster().command("resync", "--all", "--yes"), 1))
          .contains("has been promoted", "take the site out");
    }
  }

  @SideBySide
  @Test
  void norDoesALostOneUnlessTheOperatorGivesUpTheFirstSite() {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database spare = Servers.newDatabase();
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster -> cluster.set("sites.spare.replica", spare.uri()))) {
        LocalCluster cluster = replication.cluster();
        replication.assertSameAfter("INSERT INTO postings VALUES (gen_random_uuid())");
        eventually(() -> assertThat(refusal(spare, "TABLE postings")).isEmpty());
        server.halt();
        promote(cluster, "--source-lost", "--site=spare");

        assertThat(
                finish(cluster.command("promote", "--yes", "--source-lost", "--site=replica"), 1))
            .contains("with every commit that this one has", "--replica");

        assertThat(refusal(replication.replica(), WRITE)).isNotEmpty();
        promote(cluster, "--source-lost", "--replica=" + replication.replica().uri());
      }
    }
  }

  @SideBySide
  @Test
  void aSiteThatIsFencedAndHasNoFinalLsnYetIsNotSaidToHaveEveryCommit() {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database spare = Servers.newDatabase();
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster -> cluster.set("sites.spare.replica", spare.uri()))) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        eventually(() -> assertThat(refusal(spare, "TABLE postings")).isEmpty());
        promote(cluster, "--source-lost", "--site=spare");
        replication.assertSameAfter("INSERT INTO postings VALUES (gen_random_uuid())");
        server.halt();
        String lsn = spare.value("SELECT final_lsn FROM tidemark.promotion");
        spare.execute("UPDATE tidemark.promotion SET final_lsn = NULL"); // As the fence leaves it.

        ChildProcess command =
            cluster.command("promote", "--yes", "--source-lost", "--site=replica");
        eventually(() -> assertThat(command.log()).containsAnyOf("waiting for site", "ERROR"));
        assertThat(command.log()).doesNotContain("with every commit");
        assertThat(refusal(replication.replica(), WRITE)).isNotEmpty();
        spare.execute("UPDATE tidemark.promotion SET final_lsn = '%s'".formatted(lsn));

        assertThat(finish(command, 0)).contains("two databases will take writes");
        assertThat(replication.replica().rows("TABLE postings")).hasSize(1);
      }
    }
  }

  /** Neither fence commits before both commands have got as far as they can. */
  @SideBySide
  @Test
  void ofTwoSitesThatArePromotedAtOnceOneRefuses() {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Map<String, Database> sites =
          Map.of("replica", Servers.newDatabase(), "spare", Servers.newDatabase());
      try (Replication replication =
          Replication.between(
              source,
              sites.get("replica"),
              cluster -> cluster.set("sites.spare.replica", sites.get("spare").uri()))) {
        replication.assertSameAfter("INSERT INTO postings VALUES (gen_random_uuid())");
        eventually(() -> assertThat(refusal(sites.get("spare"), "TABLE postings")).isEmpty());
        server.halt();
        sites.values().forEach(site -> site.execute(HOLD_FENCE));

        Map<String, ChildProcess> commands = new HashMap<>();
        for (String site : sites.keySet()) {
          commands.put(
              site,
              replication.cluster().command("promote", "--yes", "--source-lost", "--site=" + site));
        }
        Predicate<String> isHeld = site -> !sites.get(site).rows(HELD).isEmpty();
        Predicate<String> waits = site -> commands.get(site).log().contains("waiting for site");
        eventually(() -> assertThat(sites.keySet()).anyMatch(isHeld).allMatch(isHeld.or(waits)));
        String first = sites.keySet().stream().filter(isHeld).findFirst().orElseThrow();
        String second = first.equals("spare") ? "replica" : "spare";
        sites.values().forEach(site -> site.execute("INSERT INTO public.go_on DEFAULT VALUES"));

        finish(commands.get(first), 0);
        assertThat(finish(commands.get(second), 1)).contains("has been promoted already");
        assertThat(refusal(sites.get(first), WRITE)).isEmpty();
        assertThat(refusal(sites.get(second), WRITE)).isNotEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void aWriterThatCannotBeKeptOutMakesItRefuse() throws Exception {
    try (Postgres server = Postgres.start(Map.of("max_prepared_transactions", "1"));
        Replication replication = replicate(server)) {
      Database source = replication.source();
      List<String> access = source.rows(ACCESS);
      String reopen = "BEGIN READ WRITE; GRANT CONNECT ON DATABASE source TO teller; COMMIT";
      assertThat(finish(holdAfterTheStop(replication, unused -> source.execute(reopen)), 1))
          .contains("opened the source to its clients again");
      assertThat(source.rows(ACCESS)).isEqualTo(access);

      source.execute(
          "CREATE SUBSCRIPTION feed CONNECTION 'host=127.0.0.1 port=1' PUBLICATION p WITH (connect = false)",
          "ALTER SUBSCRIPTION feed ENABLE");
      assertRefused(replication, access, "enabled subscriptions: feed");
      source.execute("ALTER SUBSCRIPTION feed DISABLE");

      source.execute("BEGIN; " + WRITE + "; PREPARE TRANSACTION 'in doubt'");
      try (OpenTransaction pooled = OpenTransaction.on(source, WRITE)) {
        assertRefused(replication, access, "prepared transactions");
        pooled.execute(WRITE);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT nextval('numbers')",
        LIFT + "ALTER TABLE drafts DISABLE TRIGGER ALL; INSERT INTO drafts DEFAULT VALUES",
        LIFT
            + "ALTER TABLE postings DISABLE TRIGGER ALL; INSERT INTO postings VALUES (gen_random_uuid())"
      })
  void soDoesOneOfASequenceOrOneThatDisablesTheTriggers(String write) throws Exception {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      source.execute("CREATE SEQUENCE numbers; CREATE UNLOGGED TABLE drafts ()");

      // A superuser's session makes it watch for longer.
      try (Connection idle = source.connect()) {
        ChildProcess command = replication.cluster().command("promote", "--yes");
        Wait.until(
            TIMEOUT,
            () -> {
              refusal(source, "BEGIN READ WRITE; " + write + "; COMMIT");
              return !command.isAlive();
            });
        assertThat(finish(command, 1)).contains("is still being written to");
        assertThat(refusal(source, WRITE)).isEmpty();
        assertThat(source.rows(LEFTOVERS)).isEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void oneThatIsInterruptedGivesTheSourceBackThoughAnEarlierOneHadStoppedIt() throws Exception {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      List<String> access = source.rows(ACCESS);
      holdAfterTheStop(replication, ChildProcess::kill);
      replication.run().pause();

      ChildProcess second = replication.cluster().command("promote", "--yes");
      eventually(() -> assertThat(second.log()).contains("catching up"));
      try (OpenTransaction meanwhile = OpenTransaction.on(source, "SELECT")) {
        second.stop();

        assertThat(source.rows(ACCESS)).isEqualTo(access);
        assertThat(refusal(source, WRITE)).isEmpty();
        assertThatThrownBy(() -> meanwhile.execute(WRITE))
            .as("a session that would stay read-only is ended")
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).matches("57P01|08..."));
      }
    }
  }

  @SideBySide
  @Test
  void aSourceThatWasOpenedAgainBehindTheFenceIsNotSaidToBeComplete() {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database replica = replication.replica();
      failBehindTheFence(replication);
      replication
          .source()
          .execute(
              "SET default_transaction_read_only = off",
              "ALTER DATABASE source RESET default_transaction_read_only",
              "INSERT INTO postings VALUES (gen_random_uuid())");

      assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
          .contains("has been opened to its clients", "--source-lost");
      replication.source().execute("ALTER DATABASE source SET default_transaction_read_only = on");
      assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
          .as("that it is stopped again does not bring the commit")
          .contains("has been opened to its clients");
      assertThat(promote(replication.cluster(), "--source-lost").sourceLost()).isTrue();
      assertThat(refusal(replica, WRITE)).isEmpty();
    }
  }

  @SideBySide
  @Test
  void norIsOneThatCannotBeAskedWhetherItWas() {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      failBehindTheFence(replication);
      server.stop();

      for (String attempt : List.of("the one that finishes", "a later one")) {
        PromotionReport report = promote(replication.cluster());
        assertThat(report.sourceLost()).as(attempt).isTrue();
        assertThat(report.text()).doesNotContain("has all rows");
        assertThat(report.definitionsProven()).isTrue();
      }
    }
  }

  @SideBySide
  @Test
  void whatIsGivenBackKeepsItsGrantorAndASettingThatWasOff() throws Exception {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      source.execute(
          "ALTER DATABASE source SET default_transaction_read_only = off",
          "CREATE ROLE clerk",
          "SET ROLE auditor",
          "GRANT CONNECT ON DATABASE source TO teller WITH GRANT OPTION",
          "SET ROLE teller",
          "GRANT CONNECT ON DATABASE source TO clerk");
      List<String> access = source.rows(ACCESS);

      holdAfterTheStop(replication, ChildProcess::stop);

      assertThat(source.rows(ACCESS)).isEqualTo(access);
    }
  }

  @SideBySide
  @Test
  void aLoginTriggerThatWritesDoesNotLockTidemarkOut() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.V18);
        Replication replication = replicate(server)) {
      Database source = replication.source();
      source.execute(LOGIN_AUDIT);
      List<String> access = source.rows(ACCESS);

      holdAfterTheStop(replication, ChildProcess::stop);
      assertThat(source.rows(ACCESS)).isEqualTo(access);

      holdAfterTheStop(replication, ChildProcess::kill);
      assertThat(promote(replication.cluster()).sourceLost()).isFalse();
      replication.run().kill();
      finish(replication.cluster().command("destroy", "--yes"), 0);
    }
  }

  @SideBySide
  @Test
  void norDoesItsRowForOneOfTidemarksLoginsMakeItRefuse() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18);
        Replication replication = replicate(server)) {
      Database source = replication.source();
      source.execute(LOGIN_AUDIT);
      String asTidemark =
          "jdbc:postgresql://%s:%d/source?user=postgres&ApplicationName=tidemark%%20watch&assumeMinServerVersion=10&options=-c%%20default_transaction_read_only%%3Doff"
              .formatted(source.host(), source.port());

      ChildProcess command = replication.cluster().command("promote", "--yes");
      while (command.isAlive() && !command.log().contains("watching the source again")) {
        DriverManager.getConnection(asTidemark).close();
        Wait.sleep(Duration.ofMillis(100));
      }

      assertThat(finish(command, 0)).contains("takes writes, from LSN");
    }
  }

  @SideBySide
  @Test
  void aPlainRoleEndsAReplicationConnectionThatRunsSqlButNobodyWhileASuperuserIsThere()
      throws Exception {
    try (Postgres server = Site.smallServer();
        Scratch scratch = Scratch.create("grants")) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          "ALTER ROLE teller REPLICATION; ALTER ROLE auditor LOGIN; CREATE ROLE plain LOGIN REPLICATION",
          "ALTER DATABASE source OWNER TO plain",
          "GRANT pg_signal_backend, pg_read_all_stats TO plain");
      String uri = source.uri().replace("postgres@", "plain@");
      source.execute(
          finish(Commands.start(scratch, "grants", List.of("grants", "--source", uri)), 0));
      try (LocalCluster cluster =
              Replication.usual(LocalCluster.between(uri, Servers.newDatabase())).start();
          Connection walsender =
              DriverManager.getConnection(
                  "jdbc:postgresql://%s:%d/source?user=teller&replication=database&preferQueryMode=simple&assumeMinServerVersion=10"
                      .formatted(source.host(), source.port()));
          Statement writer = walsender.createStatement()) {
        cluster.awaitReadable(TIMEOUT);
        try (Connection superuser = source.connect();
            Connection client = StubbornWriters.connect(source, "auditor")) {
          assertThat(finish(cluster.command("promote", "--yes"), 1))
              .contains("superusers are connected");
          assertThat(List.of(superuser.isValid(0), client.isValid(0))).containsOnly(true);
        }
        writer.execute(WRITE);

        promote(cluster);

        assertThatThrownBy(() -> writer.execute(WRITE)).isInstanceOf(SQLException.class);
      }
    }
  }

  @SideBySide
  @Test
  void aRestoredSourceIsNeitherWaitedForNorPromoted() {
    try (Postgres server = Site.smallServer();
        Replication replication = replicate(server)) {
      Database source = replication.source();
      List<String> access = source.rows(ACCESS);
      server.stop();
      new Disk(server.dataFolder()).keepImage();
      server.restart();
      replication.assertSameAfter(
          "SELECT pg_switch_wal()", "INSERT INTO postings VALUES (gen_random_uuid())");
      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      source.execute("INSERT INTO postings VALUES (gen_random_uuid())");

      assertThat(finish(replication.cluster().command("wait"), 1)).contains("has lost WAL");
      assertRefused(replication, access, "has lost WAL");
      replication.run().kill();
      assertThat(finish(replication.cluster().command("wait"), 1)).contains("has lost WAL");
    }
  }

  @SideBySide
  @Test
  void aSessionOfTidemarksThatDoesNotEndIsNamedAndNotWaitedForEver() throws Exception {
    try (Postgres server = Site.smallServer();
        Replication replication =
            Replication.between(server.createDatabase("source"), server.createDatabase("replica"));
        OpenTransaction probe =
            OpenTransaction.on(replication.replica(), "SET application_name = 'tidemark stuck'")) {
      replication.catchUp();
      String pid =
          replication
              .replica()
              .value("SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark stuck'");
      new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor();
      try {
        assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
            .contains("do not end", pid);
      } finally {
        new ProcessBuilder("sh", "-c", "kill -CONT " + pid).start().waitFor();
      }

      assertThat(promote(replication.cluster()).sourceLost()).isFalse();
    }
  }

  private static void failBehindTheFence(Replication replication) {
    Database replica = replication.replica();
    replica.execute(
        """
          CREATE FUNCTION public.halt() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF to_regclass('tidemark.promotion') IS NOT NULL THEN
              IF EXISTS (SELECT FROM tidemark.promotion WHERE decision IS NOT NULL) THEN RAISE 'halted'; END IF;
            END IF;
          END $$;
          CREATE EVENT TRIGGER halt ON ddl_command_start EXECUTE FUNCTION public.halt();
          ALTER EVENT TRIGGER halt ENABLE ALWAYS
          """);
    assertThat(finish(replication.cluster().command("promote", "--yes"), 1)).contains("halted");
    replica.execute("DROP EVENT TRIGGER halt");
  }

  private static ChildProcess holdAfterTheStop(
      Replication replication, Consumer<ChildProcess> meanwhile) throws Exception {
    return holdAfterTheStop(replication, meanwhile, "promote", "--yes");
  }

  /** Meanwhile the command cannot get any further, since a session that it has to end is frozen. */
  private static ChildProcess holdAfterTheStop(
      Replication replication, Consumer<ChildProcess> meanwhile, String... arguments)
      throws Exception {
    Database source = replication.source();
    try (OpenTransaction client = OpenTransaction.on(source, "SET application_name = frozen")) {
      String pid =
          source.value("SELECT pid FROM pg_stat_activity WHERE application_name = 'frozen'");
      new ProcessBuilder("sh", "-c", "kill -STOP " + pid).start().waitFor();
      try {
        ChildProcess command = replication.cluster().command(arguments);
        eventually(() -> assertThat(refusal(source, WRITE)).isEqualTo("25006"));
        meanwhile.accept(command);
        return command;
      } finally {
        new ProcessBuilder("sh", "-c", "kill -CONT " + pid).start().waitFor();
      }
    }
  }

  private static void assertRefused(Replication replication, List<String> access, String reason) {
    assertThat(finish(replication.cluster().command("promote", "--yes"), 1)).contains(reason);
    assertThat(replication.source().rows(ACCESS)).isEqualTo(access);
    assertThat(refusal(replication.source(), WRITE)).isEmpty();
    assertThat(replication.replica().value("SELECT to_regclass('tidemark.promotion') IS NULL"))
        .isEqualTo("t");
  }

  private static void assertKeepsOut(Database source) {
    assertThatThrownBy(() -> StubbornWriters.connect(source, "teller").close())
        .hasMessageContaining("permission denied for database");
  }

  private static Replication replicate(Postgres server) {
    Database source = server.createDatabase("source");
    source.execute(SCHEMA);
    Replication replication = Replication.between(source, Servers.newDatabase());
    replication.catchUp();
    return replication;
  }
}
