package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.refusal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.OldSources;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.PlannedPromotions;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;

/** A planned promotion ends with 0 only if its result is the source, but for what was accepted. */
class ContentsTest {
  private static final String LARGE_OBJECTS =
      """
      SELECT oid, lomowner::regrole, lomacl, obj_description(oid, 'pg_largeobject'), md5(lo_get(oid))
      FROM pg_largeobject_metadata ORDER BY 1
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void unloggedRowsAndLargeObjectsAreCopied(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        """
        CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE TABLE contracts (id int PRIMARY KEY, scan oid);
        CREATE UNLOGGED TABLE "Sessions" (
          id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, gone int, "who?" char(5) UNIQUE, moods mood[], at timestamptz,
          share float8, raw bytea, note text COLLATE "C" CHECK (note <> ''), state jsonb);
        ALTER TABLE "Sessions" DROP gone; CREATE UNLOGGED TABLE theirs (n numeric(9, 2)); ALTER TABLE theirs OWNER TO pg_monitor;
        INSERT INTO "Sessions" ("who?", moods, at, share, raw, note, state)
        VALUES ('a', '{calm,NULL}', now(), 1.0 / 3, '\\x00ff', E'two\\nlines\\t\\\\N', '{"a": [1]}'), (NULL, NULL, NULL, NULL, NULL, NULL, NULL);
        INSERT INTO theirs SELECT n / 7.0 FROM generate_series(1, 5000) n;
        INSERT INTO contracts SELECT n, lo_from_bytea(0, convert_to(repeat(n::text, n * 3), 'UTF8')) FROM generate_series(1, 600) n;
        SELECT lo_create(4000000000), lo_put(lo_create(77), 1000000, 'beyond a hole');
        ALTER LARGE OBJECT 77 OWNER TO pg_monitor; COMMENT ON LARGE OBJECT 77 IS 'it''s sparse';
        GRANT SELECT ON LARGE OBJECT 77 TO pg_checkpoint WITH GRANT OPTION;
        SET ROLE pg_checkpoint; GRANT SELECT ON LARGE OBJECT 77 TO PUBLIC
        """);
    try (Pairing.Running running = pairing.start(source, UnaryOperator.identity())) {
      Database replica = running.replication().replica();
      running.replication().catchUp();

      String said = finish(running.replication().cluster().command("promote", "--yes"), 0);

      OldSources.reopen(source);
      assertThat(contents(replica, source)).isEqualTo(contents(source, source));
      assertThat(replica.rows(LARGE_OBJECTS)).hasSize(602).isEqualTo(source.rows(LARGE_OBJECTS));
      assertThat(said).doesNotContain("eft out", "without their rows");
      assertThat(replica.value("INSERT INTO \"Sessions\" DEFAULT VALUES RETURNING id"))
          .isEqualTo("3");
      assertThat(replica.rows("SELECT relname FROM pg_class WHERE relname ^@ 'staged_'")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void theSourceIsGivenBackIfTheSiteFreezesWhileTheyAreCopied() {
    try (Drill drill = new Drill(Postgres.Version.DEFAULT, Postgres.Version.DEFAULT)) {
      drill.follow("CREATE UNLOGGED TABLE drafts AS SELECT 1 AS id");
      Database site = drill.second();
      site.execute(
          """
          CREATE FUNCTION public.hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(3600) WHERE current_query() ~ 'staged_';
          END $$;
          CREATE EVENT TRIGGER hold ON ddl_command_start EXECUTE FUNCTION public.hold(); ALTER EVENT TRIGGER hold ENABLE ALWAYS
          """);
      ChildProcess command = drill.cluster().command("promote", "--yes");
      String held =
          "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query ~ 'staged_'";
      Replication.eventually(() -> assertThat(site.rows(held)).as(command::log).isNotEmpty());

      drill.serverOf(site).pause();
      try {
        assertThat(finish(command, 1)).contains("the source takes writes as it did before");
      } finally {
        drill.serverOf(site).resume();
      }

      assertThat(Drill.answer(drill.first(), "keeper", "INSERT INTO drafts VALUES (2)")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void theDatabasesSettingsAreCarriedAndItsOwnerIsAskedFor() {
    String schema =
        """
        CREATE ROLE app; ALTER DATABASE source OWNER TO app; ALTER DATABASE source SET timezone = 'America/New_York';
        SET ROLE app; CREATE TABLE t (id serial PRIMARY KEY)
        """;
    Promotions.onOneServer(
        schema,
        replication -> {
          LocalCluster cluster = replication.cluster();
          Database replica = replication.replica();
          String refused = finish(cluster.command("promote", "--yes"), 1);
          assertThat(PlannedPromotions.acceptance(refused)).hasSize(1);
          assertThat(refused).contains("ALTER DATABASE replica OWNER TO app");
          replica.execute("ALTER DATABASE replica OWNER TO app");
          // Only the promotion can mend this, as if the gate had not seen a change yet.
          replica.execute(
              """
              CREATE FUNCTION undo() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
                IF current_query() ~ 'CREATE TABLE tidemark.promotion ' THEN ALTER DATABASE replica RESET ALL; END IF;
              END $$;
              CREATE EVENT TRIGGER undo ON ddl_command_end EXECUTE FUNCTION undo(); ALTER EVENT TRIGGER undo ENABLE ALWAYS
              """);
          replication.source().execute("ALTER DATABASE source SET search_path = books, public");

          assertThat(finish(cluster.command("promote", "--yes"), 0)).doesNotContain("eft out");

          assertThat(
                  replica.rows(
                      "SELECT unnest(setconfig) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase WHERE datname = 'replica'"))
              .contains("TimeZone=America/New_York", "search_path=books, public");
          replica.execute("SET ROLE app; CREATE TABLE next_release ()");
        });
  }

  @SideBySide
  @Test
  void ddlThatHasYetToArriveIsNoDifference() {
    Promotions.onOneServer(
        "CREATE TABLE t (id int PRIMARY KEY, c0 int); CREATE TABLE new0 (id int PRIMARY KEY)",
        replication -> {
          AtomicBoolean promoted = new AtomicBoolean();
          Runnable migrations =
              () -> {
                for (int n = 1; !promoted.get(); n++) {
                  String sql =
                      "ALTER TABLE t RENAME c%1$d TO c%2$d; DROP TABLE new%1$d; CREATE TABLE new%2$d (id int PRIMARY KEY); SELECT pg_sleep(0.02)";
                  if (!refusal(replication.source(), sql.formatted(n - 1, n)).isEmpty()) {
                    return; // The source has been closed.
                  }
                }
              };
          CompletableFuture<Void> running =
              CompletableFuture.runAsync(migrations, task -> new Thread(task).start());
          try {
            assertThat(finish(replication.cluster().command("promote", "--yes"), 0))
                .doesNotContain("Missing");
          } finally {
            promoted.set(true);
            running.join();
          }
          OldSources.reopen(replication.source());
          assertThat(contents(replication.replica(), replication.source()))
              .isEqualTo(contents(replication.source(), replication.source()));
        });
  }

  @SideBySide
  @Test
  void whatCannotBeCopiedIsRefusedBeforeTheSourceStopsUntilItIsAccepted() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      source.execute(
          """
          CREATE ROLE clerk_of_contents; CREATE TABLE t (id int PRIMARY KEY); GRANT SELECT ON t TO clerk_of_contents; CREATE TABLE secret (id int);
          CREATE MATERIALIZED VIEW month_end AS TABLE t; INSERT INTO t VALUES (1);
          CREATE UNLOGGED TABLE copied AS SELECT 1; CREATE UNLOGGED TABLE secret_drafts AS SELECT 1;
          CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE UNLOGGED TABLE checked AS SELECT 1::positive;
          CREATE UNLOGGED TABLE unused (n positive);
          CREATE EXTENSION tcn; CREATE TABLE part_config AS SELECT 1 AS id; ALTER EXTENSION tcn ADD TABLE part_config;
          SELECT lo_create(77); GRANT SELECT ON LARGE OBJECT 77 TO clerk_of_contents;
          CREATE STATISTICS doubled ON (id * 2) FROM t
          """);
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(
              source, replica, cluster -> cluster.set("exclude", "[\"public.secret*\"]"))) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        List<String> arguments = new ArrayList<>(List.of("promote", "--yes"));

        try (OpenTransaction client = OpenTransaction.on(source, "SELECT")) {
          List<String> accepted =
              PlannedPromotions.acceptance(finish(cluster.command("promote", "--yes"), 1));
          client.execute("INSERT INTO t VALUES (2)");
          assertThat(accepted)
              .map(option -> option.replace("--accept=without:", ""))
              .containsExactlyInAnyOrder(
                  "table public.secret",
                  "the stored rows of materialized view public.month_end",
                  "the rows of unlogged table public.secret_drafts",
                  "the rows of unlogged table public.checked",
                  "the rows of public.part_config, a table of an extension",
                  "the large objects",
                  "a grant on public.t");
          arguments.addAll(accepted);
        }
        assertThat(refusal(replica, "DELETE FROM t")).isNotEmpty();

        // This shows only when the definition is made.
        replica.execute(
            """
            CREATE FUNCTION forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'not here'; END $$;
            CREATE EVENT TRIGGER forbid ON ddl_command_start WHEN TAG IN ('CREATE STATISTICS') EXECUTE FUNCTION forbid();
            ALTER EVENT TRIGGER forbid ENABLE ALWAYS
            """);
        String said = finish(cluster.command(arguments.toArray(String[]::new)), 1);
        assertThat(said)
            .contains(
                "has been promoted, but does not equal the source",
                "not here",
                "clerk_of_contents");
        assertThat(replica.rows("TABLE t UNION ALL TABLE copied UNION ALL TABLE secret_drafts"))
            .containsExactly("1", "2", "1");
        arguments.addAll(PlannedPromotions.acceptance(said));
        finish(cluster.command(arguments.toArray(String[]::new)), 0);
      }
    }
  }
}
