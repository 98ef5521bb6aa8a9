package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.command.promote.PromotionReport;

/** With default settings: which closed tables hold a site, and what a lost source then leaves. */
class MissingTableTest {
  /** No resync can read {@code archive} while this divides by zero, since the planner calls it. */
  private static final String ONE =
      "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1 / %d'";

  private static final String[] SCHEMA = {
    "CREATE TABLE archive (id int PRIMARY KEY, v int); INSERT INTO archive VALUES (1, 1)",
    ONE.formatted(1),
    "CREATE INDEX ON archive ((id + one())); CREATE TABLE ticks (id serial PRIMARY KEY)"
  };

  private static final String TICK = "INSERT INTO ticks DEFAULT VALUES";
  private static final String TICKS = "SELECT count(*) FROM ticks";
  private static final String WAITS_FOR =
      "SELECT wait_tables FROM tidemark.status WHERE wait_cause = 'closed_table'";

  private static final String FORBID_STORAGE =
      """
      CREATE FUNCTION public.forbid() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_identity ~ '^tidemark_data.versions_bad_') THEN
          RAISE 'not here';
        END IF;
      END $$;
      CREATE EVENT TRIGGER forbid ON ddl_command_end EXECUTE FUNCTION public.forbid()
      """;

  @SideBySide
  @Test
  void afterARewriteTheOperatorChoosesBetweenTheTableAndTheLaterCommits() {
    Database other = Servers.newDatabase();
    try (Postgres server = Site.smallServer();
        Replication replication =
            Replication.between(
                source(server),
                Servers.newDatabase(),
                cluster -> cluster.set("sites.other.replica", other.uri()))) {
      LocalCluster cluster = replication.cluster();
      Database replica = replication.replica();
      replication.source().execute(TICK);
      replication.awaitRows(replica, TICKS, "1");
      replication.awaitRows(other, TICKS, "1");
      replication
          .source()
          .execute("ALTER TABLE archive ALTER v TYPE int8 USING v + 1; " + ONE.formatted(0), TICK);
      assertThat(finish(cluster.command("resync", "archive"), 1)).contains("division by zero");
      assertThat(replica.value("SELECT v, (%s) FROM archive".formatted(TICKS))).isEqualTo("1|1");
      server.halt();

      assertThat(finish(cluster.command("promote", "--source-lost", "--yes", "--site=other"), 1))
          .contains("add: --at-last-whole", "add: --without-table public.archive");
      assertThat(other.value("SELECT to_regclass('tidemark.promotion') IS NULL")).isEqualTo("t");
      assertThat(other.value(TICKS)).isEqualTo("1");

      promote(cluster, "--source-lost", "--site=replica", "--at-last-whole");
      assertThat(replica.value("SELECT v, (%s) FROM archive".formatted(TICKS))).isEqualTo("1|1");

      PromotionReport report =
          promote(cluster, "--source-lost", "--site=other", "--without-table=public.archive");
      assertThat(other.value(TICKS)).isEqualTo("2");
      assertThat(refusal(other, "TABLE archive")).isEqualTo("42P01");
      assertThat(LastWholeRowsTest.exposed(report, "archive", List.of(other), Lsn.ZERO, Lsn.MAX))
          .containsExactly("1|1");
    }
  }

