package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.promotion.Drill.answer;
import static tidemark.it.promotion.Promotions.promote;
import static tidemark.node.base.config.Layout.TABLES;
import static tidemark.node.base.config.Layout.VERSIONS;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.InjectionPoint;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.SiteLayouts;
import tidemark.node.command.promote.PromotionReport;

/** Promotions and switchovers of real tables. {@link RandomSwitchoverTest} has random schemas. */
@StartsEarly
class RealTablesFailoverTest {
  private static final Postgres.Version VERSION = Postgres.Version.V18;

  /** No resync can read {@code archive} while this divides by zero, since the planner calls it. */
  private static final String ONE =
      "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1 / %d'";

  private static final String FILES =
      "SELECT oid::regclass, relfilenode FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace";

  private static final String RESCUED =
      "SELECT relnamespace::regnamespace || '.' || relname FROM pg_class WHERE relname ^@ 'whole_'";

  @SideBySide
  @Test
  void aPromotionThatIsKilledOftenKeepsTheFilesAndNeedsNoLibrary() throws Exception {
    Database source = ShopWorkload.shop(Servers.newDatabase(VERSION));
    try (RealTables site = RealTables.of(source)) {
      Replication replication = site.replication();
      Database replica = replication.replica();
      try (ShopWorkload trading = Promotions.trade(replication)) {
        trading.awaitCommitted(20);
      }
      replication.catchUp();
      Promotions.awaitDefinitions(replication, replica);
      replication.run().kill();
      List<String> files = replica.rows(FILES);

      Set<String> reached = ConcurrentHashMap.newKeySet();
      Optional<PromotionReport> report = Optional.empty();
      while (report.isEmpty()) {
        report = PromotionTest.promoteUntilANewStep(replica, reached);
        if (reached.stream().noneMatch(step -> step.startsWith("opening "))) {
          assertThat(
                  Replication.refusal(
                      replica, "BEGIN READ WRITE; UPDATE customers SET email = email"))
              .isIn("40001", "42501");
        }
      }

      assertThat(report.get().leftOut()).isEmpty();
      assertThat(replica.rows(FILES)).containsAll(files);
      site.server().stop();
      site.server()
          .configure(Map.of("shared_preload_libraries", "", "dynamic_library_path", "$libdir"));
      site.server().restart();
      assertThat(replica.rows("SELECT proname FROM pg_proc WHERE probin = 'tidemark'")).isEmpty();
      Promotions.assertSameSchema(replica, source);
      Promotions.assertWritable(replica);
    }
  }

  @SideBySide
  @Test
  void aPromotionCompletesTheIndexesThatTheReplicaHadOnlyInPart() {
    Database source = Servers.newDatabase(VERSION);
    source.execute(
        """
        CREATE TYPE kind AS ENUM ('in', 'out');
        CREATE TABLE moves (id int, kind kind, slip int, PRIMARY KEY (id, kind), UNIQUE (slip, kind)) PARTITION BY LIST (kind);
        CREATE INDEX ON moves (slip);
        CREATE TABLE moves_in PARTITION OF moves FOR VALUES IN ('in');
        INSERT INTO moves VALUES (1, 'in', 1);
        CREATE TABLE rooms (during int4range, note text, EXCLUDE USING gist (during WITH &&));
        ALTER TABLE rooms REPLICA IDENTITY FULL;
        CREATE INDEX ON rooms (note) WITH (fillfactor = 70);
        CREATE INDEX ON rooms (note);
        INSERT INTO rooms SELECT int4range(n, n + 1), repeat('x', 200) FROM generate_series(1, 3000) n
        """);
    try (RealTables site = RealTables.of(source)) {
      Database replica = site.replication().replica();
      site.replication()
          .awaitRows(replica, "SELECT count(*) FROM pg_indexes WHERE indexname ^@ 'rooms_'", "3");

      assertThat(promote(site.replication().cluster()).leftOut()).isEmpty();

      Promotions.assertSameSchema(replica, source);
      assertThat(replica.value("SELECT relreplident FROM pg_class WHERE relname = 'rooms'"))
          .isEqualTo("f");
      assertThat(Replication.refusal(replica, "INSERT INTO rooms VALUES ('[1,2)')"))
          .isEqualTo("23P01");
      assertThat(Replication.refusal(replica, "INSERT INTO moves VALUES (2, 'in', 1)"))
          .isEqualTo("23505");
    }
  }

