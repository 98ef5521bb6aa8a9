package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.command.promote.PromotionReport;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.MissedChanges;

/**
 * The rows that were published outlive a resync, and the loss of the source in the middle of it.
 */
class LastWholeRowsTest {
  private static final String SCHEMA =
      """
      CREATE TYPE side AS ENUM ('debit', 'credit');
      CREATE TABLE ledger (k int PRIMARY KEY, v int) PARTITION BY RANGE (k);
      CREATE TABLE postings PARTITION OF ledger FOR VALUES FROM (0) TO (1000);
      CREATE TABLE later PARTITION OF ledger FOR VALUES FROM (1000) TO (2000);
      INSERT INTO ledger SELECT k, k FROM generate_series(1, 1100) k;
      CREATE TABLE holds (k int PRIMARY KEY, s side, note text);
      INSERT INTO holds SELECT k, 'debit', 'note ' || k FROM generate_series(1, 100) k;
      CREATE TABLE rates (k int PRIMARY KEY, v int); INSERT INTO rates SELECT k, 1 FROM generate_series(1, 100) k;
      CREATE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
      CREATE INDEX ON holds ((k + one())); CREATE INDEX ON rates ((k + one()));
      CREATE TABLE ticks (k serial PRIMARY KEY)
      """;

  /**
   * Makes every resync of a table with such an index fail, since the planner calls the function.
   */
  private static final String UNREADABLE =
      "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1 / 0'";

  private static final String READABLE = UNREADABLE.replace(" / 0", "");

