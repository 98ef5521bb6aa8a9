package tidemark.lab.product.revision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.lab.product.fixture.Copies.awaitFollowing;
import static tidemark.lab.product.fixture.Copies.currentTable;
import static tidemark.lab.product.fixture.Replication.contents;
import static tidemark.lab.product.fixture.Replication.eventually;
import static tidemark.lab.product.fixture.Replication.refusal;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.lab.product.fixture.Pairing;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.Schemas;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/**
 * Schema changes take effect at their own LSN. What cannot be followed holds the replica, and says
 * so.
 */
class SchemaChangeTest {
  private static final String RELATIONS_THAT_SHOW =
      """
      SELECT oid::regclass FROM pg_class WHERE relkind IN ('r', 'm', 'S') AND relpersistence <> 't'
        AND strpos(query_to_xml(format('SELECT _row::text FROM (TABLE %%s) _row', oid::regclass), true, true, '')::text, '%s') > 0
      """;

  private static final String SCHEMA =
      """
      CREATE TABLE t (k int PRIMARY KEY, v int);
      INSERT INTO t VALUES (1, 1), (2, 2);
      CREATE TABLE witness (k int PRIMARY KEY)
      """;

  /** What a reader can tell about the tables, which on the replica are views. */
  private static final String COLUMNS =
      """
      SELECT format('%I.%I ', nspname, relname) || string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
      WHERE relkind IN ('r', 'p', 'v') AND nspname !~ '^(pg_|tidemark|information_schema)' AND attnum > 0 AND NOT attisdropped
      GROUP BY nspname, relname ORDER BY nspname COLLATE "C", relname COLLATE "C"
      """;

  private static final List<String> MEDDLING =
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
      SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_retired'
      UNION ALL SELECT attname FROM pg_attribute WHERE attname ~ '^_tm_dropped'
      UNION ALL SELECT description FROM pg_description WHERE description ~ '^retired at'
      UNION ALL SELECT 'a staged chunk' FROM tidemark_data.stage
      UNION ALL SELECT 'a fragment' FROM tidemark_data.fragment
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void everyKindOfChangeIsFollowed(Pairing pairing) {
    List<String> story = story("revisions.sql");
    Map<String, String> settings = new HashMap<>(Map.of("shared_buffers", "32MB"));
    if (pairing == Pairing.NEW_TO_OLD_SHARDS) {
      settings.put("debug_logical_replication_streaming", "immediate");
    }
    try (Postgres server = Postgres.start(pairing.from, settings)) {
      Database source = server.createDatabase("source");
      source.execute(story.get(0));
      try (Pairing.Running running = pairing.start(source)) {
        Replication replication = running.replication();
        replication.assertSame();
        play(story, running);
        replication.assertSameAfter("DELETE FROM t WHERE id % 2 = 0", "UPDATE slack SET a = 1");
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void soAreThoseOfTheRarerTablesAndTypes(Pairing pairing) {
    List<String> story = story("rare-revisions.sql");
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(story.get(0));
      try (Pairing.Running running = pairing.start(source)) {
        running.replication().assertSame();
        play(story, running);
      }
    }
  }

  private static void play(List<String> story, Pairing.Running running) {
    Replication replication = running.replication();
    for (String step : story.subList(1, story.size())) {
      long copied = copies(replication);
      replication
          .source()
          .execute(step.startsWith("-- follow alone") ? step : "BEGIN; " + step + "; COMMIT");
      replication.catchUp();
      if (step.contains("CONCURRENTLY")) {
        eventually(() -> assertThat(refusal(replication.replica(), "TABLE weeks")).isEmpty());
      }
      if (step.startsWith("-- follow")) {
        assertAlike(replication, step);
        assertThat(copies(replication)).as(step).isEqualTo(copied);
      } else {
        replication.awaitOpen();
        assertAlike(replication, step);
        assertThat(copies(replication) > copied || step.startsWith("-- either")).as(step).isTrue();
      }
    }
    eventually(
        () ->
            assertThat(running.copies().stream().flatMap(copy -> copy.rows(RETIRED).stream()))
                .isEmpty());
  }

  /** The queues are lost too, so capture has to find the catalog of its place in the replica. */
  @SideBySide
  @Test
  void changesMadeWhileTidemarkIsDownAreFollowed() throws IOException {
    List<String> story = story("revisions.sql");
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(story.get(0));
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        for (int step = 1; step < story.size(); step++) {
          source.execute(
              "BEGIN; SET LOCAL session_replication_role = replica; "
                  + story.get(step)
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
            Postgres.Version.V15, Map.of("shared_buffers", "32MB", "deadlock_timeout", "50ms"))) {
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
                        CompletableFuture.supplyAsync(() -> meddle(source, session), sessions))
                .toList();
        sessions.shutdown();
        assertThat(committed.stream().mapToInt(CompletableFuture::join).sum()).isGreaterThan(10);
        replication.awaitOpen();
        assertAlike(replication, "in the end");
      }
    }
  }

