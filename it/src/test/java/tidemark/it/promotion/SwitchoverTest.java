package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.PlannedPromotions;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.bootstrap.inplace.Seal;

/** The scenario {@code switchover} has the load, the clients and the kills. */
@StartsEarly
class SwitchoverTest {
  private static final String SCHEMA = Schemas.script("schema-of.sql");

  /** The files of the table of orders and of its key's index, wherever they are. */
  private static final String FILES =
      "SELECT pg_relation_filenode(indrelid), pg_relation_filenode(indexrelid) FROM pg_index"
          + " WHERE indisunique AND indrelid::regclass::text ~ '^(orders$|tidemark_data.current_orders_)'";

  /** More than are unlinked in one transaction. The first has pages that cannot be compressed. */
  private static final String MAKE_LARGE_OBJECTS =
      """
      SELECT lo_from_bytea(n, repeat('scan', n)::bytea) FROM generate_series(701, 850) n;
      SELECT lo_put(701, 9000, string_agg(sha512(int4send(n)), '')) FROM generate_series(1, 100) n;
      ALTER LARGE OBJECT 701 OWNER TO pg_monitor; GRANT SELECT ON LARGE OBJECT 701 TO PUBLIC;
      COMMENT ON LARGE OBJECT 850 IS 'signed'
      """;

  private static final String LARGE_OBJECTS =
      "SELECT oid, lomowner::regrole, lomacl, md5(lo_get(oid)), obj_description(oid, 'pg_largeobject')"
          + " FROM pg_largeobject_metadata ORDER BY oid";

  private static final String TRACES_OF_LARGE_OBJECTS =
      "SELECT oid FROM pg_largeobject_metadata UNION SELECT loid FROM pg_largeobject"
          + " UNION SELECT objoid FROM pg_description WHERE classoid = 'pg_largeobject'::regclass";

  @SideBySide
  @Test
  void notEvenASuperuserChangesALargeObjectOfASealedSourceAndUnsealingBringsItBack()
      throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("scans");
      source.execute(MAKE_LARGE_OBJECTS);
      List<String> largeObjects = source.rows(LARGE_OBJECTS);

      Seal seal = new Seal(DatabaseUri.parse(source.uri()));
      seal.apply("tidemark_absent", false);
      // An attempt that resumes seals again.
      seal.apply("tidemark_absent", false);
      seal.admit();
      for (String change :
          List.of(
              "lo_put(701, 0, 'x')", "lo_truncate(lo_open(701, 131072), 0)", "lo_unlink(701)")) {
        assertThat(refusal(source, "BEGIN READ WRITE; SELECT " + change)).isEqualTo("42704");
      }
      assertThat(source.rows("SELECT loid FROM pg_largeobject")).isEmpty();

