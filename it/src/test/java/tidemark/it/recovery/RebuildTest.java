package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.Rebuilds.cluster;
import static tidemark.it.recovery.Rebuilds.lose;
import static tidemark.it.recovery.Rebuilds.replicate;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Transfers;
import tidemark.lab.StartsEarly;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.Checker;
import tidemark.lab.generator.GeneratorSource;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.GeneratorProcess;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.lab.workload.Workload;

/** A copy that has no peer left is rebuilt from the source, while the load goes on. */
@StartsEarly
class RebuildTest {
  private static final String KEPT_AND_DROPPED =
      "CREATE TABLE kept AS SELECT 1 AS k; CREATE TABLE dropped AS SELECT 1 AS k; CREATE SCHEMA other";
  private static final String HOLD_READING_OF_SNAPSHOT =
      """
      CREATE FUNCTION hold() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_xact_lock_shared(1) WHERE current_setting('application_name') = 'tidemark copy';
      END $$;
      CREATE EVENT TRIGGER hold ON login EXECUTE FUNCTION hold();
      ALTER EVENT TRIGGER hold ENABLE ALWAYS""";
  private static final String HELD =
      "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";

  /** The batch is still open, and partly staged, when the copy is lost. */
  private static final String WITH_A_BATCH =
      """
      rate = { per-second = 200 }
      table = [
        { name = "small", mix = { insert = 1, update = 3, delete = 1 }, preloaded = 2000 },
        { name = "wide", weight = 0, width = 1000 },
      ]
      batch = [{ table = "wide", rows = 30_000, channels = 4, at = 1, open = 12 }]
      """;

  @SideBySide
  @ParameterizedTest
  @CsvSource({"2, 1", "2, 2"})
  void everyCopyOfAShardIsLostUnderAnOpenBatch(int shards, int copies) {
    Workload workload = Workload.parse("test", WITH_A_BATCH);
    try (GeneratorProcess generator = GeneratorProcess.start(workload);
        Site site =
            Site.start(new Site.Layout(shards, copies, shards - 1, false), Site::smallServer);
        LocalCluster cluster = cluster(generator.source().uri(), site).start();
        Checker checker =
            Checker.start(site.uri(), generator.source().oracle(), workload.readers())) {
      GeneratorSource source = generator.source();
      cluster.awaitReadable(TIMEOUT);
      awaitFollowing(cluster);
      source.startLoad();
      Database first = site.copies().get(0).database();
      eventually(() -> assertThat(first.rows("SELECT 1 FROM tidemark_data.stage")).isNotEmpty());

      lose(site.copiesOf(0));

      eventually(() -> assertThat(source.batchEnd(0).filter(source.end()::covers)).isPresent());
      assertThat(checker.awaitLsn(source.end(), TIMEOUT)).as(cluster::logTails).isTrue();
      awaitFollowing(cluster);
      CheckReport report = checker.finish(source.stopLoad(), TIMEOUT);
      assertThat(report.details()).as(cluster::logTails).isEmpty();
      assertThat(report.readsChecked()).isPositive();
      assertThat(cluster.node("run").log()).contains("from the source").doesNotContain("\tat ");
    }
  }

  @SideBySide
  @Test
  void aLoneServerIsEmptiedAndThenRestoredFromBeforeAnOpenTransaction() throws SQLException {
    try (Postgres sourceServer = Postgres.start();
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(Transfers.SCHEMA, "CREATE TABLE big (k int PRIMARY KEY, v text)");
      Site.Server server = site.servers().get(0);
      try (Replication replication = replicate(source, site, cluster(source.uri(), site));
          Connection connection = source.connect();
          Statement open = connection.createStatement()) {
        try (Transfers load = new Transfers(replication)) {
          load.awaitProgress();
          String declared =
              "SELECT count(*) FROM pg_indexes WHERE tablename ^@ 'current_big_' AND indexname ^@ 'declared_'";
          replication.replica().execute("SELECT tidemark.create_index('big', 'brin (k)')");
          replication.awaitRows(replication.replica(), declared, "1");
          load.awaitProgressAfterEmptying(() -> lose(site.servers()));
          replication.awaitRows(replication.replica(), declared, "1");

          Disk disk = new Disk(server.postgres().dataFolder());
          server.postgres().stop();
          disk.keepImage();
          server.postgres().restart();
          open.execute(
              "BEGIN; INSERT INTO big SELECT k, repeat('x', 1000) FROM generate_series(1, 60000) k");
          String staged = "SELECT coalesce(sum(length(changes)), 0) > 4e7 FROM tidemark_data.stage";
          eventually(() -> assertThat(server.database().value(staged)).isEqualTo("t"));
          awaitTrimming(replication, load);
          server.postgres().halt();
          disk.restoreImage();
          server.postgres().restart();

          String waiting =
              "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'transactionid' AND backend_type = 'walsender'";
          eventually(() -> assertThat(source.rows(waiting)).isNotEmpty());
          assertThat(refusal(server.database(), "TABLE total")).isEqualTo("40001");
          open.execute("INSERT INTO big VALUES (0); COMMIT");
          load.awaitProgress();
        }
        replication.assertSame();
        assertThat(
                source.rows(
                    "SELECT slot_name FROM pg_replication_slots WHERE slot_name !~ '_second_'"))
            .hasSize(1);
      }
    }
  }