  /** Returns how many of its transactions committed. The others ran into another session's. */
  private static int meddle(Database source, int session) {
    Random random = new Random(Long.getLong("revisions.seed", 1) * 10 + session);
    int committed = 0;
    for (int round = 0; round < Integer.getInteger("revisions.commands", 20); round++) {
      StringBuilder script =
          new StringBuilder(
              random.nextInt(3) == 0
                  ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep(0.1);"
                  : "BEGIN;");
      for (int i = 0; i < 2; i++) {
        script
            .append(
                MEDDLING
                    .get(random.nextInt(MEDDLING.size()))
                    .formatted(random.nextInt(3), random.nextInt(3), random.nextInt(1000)))
            .append("; INSERT INTO t%d DEFAULT VALUES;".formatted(random.nextInt(3)));
      }
      committed += refusal(source, script + "COMMIT").isEmpty() ? 1 : 0;
    }
    return committed;
  }

  @SideBySide
  @Test
  void anOpenSnapshotGetsARightAnswerOrIsToldToTryAgain() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), cluster -> cluster.set("apply.evict-after", "\"1s\""))) {
      replication.catchUp();
      try (Connection reading = snapshot(replication);
          Connection idle = snapshot(replication)) {
        assertThat(count(reading, "t")).isEqualTo(2);
        replication.assertSameAfter("TRUNCATE t; INSERT INTO t VALUES (3, 3)");
        assertThat(count(reading, "t"))
            .as("a small table is truncated under its readers")
            .isEqualTo(2);

        replication.assertSameAfter("ALTER TABLE t ALTER v TYPE int8");
        assertThatThrownBy(() -> count(reading, "t"))
            .as("it was in the way")
            .isInstanceOf(SQLException.class);
        assertThat(replication.run().log()).contains("held up a schema change");
        assertThat(count(idle, "witness")).isZero();
        assertThatThrownBy(() -> count(idle, "t"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
      }
    }
  }

  @SideBySide
  @Test
  void aPartitionLeavesWhenItsDetachingBeginsAndAnOldSnapshotCannotHideDdl() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V15)) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          "CREATE TABLE whole (k int PRIMARY KEY) PARTITION BY LIST (k); CREATE TABLE one PARTITION OF whole FOR VALUES IN (1)",
          "CREATE TABLE two PARTITION OF whole FOR VALUES IN (2); INSERT INTO whole VALUES (1), (2)");
      try (Connection connection = source.connect();
          Statement old = connection.createStatement()) {
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM whole");
        try (Replication replication = Replication.between(source, Servers.newDatabase())) {
          replication.catchUp();
          // It waits for the old snapshot, and is interrupted between its two transactions.
          source.execute("ALTER DATABASE source SET lock_timeout = '500ms'");
          assertThat(refusal(source, "ALTER TABLE whole DETACH PARTITION one CONCURRENTLY"))
              .isEqualTo("55P03");
          source.execute("ALTER DATABASE source RESET lock_timeout");
          replication.awaitOpen();
          assertThat(replication.replica().rows("TABLE whole"))
              .isEqualTo(source.rows("TABLE whole"))
              .containsExactly("2");

          assertThatThrownBy(
                  () ->
                      old.execute(
                          "CREATE TEMP TABLE fine (); ALTER TABLE t ALTER v TYPE int USING -v"))
              .hasMessageContaining("before Tidemark was installed");
          old.execute("ROLLBACK");
          replication.assertSameAfter("ALTER TABLE whole DETACH PARTITION one FINALIZE");
        }
      }
    }
  }

  /** A reader stays with the copies that it began on, though the head has moved to others. */
  @SideBySide
  @Test
  void aSnapshotOnACopyThatLacksTheChangeIsToldToTryAgain() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source, 2, cluster -> cluster)) {
      Replication replication = running.replication();
      replication.catchUp();
      awaitFollowing(replication.cluster());
      try (Connection reader = snapshot(replication);
          Connection blocker = copyOf(reader, running).connect();
          Statement blocking = blocker.createStatement()) {
        blocking.execute("BEGIN; LOCK tidemark_data.arrival");
        replication.assertSameAfter("ALTER TABLE t ADD c int");
        assertThatThrownBy(() -> count(reader, "t"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
      }
    }
  }

  private static Database copyOf(Connection reader, Pairing.Running running) throws SQLException {
    count(reader, "witness");
    String reading =
        "SELECT FROM pg_locks JOIN pg_class c ON c.oid = relation JOIN pg_stat_activity USING (pid) WHERE application_name = 'tidemark reader' AND relname ~ '^versions_witness'";
    return running.copies().stream()
        .filter(copy -> !copy.rows(reading).isEmpty())
        .findFirst()
        .orElseThrow();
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
      replication.assertSameAfter(
          "DROP INDEX CONCURRENTLY by_v",
          "CREATE INDEX ON large (k) WHERE k > 5",
          "REINDEX TABLE CONCURRENTLY t",
          "VACUUM FULL t");
      eventually(
          () ->
              assertThat(replication.replica().rows(indexes))
                  .containsExactlyInAnyOrder("btree (k) WHERE (k > 5)", "btree (w, k)"));

      // The old version does not fit the index, and is kept at least until this is published.
      replication.assertSameAfter(
          "ALTER TABLE t ADD d int DEFAULT 0", "UPDATE t SET d = 1; CREATE INDEX ON t ((1 / d))");
      String dividing =
          "SELECT FROM pg_index WHERE indisvalid AND pg_get_indexdef(indexrelid) ~ '1 / d'";
      eventually(() -> assertThat(replication.replica().rows(dividing)).hasSize(2));
    }
  }

  @SideBySide
  @Test
  void whatTheReplicaCannotFollowHoldsItUntilThatIsMended() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      Database replica = replication.replica();
      replica.execute("CREATE VIEW mine AS SELECT k FROM t", "GRANT SELECT ON t TO PUBLIC");
      replication.assertSameAfter("ALTER TABLE t ADD c int", "ALTER TABLE t RENAME k TO id");
      assertThat(replica.rows("TABLE mine")).hasSize(2);

      replication
          .source()
          .execute(
              "INSERT INTO witness VALUES (1)",
              "INSERT INTO witness VALUES (2); ALTER TABLE t DROP c",
              "INSERT INTO witness VALUES (3)");
      replication.assertStoppedBecause("cannot follow ALTER TABLE", "Drop your own views");
      assertThat(replica.rows("TABLE witness")).containsExactly("1");
      assertThat(replica.rows("SELECT c FROM t")).hasSize(2);
      replica.execute("DROP VIEW mine");
      replication.assertSame();
      assertThat(replica.value("SELECT has_table_privilege('public', 't', 'SELECT')"))
          .isEqualTo("t");

      replication
          .source()
          .execute(
              "INSERT INTO witness VALUES (4)",
              "DO $$ BEGIN EXECUTE format('ALTER PUBLICATION %I DROP TABLE t', (SELECT pubname FROM pg_publication)); END $$",
              "INSERT INTO witness VALUES (5)");
      replication.assertStoppedBecause("own publication", "HINT:");
      eventually(() -> assertThat(replica.rows("TABLE witness")).hasSize(4));
    }
  }

  @SideBySide
  @Test
  void aTableThatCannotBeReplicatedIsClosedUntilItCanBe() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication
          .source()
          .execute(
              "ALTER TABLE t ADD _tm_from int",
              "UPDATE t SET v = 5",
              "INSERT INTO witness VALUES (1)");
      replication.catchUp();
      assertThat(replication.replica().rows("TABLE witness")).hasSize(1);
      assertThat(refusal(replication.replica(), "SELECT FROM t WHERE k = 0")).isEqualTo("40001");
      eventually(
          () ->
              assertThat(replication.cluster().status().path("warnings").toString())
                  .contains("public.t stays closed", "Rename the column"));
      replication.source().execute("ALTER TABLE t RENAME _tm_from TO since");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  @SideBySide
  @Test
  void anOrdinaryUserCanChangeTablesButNotForgeANotice() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      Database source = replication.source();
      String footprint = source.value("SELECT pubname FROM pg_publication");
      source.execute("CREATE ROLE developer", "GRANT CREATE ON SCHEMA public TO developer");
      for (String probe :
          List.of(
              "TABLE pg_user_mapping", "SELECT %s.secret()", "SELECT %s.announce('Close', '{}')")) {
        assertThat(refusal(source, "SET ROLE developer; " + probe.formatted(footprint)))
            .isEqualTo("42501");
      }
      assertThat(
              source.rows(
                  "SELECT FROM pg_class WHERE relnamespace = '%s'::regnamespace"
                      .formatted(footprint)))
          .as("a relation that the user cannot read would make their pg_dump fail")
          .isEmpty();
      try (Connection connection = source.connect();
          Statement statement = connection.createStatement()) {
        statement.execute("SET ROLE developer");
        assertThat(count(connection, "pg_user_mappings WHERE umoptions IS NOT NULL")).isZero();
        statement.execute("SET debug_print_plan = on; SET client_min_messages = log");
        statement.execute("CREATE TEMP TABLE prying (k int); ALTER TABLE prying ALTER k TYPE int8");
        assertThat((Object) statement.getWarnings()).as("plans show the secret").isNull();
      }
      replication.assertSameAfter(
          "SET ROLE developer; CREATE TABLE own (k int); INSERT INTO own VALUES (1); UPDATE own SET k = 2",
          "SELECT pg_logical_emit_message(true, '%s', '0 Obstacle {\"detail\": \"forged\"}')"
              .formatted(footprint),
          "SELECT pg_logical_emit_message(false, 'other', '\\xff00'::bytea)");
    }
  }

  @SideBySide
  @Test
  void whoeverMayReadAndWriteAllDataAndTheLogCannotForgeANotice() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      Database source = replication.source();
      String footprint = source.value("SELECT pubname FROM pg_publication");
      String secret = source.value("SELECT %s.secret()".formatted(footprint));
      source.execute("CREATE ROLE backup BYPASSRLS IN ROLE pg_read_all_data, pg_write_all_data");
      // Roles belong to a server, and the replica may be in the same one.
      for (Database database : List.of(source, replication.replica())) {
        assertThat(database.rows(RELATIONS_THAT_SHOW.formatted(secret))).isEmpty();
      }
      for (String probe : List.of("SELECT %s.secret()", "UPDATE pg_proc SET proacl = NULL")) {
        assertThat(refusal(source, "SET ROLE backup; " + probe.formatted(footprint)))
            .isEqualTo("42501");
      }

      source.execute("SELECT pg_create_logical_replication_slot('spy', 'pgoutput')");
      replication.assertSameAfter("CREATE TABLE doomed (k int PRIMARY KEY)", "DROP TABLE doomed");
      String log =
          source.value(
              """
              SELECT string_agg(encode(data, 'escape'), '') FROM pg_logical_slot_get_binary_changes(
                'spy', NULL, NULL, 'proto_version', '1', 'messages', 'true', 'publication_names', '%s')
              """
                  .formatted(footprint));
      source.execute("SELECT pg_drop_replication_slot('spy')");
      assertThat(log).doesNotContain(secret);
      Matcher seen = Pattern.compile(footprint + "_\\w+").matcher(log);
      assertThat(seen.find()).isTrue();
      replication.assertSameAfter(
          "SELECT pg_logical_emit_message(true, '%s', '0 Obstacle {\"detail\": \"forged\"}')"
              .formatted(seen.group()),
          "INSERT INTO witness VALUES (1)");
    }
  }

  @SideBySide
  @Test
  void aRowRemovedFromTheReplicaStopsItLoudly() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      String storage = currentTable(replication.replica(), "t");
      replication.replica().execute("DELETE FROM " + storage + " WHERE k = 2");
      replication.source().execute("UPDATE t SET v = 0; INSERT INTO witness VALUES (1)");
      replication.assertStoppedBecause("missing from table public.t");
      assertThat(replication.replica().rows("TABLE witness")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aLostSlotStopsItLoudly() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication.run().kill();
      String drop =
          "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()";
      eventually(() -> assertThat(refusal(replication.source(), drop)).isEmpty());
      replication.source().execute("INSERT INTO witness VALUES (1)");
      replication.run().restart();
      replication.assertStoppedBecause("is gone from the source", "tidemark destroy");
      assertThat(replication.replica().rows("TABLE witness")).isEmpty();
    }
  }

  private static List<String> story(String resource) {
    String[] steps =
        Schemas.script(resource).split("(?m)^(?=-- (follow|follow alone|copy|either): )");
    assertThat(steps).hasSizeGreaterThan(30);
    return List.of(steps);
  }

  static void assertAlike(Replication replication, String step) {
    Database source = replication.source();
    assertThat(replication.replica().rows(COLUMNS)).as(step).isEqualTo(source.rows(COLUMNS));
    assertThat(contents(replication.replica(), source))
        .as(step)
        .isEqualTo(contents(source, source));
  }

  private static long copies(Replication replication) {
    return replication.run().log().lines().filter(line -> line.contains("again, as of")).count();
  }

  private static Connection snapshot(Replication replication) throws SQLException {
    Connection connection = replication.replica().connect();
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    count(connection, "witness");
    return connection;
  }

  private static long count(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT count(*) FROM " + table)) {
      row.next();
      return row.getLong(1);
    }
  }
}