      source.execute(
          """
          BEGIN READ WRITE;
          SELECT tidemark_switchover.restore_sequences(), tidemark_switchover.restore_large_objects();
          DROP SCHEMA tidemark_switchover CASCADE;
          ALTER DATABASE scans RESET default_transaction_read_only;
          COMMIT
          """);
      assertThat(source.rows(LARGE_OBJECTS)).isEqualTo(largeObjects).hasSize(150);
      assertThat(refusal(source, "SELECT lo_put(701, 0, 'x')")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void theOldestReleaseSwitchesToTheNewestAndIsAsItWasAfterTheWayBack() throws IOException {
    try (Postgres older = Servers.small(Postgres.Version.OLDEST);
        Postgres newer = Servers.small(Postgres.Version.NEWEST)) {
      Database first = ShopWorkload.shop(older.createDatabase("shop"));
      Database second = newer.createDatabase("shop");
      first.execute(
          """
          CREATE TYPE stage AS ENUM ('rough'); CREATE FUNCTION points(stage) RETURNS int LANGUAGE sql RETURN 7;
          CREATE TABLE drafts (id serial, stage stage, n int DEFAULT points('rough')); INSERT INTO drafts DEFAULT VALUES;
          ALTER TABLE drafts ADD loud text DEFAULT shout('draft');
          CREATE DOMAIN known AS int NOT NULL; CREATE TABLE tallies (id known PRIMARY KEY, others known[])
          """,
          "CALL trade(1)",
          MAKE_LARGE_OBJECTS);
      List<String> largeObjects = first.rows(LARGE_OBJECTS);
      // The replica's WAL has to be moved past the source's.
      skipWal(first);
      try (Replication replication =
          Replication.between(
              first,
              second,
              cluster ->
                  cluster
                      .set("exclude", "[\"public.drafts\"]")
                      .plan(Map.of("public.orders", "1")))) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        List<String> schema = first.rows(SCHEMA);
        List<String> files = first.rows(FILES);

        assertThat(finish(cluster.command("switchover", "--dry-run"), 1))
            .contains("without:table public.drafts");
        String refused = finish(cluster.command("switchover", "--yes"), 1);
        assertThat(refused).contains("without:table public.drafts");
        assertThat(second.rows("SELECT slot_name FROM pg_replication_slots")).isEmpty();
        first.execute("CALL trade(2)");
        List<String> arguments = new ArrayList<>(List.of("switchover", "--yes", "--json"));
        arguments.addAll(PlannedPromotions.acceptance(refused));

        Lsn before = replication.sourceLsn();
        JsonNode over = json(finish(cluster.command(arguments.toArray(String[]::new)), 0));
        assertThat(over.path("primary").asText()).isEqualTo(second.uri());
        assertThat(over.path("verify").asText()).isEqualTo("same");
        assertThat(over.path("resynced")).isEmpty();
        assertThat(Lsn.parse(over.path("first_lsn").asText())).isGreaterThan(before);
        assertThat(first.rows(FILES)).isEqualTo(files).hasSize(1);
        assertThat(refusal(first, "BEGIN READ WRITE; UPDATE counter SET days = 0")).isNotEmpty();
        assertThat(first.rows(TRACES_OF_LARGE_OBJECTS)).isEmpty();
        second.execute("CALL trade(3)");
        assertFollows(first, second, "SELECT days, (SELECT count(*) FROM orders) FROM counter");

        // The file still names the first database as the source.
        replication.run().kill();
        replication.run().restart();
        second.execute("CALL trade(4)");
        assertFollows(first, second, "TABLE counter");

        // This gap is not bridged.
        skipWal(second);
        arguments.add("--max-wal-skip=1MB");
        assertFollows(first, second, "TABLE counter");
        Lsn seen = first.consistentLsn().orElseThrow();
        JsonNode back = json(finish(cluster.command(arguments.toArray(String[]::new)), 0));
        assertThat(back.path("verify").asText()).isEqualTo("same");
        assertThat(first.rows(SCHEMA)).containsExactlyInAnyOrderElementsOf(schema);
        assertThat(first.rows(FILES)).isEqualTo(files);
        assertThat(first.value("SELECT days, (SELECT n FROM drafts) FROM counter"))
            .isEqualTo("4|7");
        assertThat(first.value("INSERT INTO drafts DEFAULT VALUES RETURNING id")).isEqualTo("2");
        assertThat(refusal(first, "INSERT INTO tallies VALUES (1, '{NULL}')")).isEqualTo("23502");
        assertThat(first.rows(LARGE_OBJECTS)).isEqualTo(largeObjects);
        assertThat(second.rows(TRACES_OF_LARGE_OBJECTS)).isEmpty();
        first.execute("CALL trade(5)");
        assertFollows(second, first, "SELECT count(DISTINCT id), sum(twice) FROM events");
        assertThat(back.path("lsn_offset").asText()).isEqualTo("1000000/0");
        assertThat(second.consistentLsn().orElseThrow()).isGreaterThan(seen);
        assertThat(refusal(second, "CALL tidemark.wait_for_lsn('FF/0', '10 ms')"))
            .isEqualTo("57014");
        assertANewDataDirectoryWaitsForAConversion(replication, first, second);

        replication.run().stop();
        eventually(() -> assertThat(first.rows("SELECT FROM pg_stat_replication")).isEmpty());
        finish(cluster.command("destroy", "--yes"), 0);
        assertThat(first.rows("SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tidemark'"))
            .isEmpty();
        assertThat(first.rows(SCHEMA)).containsExactlyInAnyOrderElementsOf(schema);
      }
    }
  }