  private static final String RETIRED =
      "SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark_retired_[0-9]'";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void aPromotionExposesThemWithTheirLsn(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source, 2, Replication::continuing);
          Connection open = source.connect();
          Statement writer = open.createStatement()) {
        Replication replication = running.replication();
        replication.catchUp();
        Copies.awaitFollowing(replication.cluster());
        // What an earlier resync kept gives way to what came after it.
        finish(replication.cluster().command("resync", "public.postings"), 0);
        replication.assertSameAfter("UPDATE ledger SET v = v + 1");
        List<String> holds = source.rows("TABLE holds");

        // An open writer keeps the table from being resynced.
        writer.execute("BEGIN; INSERT INTO postings VALUES (0, 0)");
        finish(replication.cluster().command("resync", "public.postings", "--no-wait"), 0);
        Lsn closed = replication.sourceLsn();
        source.execute(
            """
            BEGIN; DELETE FROM holds WHERE k < 10; UPDATE holds SET note = 'half'; ALTER TABLE holds DROP note;
            ALTER TYPE side RENAME VALUE 'debit' TO 'soll'; %s; COMMIT
            """
                .formatted(UNREADABLE),
            "ALTER TABLE holds RENAME TO reservations",
            "UPDATE postings SET v = 0");
        finish(replication.cluster().command("resync", "public.postings", "--no-wait"), 0);
        awaitSwept(replication, running.copies());
        assertThat(refusal(replication.replica(), "TABLE reservations")).isEqualTo("40001");
        List<Database> copies = new ArrayList<>(running.copies());
        if (running.site().isPresent()) {
          // The first shard is left with a copy that has been built from its peer since.
          copies
              .get(0)
              .execute(
                  "DELETE FROM tidemark_data.last_whole; UPDATE tidemark_data.setup SET setup = NULL, queues = NULL",
                  "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name ~ '^tidemark '");
          eventually(
              () ->
                  assertThat(
                          copies
                              .get(0)
                              .rows("SELECT FROM tidemark_data.setup WHERE setup IS NOT NULL"))
                      .hasSize(1));
          awaitSwept(replication, copies);
          running.site().get().copies().get(1).postgres().halt();
          copies.remove(1);
          // The second has one that lacks the rows, as if built from the source. Its peer is
          // chosen.
          copies.get(1).execute("DELETE FROM tidemark_data.last_whole");
        }
        List<String> ledger = source.rows("TABLE ledger");
        server.halt();

        PromotionReport report =
            promote(replication.cluster(), "--source-lost", "--without-table=public.reservations");

        assertThat(exposed(report, "reservations", copies, closed, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(holds);
        assertThat(refusal(running.promoted(report), "TABLE reservations")).isEqualTo("42P01");
        assertThat(running.promoted(report).rows("TABLE ledger"))
            .containsExactlyInAnyOrderElementsOf(ledger);
        assertThat(running.promoted(report).rows("TABLE later")).hasSize(101);
        assertThat(report.leftOut().toString()).doesNotContain("removing", "last whole rows");
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void aTableInARequestedResyncComesWithAllItsLaterChanges(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          CREATE TABLE keyless (v int, twice int GENERATED ALWAYS AS (v * 2) STORED); INSERT INTO keyless VALUES (1), (1), (2);
          CREATE TABLE documents (k int PRIMARY KEY, body text); ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
          INSERT INTO documents VALUES (1, repeat('x', 9000)); CREATE TABLE moved (LIKE documents INCLUDING ALL);
          INSERT INTO moved TABLE documents
          """);
      try (Pairing.Running running =
              pairing.start(source, cluster -> cluster.plan(Map.of("public.holds", "0-3")));
          Connection open = source.connect();
          Statement writer = open.createStatement()) {
        Replication replication = running.replication();
        replication.catchUp();
        writer.execute("BEGIN; LOCK holds, keyless, documents, moved IN ROW EXCLUSIVE MODE");
        writer.execute("INSERT INTO holds VALUES (0); INSERT INTO keyless VALUES (0)");
        writer.execute("INSERT INTO documents VALUES (0); INSERT INTO moved VALUES (0)");
        finish(
            replication
                .cluster()
                .command("resync", "holds", "keyless", "documents", "moved", "--no-wait"),
            0);
        source.execute(
            "DELETE FROM holds WHERE k < 10; UPDATE holds SET s = 'credit' WHERE k < 50",
            "UPDATE holds SET k = k + 1000 WHERE k > 90; INSERT INTO holds VALUES (5, 'debit', 'again')",
            "UPDATE keyless SET v = 3 WHERE v = 1; DELETE FROM keyless WHERE v = 2",
            "INSERT INTO documents VALUES (2, repeat('y', 3000000)); UPDATE documents SET k = k",
            "UPDATE moved SET k = 2");
        awaitSwept(replication, running.copies());
        List<String> queries =
            List.of(
                "TABLE holds ORDER BY k",
                "TABLE keyless",
                "SELECT k, md5(body) FROM documents ORDER BY k",
                "SELECT k, md5(body) FROM moved");
        List<List<String>> rows = queries.stream().map(source::rows).toList();
        server.halt();

        PromotionReport report = promote(replication.cluster(), "--source-lost");

        assertThat(queries.stream().map(running.promoted()::rows)).isEqualTo(rows);
        assertThat(refusal(running.promoted(), "INSERT INTO holds VALUES (5)")).isEqualTo("23505");
        assertThat(Promotions.whatIsLeftOut(report)).isEmpty();
      }
    }
  }

  /** No resync can read these tables. One of them is rewritten too, and so is left out. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void soDoesOneWhoseResyncFailsWhileItIsAlteredOrTruncated(Pairing pairing) {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          CREATE TABLE files (k int PRIMARY KEY, a varchar(9), b text, body text); ALTER TABLE files ALTER body SET STORAGE EXTERNAL;
          INSERT INTO files SELECT k, 'a', 'b', repeat(k::text, CASE k WHEN 1 THEN 3000000 ELSE 9000 END) FROM generate_series(1, 20) k;
          CREATE TABLE keyless (k int, v int); INSERT INTO keyless VALUES (1, 1), (1, 2), (2, 2);
          CREATE INDEX ON files ((k + one())); CREATE INDEX ON keyless ((k + one())); CREATE TABLE expected (line text)
          """);
      try (Pairing.Running running =
          pairing.start(
              source,
              cluster ->
                  Replication.continuing(
                      cluster.plan(Map.of("public.files", "0-3", "public.rates", "0-3"))))) {
        Replication replication = running.replication();
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        source.execute(UNREADABLE);
        finish(cluster.command("resync", "files", "keyless", "rates", "holds"), 1);
        String rows =
            """
            SELECT concat_ws(' ', k, b, c, md5(body)) FROM files UNION ALL SELECT t::text FROM keyless t
            UNION ALL SELECT t::text FROM rates t
            """;
        source.execute(
            "BEGIN",
            READABLE,
            "UPDATE files SET k = k + 100, b = 'first' WHERE k < 15; UPDATE keyless SET v = 3 WHERE k = 2",
            "ALTER TABLE files ADD c int DEFAULT 7, ALTER a TYPE text; ALTER TABLE files ALTER c SET DEFAULT 8",
            "ALTER TABLE files RENAME b TO gone; ALTER TABLE files RENAME a TO b",
            "UPDATE files SET k = k + 100, b = 'much longer' WHERE k % 2 = 1; INSERT INTO files VALUES (0)",
            "ALTER TABLE files DROP gone; DELETE FROM files WHERE k = 16",
            "ALTER TABLE keyless DROP v, ADD w text DEFAULT 'w'; DELETE FROM keyless WHERE k = 2",
            "UPDATE rates SET v = 2; TRUNCATE rates; INSERT INTO rates VALUES (1, 3), (2, 3), (3, 3)",
            "ALTER TABLE holds ALTER k TYPE int8",
            "INSERT INTO expected " + rows,
            UNREADABLE,
            "COMMIT");
        awaitSwept(replication, running.copies());
        List<String> expected = source.rows("TABLE expected");
        server.halt();

        PromotionReport report = promote(cluster, "--source-lost", "--without-table=public.holds");

        assertThat(running.promoted().rows(rows)).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(Promotions.whatIsLeftOut(report)).contains("table public.holds");
      }
    }
  }

  @SideBySide
  @Test
  void aCopyThatIsBuiltFromItsPeerHasThemWithoutWhatTheClosingTransactionHadWritten() {
    try (Postgres server = Servers.small(Postgres.Version.V18);
        Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          CREATE TABLE big (k int PRIMARY KEY, v text); CREATE INDEX ON big ((k + one()));
          INSERT INTO big SELECT k, repeat('x', 1500) FROM generate_series(1, 8000) k
          """);
      try (Replication replication =
          Replication.between(
              source, site, each -> Replication.continuing(each.plan(Map.of("public.big", "0"))))) {
        replication.catchUp();
        Copies.awaitFollowing(replication.cluster());
        List<String> rates = source.rows("TABLE rates");
        Site.Server rebuilt = site.copies().get(1);
        rebuilt.postgres().halt();
        source.execute(
            "BEGIN",
            "UPDATE rates SET v = 2 WHERE k = 1; DELETE FROM rates WHERE k = 7; ALTER TABLE rates ALTER k TYPE int8",
            "TRUNCATE big; INSERT INTO big VALUES (-1); ALTER TABLE big ALTER k TYPE int8; INSERT INTO big VALUES (-2)",
            UNREADABLE,
            "COMMIT");
        replication.catchUp();
        int seen = replication.run().log().length();
        rebuilt.wipe();
        rebuilt.postgres().restart();
        eventually(
            () ->
                assertThat(replication.run().log().substring(seen))
                    .contains("copy main/0/1 is built\n"));
        List<Database> left = List.of(rebuilt.database());
        awaitSwept(replication, left);
        replication.catchUp();
        site.copies().get(0).postgres().halt();
        server.halt();

        PromotionReport report =
            promote(
                replication.cluster(),
                "--source-lost",
                "--without-table=public.rates",
                "--without-table=public.big");

        assertThat(exposed(report, "big", left, Lsn.ZERO, Lsn.MAX)).hasSize(8000);
        assertThat(exposed(report, "rates", left, Lsn.ZERO, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(rates);
      }
    }
  }

  /**
   * The replica computes the one column. The other table's stored value is not its expression's.
   */
  @SideBySide
  @Test
  void aFailureToReadIsNotTakenForAStaleGeneratedValueAndResyncWaitsForNeither() {
    try (Postgres server = Servers.small(Postgres.Version.V15)) {
      Database source = server.createDatabase("source");
      source.execute(
          SCHEMA,
          """
          ALTER TABLE rates ADD twice int GENERATED ALWAYS AS (v * 2) STORED;
          CREATE TABLE thirds (k int PRIMARY KEY, g numeric(8, 1) GENERATED ALWAYS AS (k / 3.0) STORED); INSERT INTO thirds VALUES (1)
          """);
      try (Replication replication =
          Replication.between(source, Servers.newDatabase(), Replication::continuing)) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        source.execute("ALTER TABLE thirds ALTER g TYPE numeric(8, 3)", UNREADABLE);

        assertThat(finish(cluster.command("resync", "thirds"), 1)).contains("another value");
        assertThat(finish(cluster.command("resync", "rates"), 1))
            .contains("could not read the table");

        source.execute("BEGIN", READABLE, "UPDATE rates SET v = 2", UNREADABLE, "COMMIT");
        replication.catchUp();
        server.halt();
        promote(cluster, "--source-lost", "--without-table=public.thirds");
        assertThat(replication.replica().value("SELECT sum(twice) FROM rates")).isEqualTo("400");
      }
    }
  }

  @SideBySide
  @Test
  void aTableThatFailsForTooLongGivesUpItsChangesAndIsLeftOut() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18);
        Scope scope = new Scope()) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(source, replica, Replication::continuing)) {
        replication.catchUp();
        List<String> rates = source.rows("TABLE rates");
        source.execute(UNREADABLE);
        finish(replication.cluster().command("resync", "rates"), 1);
        Session copy =
            tidemark.node.base.postgres.Database.replica(DatabaseUri.parse(replica.uri()))
                .open(scope, "test");
        Catalog catalog = new CatalogVersions(copy).latest().source();
        new MissedChanges(copy).limit(catalog, 1 << 20);
        assertThat(replica.rows("SELECT FROM tidemark_data.stage")).isNotEmpty();

        new MissedChanges(copy).limit(catalog, 1);

        source.execute("BEGIN", READABLE, "UPDATE rates SET v = 2", UNREADABLE, "COMMIT");
        awaitSwept(replication, List.of(replica));
        assertThat(replica.rows("SELECT FROM tidemark_data.stage WHERE stream < -(2 ^ 32)"))
            .isEmpty();
        server.halt();
        PromotionReport report =
            promote(replication.cluster(), "--source-lost", "--without-table=public.rates");
        assertThat(exposed(report, "rates", List.of(replica), Lsn.ZERO, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(rates);
      }
    }
  }

  @SideBySide
  @Test
  void allShardsKeepThoseOfTheLsnAtWhichOneOfThemClosedTheTable() {
    try (Postgres server = Servers.small(Postgres.Version.OLDEST)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running =
          Pairing.OLD_TO_NEW_SHARDS.start(
              source,
              cluster -> Replication.continuing(cluster.plan(Map.of("public.rates", "0-3"))))) {
        Replication replication = running.replication();
        replication.catchUp();
        List<String> rates = source.rows("TABLE rates");
        Lsn whole = replication.sourceLsn();
        Database first = running.copies().get(0);
        first.execute("ALTER TABLE %s ADD CHECK (v = 1)".formatted(currentTable(first, "rates")));
        source.execute("BEGIN; UPDATE rates SET v = 2; %s; COMMIT".formatted(UNREADABLE));
        Lsn closed = replication.sourceLsn();
        awaitSwept(replication, running.copies());
        server.halt();

        PromotionReport report =
            promote(replication.cluster(), "--source-lost", "--without-table=public.rates");

        assertThat(exposed(report, "rates", running.copies(), whole, closed))
            .containsExactlyInAnyOrderElementsOf(rates);
      }
    }
  }

  /** The workers that have not failed go on writing to such a table. */
  @SideBySide
  @Test
  void soItDoesForATableThatTheReplicaHasClosed() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(
              source,
              replica,
              cluster -> Replication.continuing(cluster.plan(Map.of("public.rates", "0-7"))))) {
        replication.catchUp();
        List<String> rates = source.rows("TABLE rates");
        Lsn whole = replication.sourceLsn();
        replica.execute(
            "ALTER TABLE %s ADD CHECK (k <> 50 OR v = 1)"
                .formatted(currentTable(replica, "rates")));
        source.execute("BEGIN; UPDATE rates SET v = 2; %s; COMMIT".formatted(UNREADABLE));
        Lsn closed = replication.sourceLsn();
        awaitSwept(replication, List.of(replica));
        server.halt();

        PromotionReport report =
            promote(replication.cluster(), "--source-lost", "--without-table=public.rates");

        assertThat(exposed(report, "rates", List.of(replica), whole, closed))
            .containsExactlyInAnyOrderElementsOf(rates);
      }
    }
  }

  /** One table was closed by the source, and one by the replica, before the rebuild began. */
  @SideBySide
  @Test
  void theyComeBackWithTheFormerStateOfACopyThatIsRebuiltFromTheSource() {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(source, replica, Replication::continuing)) {
        replication.catchUp();
        List<String> rates = source.rows("TABLE rates");
        List<String> holds = source.rows("TABLE holds");
        replica.execute(
            "ALTER TABLE %s ADD CHECK (v = 1)".formatted(currentTable(replica, "rates")));
        source.execute(
            "BEGIN; UPDATE rates SET v = 2; ALTER TYPE side RENAME VALUE 'debit' TO 'soll'; %s; COMMIT"
                .formatted(UNREADABLE));
        awaitSwept(replication, List.of(replica));
        replication.run().kill();
        replica.execute(
            "UPDATE tidemark_data.setup SET queues = queues - 1", FormerStateTest.HOLD_UP_SYNC);
        replication.run().restart();
        eventually(
            () ->
                assertThat(replica.rows(FormerStateTest.HELD_UP))
                    .as(replication.cluster()::logTails)
                    .isNotEmpty());
        server.halt();

        PromotionReport report =
            promote(
                replication.cluster(),
                "--source-lost",
                "--without-table=public.rates",
                "--without-table=public.holds",
                "--replica=" + replica.uri());

        assertThat(exposed(report, "rates", List.of(replica), Lsn.ZERO, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(rates);
        assertThat(exposed(report, "holds", List.of(replica), Lsn.ZERO, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(holds);
        assertThat(replica.rows("TABLE ledger")).hasSize(1100);
      }
    }
  }

  /** Any role that may create a schema can give it one of Tidemark's names. */
  @SideBySide
  @Test
  void anotherRolesSchemasAreNeitherTakenForThemNorInTheWay() {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(source, replica, Replication::continuing)) {
        replication.catchUp();
        List<String> rates = source.rows("TABLE rates");
        String oid = source.value("SELECT 'rates'::regclass::oid");
        String taken =
            replica.value("SELECT oid FROM pg_class WHERE relname = 'versions_rates_" + oid + "'");
        for (String schema :
            List.of("tables", "0_0_0", "0_" + taken + "_0", "9".repeat(30) + "_0_0")) {
          replica.execute("CREATE SCHEMA tidemark_retired_" + schema + " AUTHORIZATION pg_monitor");
        }
        replica.execute(
            """
            CREATE SCHEMA tidemark_retired_%d_0_0 AUTHORIZATION pg_monitor
              CREATE TABLE versions_rates_%s (k int, v int, _tm_from int8, _tm_to int8)
            """
                .formatted(Long.MAX_VALUE, oid));
        finish(replication.cluster().command("resync", "--all", "--yes"), 0);
        replica.execute(
            "ALTER TABLE %s ADD CHECK (v = 1)".formatted(currentTable(replica, "rates")));
        source.execute("BEGIN; UPDATE rates SET v = 2; %s; COMMIT".formatted(UNREADABLE));
        awaitSwept(replication, List.of(replica));
        server.halt();

        PromotionReport report =
            promote(replication.cluster(), "--source-lost", "--without-table=public.rates");

        assertThat(exposed(report, "rates", List.of(replica), Lsn.ZERO, Lsn.MAX))
            .containsExactlyInAnyOrderElementsOf(rates);
        assertThat(replica.rows("SELECT FROM pg_namespace WHERE nspowner = 'pg_monitor'::regrole"))
            .hasSize(5);
      }
    }
  }

  @SideBySide
  @Test
  void theyAreRemovedOnceTheTableIsOpenOrDropped() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.V18)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = Servers.newDatabase();
      try (Replication replication = Replication.between(source, replica);
          Connection open = source.connect();
          Statement writer = open.createStatement()) {
        replication.catchUp();
        writer.execute("BEGIN; DELETE FROM holds WHERE k = 1; DELETE FROM rates WHERE k = 1");
        finish(replication.cluster().command("resync", "holds", "rates", "--no-wait"), 0);
        awaitSwept(replication, List.of(replica));
        assertThat(replica.rows(RETIRED)).hasSize(2);

        writer.execute("DROP TABLE rates; COMMIT");

        replication.awaitOpen();
        eventually(() -> assertThat(replica.rows(RETIRED)).isEmpty());
        eventually(() -> assertThat(replica.rows("SELECT FROM tidemark_data.stage")).isEmpty());
      }
    }
  }

  /** Waits until the copies have removed all that they are going to, of what has been replaced. */
  private static void awaitSwept(Replication replication, List<Database> copies) {
    Lsn now = replication.sourceLsn();
    String swept =
        "SELECT collected >= %1$d AND NOT EXISTS (SELECT FROM tidemark_data.catalog WHERE revert <> '' AND lsn <= %1$d) FROM tidemark_data.shard"
            .formatted(now.bits());
    for (Database copy : copies) {
      eventually(
          () -> {
            replication.source().execute("INSERT INTO ticks DEFAULT VALUES");
            assertThat(copy.value(swept)).as(replication.cluster()::logTails).isEqualTo("t");
          });
    }
  }

  /** The rows that the report names for a table, in the primary. Their LSN must be in the range. */
  static List<String> exposed(
      PromotionReport report, String table, List<Database> copies, Lsn lowest, Lsn above) {
    Matcher note =
        Pattern.compile(
                "The last whole rows of public\\.%s\\b[^,]*, as of LSN (\\S+), are in (\\w+\\.\\w+)"
                    .formatted(table))
            .matcher(report.text());
    assertThat(note.find()).as(report::text).isTrue();
    assertThat(Lsn.parse(note.group(1))).isGreaterThanOrEqualTo(lowest).isLessThan(above);
    List<String> rows = new ArrayList<>();
    for (Database copy : copies) {
      if (copy.uri().equals(report.writeTo())) {
        rows.addAll(copy.rows("TABLE " + note.group(2)));
      }
    }
    return rows;
  }
}