  @SideBySide
  @Test
  void newTablesAndARequestedResyncHoldNoSite() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = source(server);
      source.execute("CREATE TABLE first (_tm_unfit int)");
      try (Replication replication = Replication.between(source, Servers.newDatabase());
          OpenTransaction writer = OpenTransaction.on(source, "SELECT")) {
        LocalCluster cluster = replication.cluster();
        Database replica = replication.replica();
        replication.catchUp();
        replica.execute("CREATE TYPE taken AS ENUM ('by the replica')");
        source.execute(
            "CREATE TABLE later (id int); ALTER TABLE later ADD _tm_unfit int",
            "CREATE TYPE taken AS ENUM ('a'); CREATE TABLE uncreatable (t taken)");
        writer.execute("BEGIN; INSERT INTO archive VALUES (2)"); // The resync waits for it.
        finish(cluster.command("resync", "archive", "--no-wait"), 0);
        source.execute("UPDATE archive SET v = 2", TICK);
        replication.awaitRows(replica, TICKS, "1");

        assertThat(List.of("first", "later", "uncreatable", "archive"))
            .allMatch(table -> refusal(replica, "TABLE " + table).equals("40001"));
        eventually(
            () -> {
              JsonNode status = cluster.status();
              assertThat(status.path("state").asText()).isEqualTo("degraded");
              assertThat(status.at("/closed/count").asInt()).isEqualTo(4);
              assertThat(status.at("/closed/unreplicated").asInt()).isEqualTo(3);
            });
        server.halt();

        assertThat(finish(cluster.command("promote", "--source-lost", "--yes"), 1))
            .contains(
                "add: --without-table public.first --without-table public.later --without-table public.uncreatable")
            .doesNotContain("--at-last-whole", "public.archive");
        promote(
            cluster,
            "--source-lost",
            "--without-table=public.first",
            "--without-table=public.later",
            "--without-table=public.uncreatable");
        assertThat(replica.rows("TABLE archive")).containsExactly("1|2");
      }
    }
  }

  @SideBySide
  @Test
  void aDamagedTableInARequestedResyncHasToBeNamedToo() throws SQLException {
    Database replica = Servers.newDatabase();
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source(server), replica)) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      replica.execute("DELETE FROM " + Copies.currentTable(replica, "archive"));
      try (OpenTransaction unused =
          OpenTransaction.on(replication.source(), "BEGIN; INSERT INTO archive VALUES (2)")) {
        finish(cluster.command("resync", "archive", "--no-wait"), 0);
        replication.source().execute("UPDATE archive SET v = 2", TICK);
        replication.awaitRows(replica, TICKS, "1");
        server.halt();
      }

      assertThat(finish(cluster.command("promote", "--source-lost", "--yes"), 1))
          .contains("cannot be brought up to", "add: --without-table public.archive");
      promote(cluster, "--source-lost", "--without-table=public.archive");
      assertThat(replica.value(TICKS)).isEqualTo("1");
    }
  }

  @SideBySide
  @Test
  void aTableThatJoinsTheSelectionLoadsInTheBackground() {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    source.execute(ONE.formatted(0));
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), it -> it.set("exclude", "[\"*.archive\"]"))) {
      Database replica = replication.replica();
      replication.catchUp();

      replication.cluster().set("exclude", "[]");
      eventually(() -> assertThat(refusal(replica, "TABLE archive")).isEqualTo("40001"));
      source.execute(TICK);
      replication.awaitRows(replica, TICKS, "1");

      source.execute(ONE.formatted(1));
      finish(replication.cluster().command("resync", "archive"), 0);
      replication.assertSame();
    }
  }

  /**
   * The replica can compute no {@code f::text}, and creates no table that is named {@code bad_}.
   */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void anUncreatablePartitionHoldsASiteOnlyIfItClosesRowsThatWereWhole(Pairing pairing) {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = source(server);
      source.execute(
          "CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day)",
          "CREATE TABLE first PARTITION OF days FOR VALUES IN (1); INSERT INTO days VALUES (1)");
      try (Pairing.Running running = pairing.start(source)) {
        Replication replication = running.replication();
        Database replica = replication.replica();
        replication.catchUp();
        running.copies().forEach(copy -> copy.execute(FORBID_STORAGE));
        source.execute(
            "CREATE TABLE rates (f float8, t text GENERATED ALWAYS AS (f::text) STORED) PARTITION BY LIST (f)",
            "CREATE TABLE one PARTITION OF rates FOR VALUES IN (1)",
            "CREATE TABLE two PARTITION OF rates FOR VALUES IN (2)",
            "CREATE TABLE bad_copy AS TABLE archive",
            TICK);
        replication.awaitRows(replica, TICKS, "1");
        assertThat(List.of("rates", "bad_copy"))
            .allMatch(table -> refusal(replica, "TABLE " + table).equals("40001"));
        source.execute("DROP TABLE rates, bad_copy");

        source.execute(
            "CREATE TABLE bad_second (LIKE days); ALTER TABLE days ATTACH PARTITION bad_second FOR VALUES IN (2)",
            "INSERT INTO days VALUES (2); " + TICK);
        replication.awaitRows(replica, WAITS_FOR, "{public.bad_second}");
        assertThat(replica.value(TICKS)).isEqualTo("1");
        running.copies().forEach(copy -> copy.execute("ALTER EVENT TRIGGER forbid DISABLE"));
        replication.awaitRows(replica, "SELECT count(*), (%s) FROM days".formatted(TICKS), "2|2");

        running.copies().forEach(copy -> copy.execute("ALTER EVENT TRIGGER forbid ENABLE"));
        source.execute(
            "CREATE TABLE bad_third PARTITION OF days FOR VALUES IN (3)",
            "INSERT INTO days VALUES (3); " + TICK);
        replication.awaitRows(replica, WAITS_FOR, "{public.bad_third}");
        server.halt();
        assertThat(finish(replication.cluster().command("promote", "--source-lost", "--yes"), 1))
            .contains("add: --at-last-whole", "public.days would be left out with it");
        promote(replication.cluster(), "--source-lost", "--at-last-whole");
        assertThat(running.promoted().value("SELECT count(*), (%s) FROM days".formatted(TICKS)))
            .isEqualTo("2|2");
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "OLD_TO_NEW_SHARDS"})
  void aRequestedResyncThatAResyncOfAllCutsShortLosesNoChange(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = source(server);
      source.execute("INSERT INTO archive SELECT generate_series(2, 50), 1");
      try (Pairing.Running running =
          pairing.start(source, it -> it.plan(Map.of("public.archive", "0-7")))) {
        Replication replication = running.replication();
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        running.copies().forEach(copy -> copy.execute(FormerStateTest.HOLD_UP_SYNC));
        try (OpenTransaction unused =
            OpenTransaction.on(source, "BEGIN; INSERT INTO archive VALUES (0)")) {
          finish(cluster.command("resync", "archive", "--no-wait"), 0);
          source.execute(
              "UPDATE archive SET id = -id WHERE id < 20; DELETE FROM archive WHERE id = 30", TICK);
          replication.awaitRows(replication.replica(), TICKS, "1");
          replication.run().kill();
        }
        running.promoted().execute("UPDATE tidemark_data.full_resync SET requested = true");
        replication.run().restart();
        eventually(() -> assertThat(running.promoted().rows(FormerStateTest.HELD_UP)).isNotEmpty());
        List<String> rows = source.rows("TABLE archive");
        server.halt();

        promote(cluster, "--source-lost", "--replica=" + replication.replica().uri());
        assertThat(running.promoted().rows("TABLE archive"))
            .containsExactlyInAnyOrderElementsOf(rows);
      }
    }
  }

  private static Database source(Postgres server) {
    Database source = server.createDatabase("source");
    source.execute(SCHEMA);
    return source;
  }
}