  /** The record is set back to where a conversion that is killed leaves it. */
  private static void assertANewDataDirectoryWaitsForAConversion(
      Replication replication, Database primary, Database replica) throws IOException {
    String setPhase =
        "UPDATE tidemark.switchover SET value = replace(value, '\"%s\"', '\"%s\"') WHERE name = 'state'";
    replication.run().kill();
    primary.execute(setPhase.formatted("DONE", "OPEN"));
    PathUtils.delete(replication.cluster().dataFolder("run"));
    int logged = replication.run().log().length();
    replication.run().restart();
    eventually(
        () ->
            assertThat(replication.run().log().substring(logged))
                .contains("waiting for the switchover"));

    primary.execute(setPhase.formatted("OPEN", "DONE"), "CALL trade(6)");
    assertFollows(replica, primary, "TABLE counter");
  }

  @SideBySide
  @Test
  void aClusterGoesOnAndItsOtherSiteFollowsWithItsRowsGrantsAndViews() {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database first = server.createDatabase("first");
      Database second = server.createDatabase("second");
      Database risk = server.createDatabase("risk");
      first.execute(
          """
          CREATE ROLE teller; CREATE ROLE analyst; CREATE TYPE mood AS ENUM ('calm', 'cross');
          CREATE TABLE orders (gone int, id serial PRIMARY KEY, mood mood DEFAULT 'calm'); ALTER TABLE orders DROP gone;
          INSERT INTO orders SELECT FROM generate_series(1, 10);
          ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON orders TO teller USING (id < 4);
          CREATE TABLE rates AS SELECT 5 AS rate; CREATE DOMAIN percent AS int CHECK (VALUE <= 100);
          CREATE VIEW totals AS SELECT count(*) FROM orders; GRANT SELECT ON orders, totals TO teller
          """,
          // Enough for a tree of groups on a replica, and for two sessions to start the stream.
          """
          CREATE TABLE days (day int PRIMARY KEY, mood mood) PARTITION BY RANGE (day);
          DO $$ BEGIN FOR n IN 1..80 LOOP
            EXECUTE format('CREATE TABLE day_%1$s PARTITION OF days FOR VALUES FROM (%1$s) TO (%1$s + 1)', n);
          END LOOP; END $$;
          INSERT INTO days SELECT generate_series(1, 80), 'calm'
          """);
      try (LocalCluster cluster =
          Replication.usual(LocalCluster.between(first.uri(), second))
              .shape(ClusterShape.SMALL)
              .set("sites.risk.replica", risk.uri())
              .start()) {
        assertFollows(second, first, "TABLE totals");
        assertFollows(risk, first, "TABLE totals");
        second.execute("BEGIN READ WRITE; CREATE TABLE notes AS SELECT 'own' AS note; COMMIT");
        risk.execute(
            "BEGIN READ WRITE; GRANT SELECT ON rates TO analyst; CREATE VIEW mine AS TABLE totals; COMMIT");
        List<String> files = risk.rows(FILES);
        String checkQuery = "SELECT oid FROM pg_constraint WHERE conname = 'percent_check'";
        String check = risk.value(checkQuery);

        assertThat(finish(cluster.command("switchover", "--yes"), 2)).contains("several sites");
        JsonNode report =
            json(finish(cluster.command("switchover", "--yes", "--json", "--site=replica"), 0));
        assertThat(report.path("resynced").toString()).isEqualTo("[\"public.notes\"]");

        second.execute("INSERT INTO orders DEFAULT VALUES; UPDATE orders SET mood = 'cross'");
        second.execute("UPDATE days SET mood = 'cross' WHERE day % 2 = 0");
        for (Database replica : List.of(first, risk)) {
          assertFollows(replica, second, "TABLE days ORDER BY day");
          assertFollows(replica, second, "SELECT mood FROM days WHERE day = 50");
          assertFollows(
              replica, second, "SELECT *, (TABLE totals), (TABLE notes) FROM orders ORDER BY id");
          assertThat(valueAs("teller", replica, "SELECT count(*) FROM orders")).isEqualTo("3");
          String storage =
              replica.value(
                  "SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_orders_'");
          assertThat(refusal(replica, "SET ROLE pg_read_all_data; TABLE " + storage))
              .isEqualTo("42501");
        }
        assertThat(risk.rows(FILES)).isEqualTo(files).hasSize(1);
        assertThat(risk.value(checkQuery)).isEqualTo(check);
        assertThat(rowsOnceOpen(risk, "TABLE mine")).containsExactly("11");
        assertThat(valueAs("analyst", risk, "TABLE rates")).isEqualTo("5");

        second.execute(
            "REVOKE SELECT ON orders FROM teller; ALTER TABLE rates ADD since date, DROP rate");
        for (Database replica : List.of(first, risk)) {
          assertFollows(replica, second, "TABLE rates");
          assertThat(refusal(replica, "SET ROLE teller; TABLE orders")).isEqualTo("42501");
        }
        assertThat(cluster.nodes()).allMatch(ChildProcess::isAlive);
      }
    }
  }

  @SideBySide
  @Test
  void aDatabaseOfAnOrdinaryRoleSwitchesOverAndBackWithItsTypesInSchemaPublic() {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database first = server.createDatabase("first");
      Database second = server.createDatabase("second");
      first.execute(
          """
          CREATE ROLE app; ALTER DATABASE first OWNER TO app; SET ROLE app;
          CREATE TYPE mood AS ENUM ('calm', 'cross'); CREATE TABLE orders (id int PRIMARY KEY, mood mood);
          INSERT INTO orders VALUES (1, 'calm'); RESET ROLE
          """);
      second.execute(
          "ALTER SCHEMA public OWNER TO CURRENT_USER; ALTER DATABASE second OWNER TO app");
      try (Replication replication = Replication.between(first, second, usual -> usual)) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        List<String> schema = first.rows(SCHEMA);

        JsonNode over = json(finish(cluster.command("switchover", "--yes", "--json"), 0));
        assertThat(over.path("verify").asText()).isEqualTo("same");
        second.execute("UPDATE orders SET mood = 'cross'");
        assertFollows(first, second, "TABLE orders");

        finish(cluster.command("switchover", "--yes"), 0);
        assertThat(first.rows(SCHEMA)).containsExactlyInAnyOrderElementsOf(schema);
        assertThat(
                first.value(
                    "SELECT nspowner::regrole, obj_description(oid, 'pg_namespace') FROM pg_namespace WHERE nspname = 'public'"))
            .isEqualTo("pg_database_owner|standard public schema");
        first.execute("INSERT INTO orders VALUES (2, 'calm')");
        assertFollows(second, first, "TABLE orders ORDER BY id");

        // A cut-off hides no other obstacle.
        first.execute("CREATE PUBLICATION feed", "SELECT tidemark_cutoff.create('monday')");
        assertFollows(second, first, "TABLE orders ORDER BY id");
        assertThat(finish(cluster.command("switchover", "--dry-run"), 1))
            .contains("keeps cut-offs: monday", "has publications: feed");
      }
    }
  }

  private static void skipWal(Database database) {
    for (int segment = 0; segment < 6; segment++) {
      database.execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()");
    }
  }

  private static String valueAs(String role, Database database, String query) {
    try (Connection connection = database.connect();
        Statement statement = connection.createStatement()) {
      statement.execute("SET ROLE " + role);
      try (ResultSet row = statement.executeQuery(query)) {
        return row.next() ? row.getString(1) : "";
      }
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private static void assertFollows(Database replica, Database primary, String query) {
    Lsn end = Lsn.parse(primary.value("SELECT pg_logical_emit_message(true, 'test', '')"));
    eventually(
        () ->
            assertThat(refusal(replica, "CALL tidemark.wait_for_lsn('" + end + "', '1 s')"))
                .isEmpty());
    assertThat(rowsOnceOpen(replica, query)).isEqualTo(primary.rows(query));
  }

  /** The first answer counts. Until then a table may be being copied. */
  private static List<String> rowsOnceOpen(Database replica, String query) {
    return await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .atMost(Replication.TIMEOUT)
        .ignoreExceptionsMatching(
            e -> e.getCause() instanceof SQLException cause && "40001".equals(cause.getSQLState()))
        .until(() -> replica.rows(query), rows -> true);
  }
}
