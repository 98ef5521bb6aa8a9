package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.ddl.SchemaChanges.SCHEMA;
import static tidemark.it.ddl.SchemaChanges.assertAlike;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** Schema changes take effect at their own LSN. */
@StartsEarly
class SchemaChangeTest {

  private static final List<String> INTERFERENCE =
      List.of(
          "ALTER TABLE t%d ADD IF NOT EXISTS c%d int DEFAULT %d",
          "ALTER TABLE t%d DROP IF EXISTS c%d",
          "ALTER TABLE t%d RENAME c%d TO r%d",
          "ALTER TABLE t%d ALTER v TYPE int8",
          "ALTER TABLE t%1$d ALTER v TYPE int USING %3$d",
          "UPDATE t%1$d SET v = %3$d",
          "TRUNCATE t%d",
          "CREATE INDEX ON t%d (v)",
          "ALTER TABLE whole ATTACH PARTITION p%1$d FOR VALUES IN (%1$d)",
          "ALTER TABLE whole DETACH PARTITION p%d",
          "ALTER TYPE mood ADD VALUE 'm%3$d'",
          "UPDATE p%d SET m = enum_last(m)",
          "CREATE TABLE n%3$d AS SELECT 1 AS k");

  private static final String RETIRED =
      """
      SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_retired_[0-9]'
      UNION ALL SELECT relname FROM pg_class WHERE relnamespace = 'tidemark_retired_views'::regnamespace
      UNION ALL SELECT attname FROM pg_attribute WHERE attname ~ '^_tm_dropped'
      UNION ALL SELECT description FROM pg_description WHERE description ~ '^retired at'
      UNION ALL SELECT versions::text FROM tidemark_data.retiring
      UNION ALL SELECT 'a staged chunk' FROM tidemark_data.stage
      UNION ALL SELECT 'a fragment' FROM tidemark_data.fragment
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void everyKindOfChangeIsFollowed(Pairing pairing) {
    List<String> script = script("schema-changes.sql");
    Map<String, String> settings = new HashMap<>(Map.of("shared_buffers", "32MB"));
    if (pairing == Pairing.NEW_TO_OLD_SHARDS) {
      settings.putAll(Servers.earlyStreaming(pairing.from));
    }
    try (Postgres server = Postgres.start(pairing.from, settings)) {
      Database source = server.createDatabase("source");
      source.execute(script.get(0));
      try (Pairing.Running running = pairing.start(source, pairing::withItsDecoder)) {
        Replication replication = running.replication();
        replication.assertSame();
        play(script, running);
        replication.assertSameAfter("DELETE FROM t WHERE id % 2 = 0", "UPDATE slack SET a = 1");
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void soAreThoseOfTheRarerTablesAndTypes(Pairing pairing) {
    List<String> script = script("rare-schema-changes.sql");
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(script.get(0));
      try (Pairing.Running running =
          pairing.start(source, cluster -> cluster.accept("type:public.seg", "type:other.seg"))) {
        running.replication().assertSame();
        play(script, running);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"schema-changes.sql, V15, V15", "rare-schema-changes.sql, V18, V18"})
  void soAreAllOnRealTables(String resource, Postgres.Version from, Postgres.Version to) {
    List<String> script = script(resource);
    try (Postgres server = Servers.small(from)) {
      Database source = server.createDatabase("source");
      source.execute(script.get(0));
      try (RealTables site =
          RealTables.of(
              source, to, cluster -> cluster.accept("type:public.seg", "type:other.seg"))) {
        site.replication().assertSame();
        play(script, site.running());
      }
    }
  }

  private static void play(List<String> script, Pairing.Running running) {
    Replication replication = running.replication();
    for (String step : script.subList(1, script.size())) {
      long resynced = resyncs(replication);
      replication
          .source()
          .execute(step.startsWith("-- follow alone") ? step : "BEGIN; " + step + "; COMMIT");
      replication.catchUp();
      if (step.contains("CONCURRENTLY")) {
        eventually(() -> assertThat(refusal(replication.replica(), "TABLE weeks")).isEmpty());
      }
      if (step.startsWith("-- follow")) {
        assertAlike(replication, step);
        assertThat(resyncs(replication)).as(step).isEqualTo(resynced);
      } else {
        replication.awaitOpen();
        assertAlike(replication, step);
        assertThat(resyncs(replication) > resynced || step.startsWith("-- either"))
            .as(step)
            .isTrue();
      }
    }
    eventually(
        () ->
            assertThat(running.copies().stream().flatMap(copy -> copy.rows(RETIRED).stream()))
                .isEmpty());
  }

  /**
   * The queues are lost too, so capture has to find the catalog for its start LSN in the replica.
   */
  @SideBySide
  @Test
  void changesMadeWhileTidemarkIsDownAreFollowed() throws IOException {
    List<String> script = script("schema-changes.sql");
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(script.get(0));
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        for (int step = 1; step < script.size(); step++) {
          source.execute(
              "BEGIN; SET LOCAL session_replication_role = replica; "
                  + script.get(step)
                  + "; COMMIT");
          if (step % 12 == 0) {
            replication.run().kill();
          } else if (step == 18) {
            PathUtils.delete(replication.cluster().dataFolder("run"));
            replication.run().restart();
            replication.catchUp();
          } else if (step == 30) {
            replication.run().restart();
            replication.catchUp();
          }
        }
        replication.run().restart();
        replication.awaitOpen();
        assertAlike(replication, "in the end");
      }
    }
  }

  /** Commands overlap, also from snapshots that are too old to show what the others did. */
  @SideBySide
  @Test
  void commandsFromSeveralSessionsAtOnceAreFollowed() {
    try (Postgres server =
        Postgres.start(
            Postgres.Version.OLDEST,
            Map.of("shared_buffers", "32MB", "deadlock_timeout", "50ms"))) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TYPE mood AS ENUM ('good'); CREATE TABLE whole (k int PRIMARY KEY, m mood) PARTITION BY LIST (k)");
      for (int table = 0; table < 3; table++) {
        source.execute(
            "CREATE TABLE t%1$d (k serial PRIMARY KEY, v int); CREATE TABLE p%1$d (k int PRIMARY KEY, m mood); INSERT INTO p%1$d VALUES (%1$d)"
                .formatted(table));
      }
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        ExecutorService sessions = Executors.newFixedThreadPool(4);
        List<CompletableFuture<Integer>> committed =
            IntStream.range(0, 4)
                .mapToObj(
                    session ->
                        CompletableFuture.supplyAsync(() -> interfere(source, session), sessions))
                .toList();
        sessions.shutdown();
        assertThat(committed.stream().mapToInt(CompletableFuture::join).sum()).isGreaterThan(10);
        replication.awaitOpen();
        assertAlike(replication, "in the end");
      }
    }
  }

  /** Returns how many of its transactions committed. The others ran into another session's. */
  private static int interfere(Database source, int session) {
    Random random = new Random(Long.getLong("ddl.seed", 1) * 10 + session);
    int committed = 0;
    for (int round = 0; round < Integer.getInteger("ddl.commands", 20); round++) {
      StringBuilder script =
          new StringBuilder(
              random.nextInt(3) == 0
                  ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.1);"
                  : "BEGIN;");
      for (int i = 0; i < 2; i++) {
        script
            .append(
                INTERFERENCE
                    .get(random.nextInt(INTERFERENCE.size()))
                    .formatted(random.nextInt(3), random.nextInt(3), random.nextInt(1000)))
            .append("; INSERT INTO t%d DEFAULT VALUES;".formatted(random.nextInt(3)));
      }
      committed += refusal(source, script + "COMMIT").isEmpty() ? 1 : 0;
    }
    return committed;
  }

  @SideBySide
  @Test
  void indexesComeAndGo() {
    String indexes =
        "SELECT substring(indexdef FROM 'USING (.*)') FROM pg_indexes WHERE tablename ~ '^current_' AND indexname ~ '^index_' ORDER BY 1";
    try (Replication replication =
        Replication.of(
            SCHEMA,
            "CREATE TABLE large AS SELECT k, repeat('x', 500) AS v FROM generate_series(1, 30000) k")) {
      replication.assertSameAfter(
          "CREATE INDEX by_v ON t (v)",
          "CREATE UNIQUE INDEX CONCURRENTLY ON t (v, k)",
          "ALTER TABLE t RENAME v TO w");
      assertThat(replication.replica().rows(indexes))
          .containsExactlyInAnyOrder("btree (w)", "btree (w, k)");

      // The old version does not fit the index, and is kept at least until this is published.
      replication.assertSameAfter(
          "ALTER TABLE t ADD d int DEFAULT 0", "UPDATE t SET d = 1; CREATE INDEX ON t ((1 / d))");
      String dividing =
          "SELECT FROM pg_index WHERE indisvalid AND pg_get_indexdef(indexrelid) ~ '1 / d'";
      eventually(() -> assertThat(replication.replica().rows(dividing)).hasSize(2));

      replication.assertSameAfter(
          "DROP INDEX CONCURRENTLY by_v",
          "CREATE INDEX ON large (k) WHERE k > 5",
          "REINDEX TABLE CONCURRENTLY t",
          "VACUUM FULL t");
      eventually(
          () ->
              assertThat(replication.replica().rows(indexes))
                  .containsExactlyInAnyOrder(
                      "btree (k) WHERE (k > 5)", "btree (w, k)", "btree (((1 / d)))"));

      // A table that is altered just after its VACUUM FULL may be resynced, but is never wrong.
      replication
          .source()
          .execute(
              "VACUUM FULL t",
              "ALTER TABLE t ADD e int DEFAULT 0",
              "UPDATE t SET e = 1; CREATE INDEX ON t ((1 / e))");
      replication.catchUp();
      assertThat(
              refusal(
                  replication.replica(),
                  "SELECT 1 / (count(*) > 0 AND every(e IS NOT DISTINCT FROM 1))::int FROM t"))
          .isIn("", "40001");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  private static List<String> script(String resource) {
    String[] steps =
        Schemas.script(resource).split("(?m)^(?=-- (follow|follow alone|resync|either): )");
    assertThat(steps).hasSizeGreaterThan(30);
    return List.of(steps);
  }

  private static long resyncs(Replication replication) {
    return replication
        .run()
        .log()
        .lines()
        .filter(line -> line.contains("resyncing table "))
        .count();
  }
}