  @SideBySide
  @Test
  void withDefinitionsThatLackSomeDdlAPromotionBuildsTheUniqueIndexes() throws SQLException {
    Database source = Servers.newDatabase(VERSION);
    source.execute(
        """
        CREATE TABLE cards (id int PRIMARY KEY, pan int, token int UNIQUE); CREATE UNIQUE INDEX by_pan ON cards (pan);
        INSERT INTO cards VALUES (1, 1, 1); CREATE VIEW shown AS TABLE cards
        """);
    try (RealTables site = RealTables.of(source)) {
      Replication replication = site.replication();
      Database replica = replication.replica();
      Promotions.awaitDefinitions(replication, replica);
      try (OpenTransaction unread =
          OpenTransaction.on(replica, "BEGIN; LOCK tidemark.definitions IN SHARE MODE")) {
        source.execute(
            "ALTER EXTENSION plpgsql ADD VIEW shown; ALTER EXTENSION plpgsql DROP VIEW shown",
            "UPDATE pg_index SET indisunique = false WHERE indexrelid = 'by_pan'::regclass");
        source.execute("INSERT INTO cards VALUES (2, 1, 2)");
        replication.catchUp();
        replication.run().kill();
        replica.execute(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ^@ 'tidemark '");
        unread.execute("COMMIT");
      }

      PromotionReport report =
          promote(replication.cluster(), "--source-lost", "--replica=" + replica.uri());

      assertThat(Promotions.whatIsLeftOut(report)).contains("index public.by_pan");
      assertThat(replica.value("SELECT count(*) FROM cards a LEFT JOIN cards b USING (pan)"))
          .isEqualTo("4");
      assertThat(Replication.refusal(replica, "INSERT INTO cards VALUES (3, 3, 1)"))
          .isEqualTo("23505");
    }
  }

  @SideBySide
  @Test
  void aSitePassesAClosedTableOnlyOnceTheOperatorHasGivenThatUp() {
    try (Drill drill = new Drill(List.of(VERSIONS, TABLES, TABLES), VERSION, VERSION, VERSION)) {
      drill.follow(
          ONE.formatted(1)
              + """
              ; CREATE TYPE shelf AS ENUM ('top');
              CREATE TABLE archive (id int PRIMARY KEY, v int, shelf shelf); INSERT INTO archive VALUES (1, 1, 'top');
              ALTER TABLE archive ENABLE ROW LEVEL SECURITY;
              CREATE INDEX ON archive ((id + one()));
              CREATE TABLE ticks (id serial PRIMARY KEY, archived int REFERENCES archive);
              CREATE VIEW archived AS SELECT id FROM archive
              """);
      LocalCluster cluster = drill.cluster();
      drill
          .first()
          .execute(
              "ALTER TABLE archive ALTER v TYPE int8 USING v + 1; " + ONE.formatted(0),
              "INSERT INTO ticks DEFAULT VALUES",
              "ALTER TABLE archive DROP shelf; DROP TYPE shelf; ALTER TABLE archive RENAME TO annals");
      assertThat(finish(cluster.command("resync", "annals"), 1)).contains("division by zero");
      drill.serverOf(drill.first()).halt();

      assertThat(finish(cluster.command("promote", "--source-lost", "--yes", "--site=risk"), 1))
          .contains("add: --at-last-whole", "add: --without-table public.annals");

      String[] without = {
        "promote", "--source-lost", "--yes", "--site=risk", "--without-table=public.annals"
      };
      for (String place : List.of("rows-rescued", "drained-to-the-gate")) {
        try (InjectionPoint point = cluster.attach(place)) {
          ChildProcess killed = cluster.command(without);
          point.awaitReached(Replication.TIMEOUT);
          killed.kill();
        }
      }
      PromotionReport report =
          promote(cluster, "--source-lost", "--site=risk", "--without-table=public.annals");
      assertThat(Promotions.whatIsLeftOut(report))
          .contains("table public.annals", "view public.archived");
      String kept = drill.third().value(RESCUED);
      assertThat(report.notes())
          .anyMatch(
              it -> it.startsWith("The last whole rows of public.annals") && it.contains(kept));
      assertThat(drill.third().rows("SELECT t::text FROM " + kept + " t"))
          .containsExactly("(1,1,top)");
      assertThat(answer(drill.third(), "keeper", "TABLE " + kept)).isEqualTo("42501");
      assertThat(
              answer(
                  drill.third(),
                  "postgres",
                  "SET ROLE pg_read_all_data; SELECT count(*) FROM " + kept))
          .isEqualTo("0");
      assertThat(
              answer(
                  drill.third(),
                  "keeper",
                  "INSERT INTO ticks DEFAULT VALUES; SELECT count(*) FROM ticks"))
          .isEqualTo("2");
      assertThat(answer(drill.third(), "keeper", "TABLE annals")).isEqualTo("42P01");

      drill.serverOf(drill.third()).stop();
      promote(cluster, "--source-lost", "--site=replica", "--at-last-whole");
      assertThat(
              answer(
                  drill.second(),
                  "keeper",
                  "UPDATE archive SET id = id RETURNING v || ' ' || (SELECT count(*) FROM ticks)"))
          .isEqualTo("1 0");
    }
  }

  /** An older snapshot keeps a guard in the text of what has been replaced. */
  @SideBySide
  @Test
  void aSwitchoverTakesTheGuardsOutOfViewsAndRoutines() throws SQLException {
    String objects =
        """
        CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql STABLE AS 'SELECT %1$d';
        CREATE OR REPLACE VIEW large AS SELECT id FROM payments WHERE id > %1$d""";
    String texts =
        "SELECT pg_get_functiondef('fee'::regproc) || pg_get_viewdef('large') || pg_get_viewdef('rates')";
    try (Drill drill = new Drill(List.of(TABLES, TABLES), VERSION, VERSION)) {
      drill.follow(
          "CREATE TABLE payments (id int PRIMARY KEY); CREATE VIEW rates AS SELECT 1 AS rate; "
              + objects.formatted(1));
      OpenTransaction report =
          OpenTransaction.on(drill.second(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      try (report) {
        drill.first().execute("SET ROLE keeper", objects.formatted(2));
        Drill.awaitFollowing(drill.second(), drill.first());
        String wanted = drill.first().value(texts);
        assertThat(drill.second().value(texts)).contains("tidemark.require_definition");

        drill.switchOver();

        assertThat(drill.second().value(texts)).isEqualTo(wanted);
      }
      Drill.awaitFollowing(drill.first(), drill.second());
    }
  }

  @SideBySide
  @Test
  void aSourceWithoutTheLibraryGetsTheOtherLayoutAndOneWithItCopiesNoStaleRow(@TempDir Path folder)
      throws IOException {
    try (Drill drill = new Drill(List.of(VERSIONS, TABLES), VERSION, VERSION)) {
      drill.follow(
          """
          CREATE TABLE payments (id serial PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) VIRTUAL, teller name, UNIQUE (teller, id));
          ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
          CREATE POLICY own ON payments USING (teller = current_user);
          GRANT SELECT ON payments TO teller;
          INSERT INTO payments (teller) VALUES ('teller'), ('other')
          """);
      assertThat(drill.switchOver()).contains("will have the layout \"versions\"");
      Drill.awaitFollowing(drill.first(), drill.second());
      assertThat(SiteLayouts.of(drill.first())).isEqualTo(VERSIONS);
      assertThat(answer(drill.second(), "teller", "SELECT count(*) FROM payments")).isEqualTo("1");
      drill.cluster().node("run").restart();
      Drill.awaitFollowing(drill.first(), drill.second());

      String file = "SELECT pg_relation_filenode('payments')";
      String before = drill.second().value(file);
      InterruptedSwitchoverTest.Held held =
          InterruptedSwitchoverTest.Held.atOpen(drill, folder, "--json");
      assertThat(answer(drill.second(), "keeper", "COPY payments TO STDOUT")).isEqualTo("40001");
      held.release(0);

      Drill.awaitFollowing(drill.second(), drill.first());
      assertThat(SiteLayouts.of(drill.second())).isEqualTo(TABLES);
      assertThat(drill.second().value(file)).isEqualTo(before);
      assertThat(answer(drill.second(), "keeper", "SELECT p::text FROM payments p WHERE id = 1"))
          .isEqualTo("(1,2,teller)");
    }
  }
}