  /** A trigger on logins holds the rebuild between its snapshot and its reading of the catalogs. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE dropped", "ALTER TABLE dropped SET SCHEMA other"})
  void aTableIsDroppedJustAfterTheSnapshotWasTaken(String drop) throws SQLException {
    try (Postgres sourceServer = Postgres.start(Postgres.Version.V18, Map.of());
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(KEPT_AND_DROPPED, HOLD_READING_OF_SNAPSHOT);
      // A selection goes by the tables' latest names.
      LocalCluster.Builder selecting = cluster(source.uri(), site).set("exclude", "[\"other.*\"]");
      try (Replication replication = replicate(source, site, selecting)) {
        replication.awaitOpen();
        try (OpenTransaction holder =
            OpenTransaction.on(source, "BEGIN; SELECT pg_advisory_xact_lock(1)")) {
          lose(site.servers());
          eventually(() -> assertThat(source.rows(HELD)).isNotEmpty());
          source.execute(drop);
          holder.execute("COMMIT");
        }

        replication.catchUp();
        replication.assertSameAfter(
            "DROP TABLE IF EXISTS other.dropped; INSERT INTO kept VALUES (2)");
        assertThat(refusal(replication.replica(), "TABLE dropped")).isEqualTo("42P01");
        assertThat(replication.run().log()).doesNotContain("\tat ");
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE dropped", "ALTER TABLE dropped SET SCHEMA other"})
  void anInitialSyncKnowsATableThatIsDroppedJustAfterItsSnapshot(String leaving)
      throws SQLException {
    try (Postgres sourceServer = Postgres.start(Postgres.Version.V18, Map.of());
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(KEPT_AND_DROPPED, HOLD_READING_OF_SNAPSHOT);
      LocalCluster.Builder selecting = cluster(source.uri(), site).set("exclude", "[\"other.*\"]");
      try (OpenTransaction holder = OpenTransaction.on(source, "SELECT pg_advisory_lock(1)");
          Replication replication = replicate(source, site, selecting)) {
        eventually(() -> assertThat(source.rows(HELD)).isNotEmpty());
        source.execute(leaving);
        holder.execute("SELECT pg_advisory_unlock(1)");

        source.execute("DROP TABLE IF EXISTS other.dropped");
        replication.assertSameAfter("INSERT INTO kept VALUES (2)");
        assertThat(refusal(replication.replica(), "TABLE dropped")).isEqualTo("42P01");
        // Readers get this catalog until the drop has arrived.
        assertThat(replication.replica().value("SELECT setup FROM tidemark_data.setup"))
            .contains("\"dropped\"");
      }
    }
  }

  @SideBySide
  @Test
  void aCopyThatIsAheadOfTheGateDoesNotAnswer() {
    ClusterShape shape = ClusterShape.parse("coordination+queue+gate+apply,capture");
    Workload workload = Workload.load("bank").withSize(0.001);
    try (GeneratorProcess generator = GeneratorProcess.start(workload);
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        LocalCluster cluster = cluster(generator.source().uri(), site).shape(shape).start()) {
      cluster.awaitReadable(TIMEOUT);
      cluster.awaitLsn(generator.source().buildBacklog(1), TIMEOUT);
      cluster.node("capture1").kill();
      Lsn beyond = generator.source().buildBacklog(10);
      lose(site.servers());

      eventually(
          () -> assertThat(cluster.node("queue1").log()).contains("is built, as of " + beyond));
      awaitFollowing(cluster);
      assertThat(refusal(site.heads().get(0).database(), "TABLE accounts")).isEqualTo("40001");
      assertThat(
              site.heads()
                  .get(0)
                  .database()
                  .value("SELECT max(applied_lsn) - min(resolved_lsn) FROM tidemark.progress"))
          .as("no channel is ahead of another")
          .isEqualTo("0");

      cluster.node("capture1").restart();
      try (Checker checker =
          Checker.start(site.uri(), generator.source().oracle(), workload.readers())) {
        assertThat(checker.finish(beyond, TIMEOUT).details()).isEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void aShardThatMissesARowFromALostOneIsFilledWithIt() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (k int PRIMARY KEY, a text)",
        "ALTER TABLE docs ALTER a SET STORAGE EXTERNAL",
        "INSERT INTO docs SELECT k, repeat(k::text, 5000) FROM generate_series(1, 40) k");
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication =
            replicate(source, site, cluster(source.uri(), site).set("apply.skew", "1kB"))) {
      replication.assertSame();
      site.copies().get(0).postgres().halt();
      source.execute("UPDATE docs SET k = k + 100");
      lose(site.copiesOf(0));

      replication.assertSameAfter("UPDATE docs SET k = k + 100");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theSchemaChangesBeforeAndWhileACopyIsBuilt(int copies) {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE scratch (k int PRIMARY KEY)",
        "INSERT INTO t SELECT k, k FROM generate_series(1, 5000) k");
    try (Site site = Site.start(new Site.Layout(2, copies, 1, false), Site::smallServer);
        Replication replication = replicate(source, site, cluster(source.uri(), site))) {
      replication.assertSameAfter(
          "ALTER TABLE t ADD a text DEFAULT 'a'; ALTER TABLE t RENAME v TO w");
      awaitFollowing(replication.cluster());
      Site.Server lost = site.copiesOf(0).get(0);
      lose(List.of(lost));
      AtomicInteger round = new AtomicInteger();
      eventually(
          () -> {
            int n = round.incrementAndGet();
            source.execute(
                "TRUNCATE scratch; INSERT INTO scratch SELECT generate_series(1, %d)".formatted(n),
                "UPDATE t SET w = w + 1 WHERE k %% 50 = %d %% 50".formatted(n));
            if (n <= 12) {
              // The second default rewrites the table, which is then resynced automatically.
              source.execute(
                  "ALTER TABLE t ADD c%d float8 DEFAULT %s"
                      .formatted(n, n % 3 == 0 ? "random()" : "1"));
            }
            assertThat(n).isGreaterThan(12);
            assertThat(replication.run().log())
                .containsPattern("(?s)building.*copy main/0/0 is built");
          });
      awaitFollowing(replication.cluster());
      site.copiesOf(0).stream().skip(1).forEach(other -> other.postgres().stop());

      replication.catchUp();
      eventually(replication::assertSame);
    }
  }

  @SideBySide
  @Test
  void aCopyWhosePeerChangesItsSchemaTooOftenIsBuiltFromTheSource() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE TABLE scratch (k int PRIMARY KEY)",
        "INSERT INTO t SELECT k, k FROM generate_series(1, 5000) k");
    try (Site site = Site.start(new Site.Layout(2, 2, 1, false), Site::smallServer);
        Replication replication =
            replicate(
                source, site, cluster(source.uri(), site).set("apply.evict-after", "\"500ms\""))) {
      replication.catchUp();
      awaitFollowing(replication.cluster());
      Site.Server peer = site.copiesOf(0).get(0);
      try (Connection onPeer = peer.database().connect();
          Statement statement = onPeer.createStatement()) {
        // A build from the peer waits for this lock while it holds the tables, as if they were
        // large.
        statement.execute("BEGIN READ WRITE; LOCK tidemark.definitions");
        lose(List.of(site.copiesOf(0).get(1)));
        eventually(
            () -> {
              source.execute(
                  "ALTER TABLE scratch ADD c int; ALTER TABLE scratch DROP c",
                  "UPDATE t SET v = v + 1 WHERE k % 500 = 0");
              replication.catchUp();
              assertThat(replication.run().log()).contains("building [main/0/1] from the source");
            });
        eventually(
            () -> assertThat(replication.run().log()).contains("copy main/0/1 is built, as of"));
      }
      awaitFollowing(replication.cluster());
      peer.postgres().stop();
      replication.catchUp();
      eventually(replication::assertSame);
    }
  }

  /** Capture trims twice a second what was durably applied; the status takes longer to start. */
  private static void awaitTrimming(Replication replication, Transfers load) {
    load.awaitProgress();
    awaitFollowing(replication.cluster());
    load.awaitProgress();
  }
}
