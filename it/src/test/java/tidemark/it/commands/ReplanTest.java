package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.awaitWrittenEarly;
import static tidemark.it.fixture.Replication.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;

/** {@code tidemark replan}. The scenario {@code grow} has the kills. */
class ReplanTest {
  private static final String SCHEMA =
      """
      CREATE TABLE big (k int PRIMARY KEY, v int, note text);
      INSERT INTO big SELECT k, k, repeat('n', 200) FROM generate_series(1, 40000) k;
      CREATE TABLE hot (k int PRIMARY KEY, v int);
      INSERT INTO hot SELECT k, 0 FROM generate_series(1, 100) k;
      CREATE TABLE by_day (k date PRIMARY KEY, v int);
      INSERT INTO by_day VALUES ('2020-01-01', 0);
      CREATE TABLE keyless (v int)
      """;

  private static final String WRITE_ALL =
      "UPDATE hot SET v = v + 1; UPDATE by_day SET v = v + 1; INSERT INTO keyless VALUES (1)";

  /**
   * A copy that is filled again gets new tables and files. Two are so bloated that a compaction may
   * give them a new file too.
   */
  private static final String FILES =
      "SELECT relname, oid, CASE WHEN relname ~ '^current_(big|hot)_' THEN 0 ELSE relfilenode END"
          + " FROM pg_class WHERE relkind = 'r' AND relname LIKE 'current\\_%' ORDER BY 1";

  private static final String OWN_SESSIONS =
      "SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name ^@ 'tidemark' AND application_name <> 'tidemark reader'";

  private static ChildProcess start(Replication replication, String... options) {
    List<String> all = new ArrayList<>(List.of("replan", "--yes", "--max-pause=10min"));
    all.addAll(List.of(options));
    return replication.cluster().command(all.toArray(String[]::new));
  }

  private static String replan(Replication replication, int exitCode, String... options) {
    return finish(start(replication, options), exitCode);
  }

  /** Or the SQLSTATE. */
  private static String sumsAtTheCutoff(Database replica) {
    try (Connection reader = replica.connect();
        Statement statement = reader.createStatement()) {
      statement.execute("SET tidemark.as_of = 'before'");
      statement.execute("SELECT tidemark.consistent_lsn()");
      ResultSet sums =
          statement.executeQuery(
              "SELECT (SELECT sum(v) FROM by_day) || ' ' || count(*) FROM big WHERE v = k");
      sums.next();
      return sums.getString(1);
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  private static String channels(Database copy) {
    return copy.value("SELECT count(*) FROM tidemark_data.channel");
  }

  @SideBySide
  @Test
  void shardsAndASecondSiteKeepTheirRowsAndTheirReadersAcrossAnOpenTransaction() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database whole = second.heads().get(0).database();
      List<Database> copies =
          List.of(site.copies().get(0).database(), site.copies().get(1).database(), whole);
      try (Replication replication =
          Replication.between(source, site, it -> it.channels(4).site(second))) {
        replication.assertSameAfter(
            "CREATE TABLE late_day (k date PRIMARY KEY); INSERT INTO late_day VALUES ('2020-01-01')");
        Copies.awaitFollowing(replication.cluster());
        replication.awaitRows(whole, "SELECT to_regclass('late_day') IS NOT NULL", "t");
        finish(replication.cluster().command("cutoff", "create", "before"), 0);
        List<List<String>> files = copies.stream().map(copy -> copy.rows(FILES)).toList();
        String lease = "SELECT epoch FROM tidemark.consistent";
        String epoch = replication.replica().value(lease);

        try (SteadyWriter writer =
                new SteadyWriter(
                    source,
                    Duration.ofMillis(10),
                    random -> "UPDATE hot SET v = v + 1 WHERE k % 10 = " + random.nextInt(10));
            OpenTransaction open =
                OpenTransaction.on(source, "BEGIN; UPDATE big SET v = 0; UPDATE big SET v = 1")) {
          copies.forEach(copy -> awaitWrittenEarly(copy, "big"));
          assertThat(replan(replication, 0, "--channels=12", "--buckets=6"))
              .contains("OLD CHANNELS", "public.hot", "every copy now follows 12 channels");
          writer.awaitWrites(5);
          open.execute("UPDATE big SET v = 2 WHERE k < 100; COMMIT");
        }
        assertThat(copies).map(ReplanTest::channels).containsExactly("6", "6", "12");
        replication.assertSameAfter(
            WRITE_ALL, "UPDATE late_day SET k = k + 1", "ALTER TABLE hot ADD w int");

        assertThat(replan(replication, 2, "--buckets=3")).contains("do not fit the 2 shards");
        replan(replication, 0, "--channels=2", "--buckets=2");
        replication.assertSameAfter(
            WRITE_ALL, "UPDATE late_day SET k = k + 1", "DELETE FROM big WHERE k < 50");
        eventually(
            () ->
                assertThat(Replication.contents(whole, source))
                    .isEqualTo(Replication.contents(source, source)));
        assertThat(copies.stream().map(copy -> copy.rows(FILES))).containsExactlyElementsOf(files);
        assertThat(replication.replica().value(lease))
            .as("the head's lease never ended")
            .isEqualTo(epoch);

        assertThat(Replication.onceOpen(() -> sumsAtTheCutoff(replication.replica())))
            .isEqualTo("0 40000");

        // The queues are lost when only the second shard has taken up the plan.
        try (ReplicaLock lock =
            new ReplicaLock(copies.get(0), "LOCK tidemark_data.piece IN SHARE MODE")) {
          ChildProcess command = start(replication, "--channels=6");
          replication.awaitRows(copies.get(1), "SELECT count(*) FROM tidemark_data.channel", "3");
          eventually(() -> assertThat(lock.blocks("tidemark setup")).isTrue());
          command.kill();
          replication.run().kill();
        }
        Replication.awaitUnreadSlot(source);
        copies.forEach(copy -> replication.awaitRows(copy, OWN_SESSIONS));
        new Disk(replication.cluster().dataFolder("run")).erase();
        replication.run().restart();
        replication.assertSameAfter(WRITE_ALL);
        assertThat(copies.stream().map(copy -> copy.rows(FILES))).containsExactlyElementsOf(files);

        second.heads().get(0).postgres().stop();
        assertThat(replan(replication, 1, "--channels=8")).contains("cannot take part in a replan");
        replication.assertSameAfter(WRITE_ALL);
        assertThat(channels(copies.get(0))).isEqualTo("3");
        assertThat(replication.run().log()).doesNotContain("\tat ");
      }
    }
  }

  @SideBySide
  @Test
  void aReplanIsRefusedOrCancelledWithoutATraceAndOutlastsTheConfiguration() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        LocalCluster cluster = replication.cluster();
        Database replica = replication.replica();
        replication.catchUp();
        assertThat(replan(replication, 2, "--channels=0")).contains("out of range");
        assertThat(replan(replication, 0, "--channels=3", "--dry-run"))
            .contains("Nothing was changed");
        finish(cluster.command("pause"), 0);
        assertThat(replan(replication, 1, "--channels=3")).contains("a pause is in force");
        finish(cluster.command("resume"), 0);

        // The transaction that it has withdrawn has to be read again.
        try (OpenTransaction open =
            OpenTransaction.on(source, "BEGIN; UPDATE big SET v = 0; UPDATE big SET v = 1")) {
          awaitWrittenEarly(replica, "big");
          try (ReplicaLock unused =
              new ReplicaLock(replica, "LOCK tidemark.consistent IN SHARE MODE")) {
            source.execute(WRITE_ALL);
            replication.awaitRows(
                replica, "SELECT min(v) FROM " + Copies.currentTable(replica, "hot"), "1");
            assertThat(
                    finish(
                        cluster.command("replan", "--yes", "--channels=3", "--max-pause=200ms"), 1))
                .contains("was cancelled");
          }
          open.execute("COMMIT");
        }
        replication.assertSame();
        assertThat(channels(replica)).isEqualTo("8");

        JsonNode report = Commands.json(replan(replication, 0, "--channels=3", "--json"));
        assertThat(report.at("/before/channels").asInt()).isEqualTo(8);
        assertThat(report.path("changed").asBoolean()).isTrue();
        replication.assertSameAfter(WRITE_ALL);

        // The configuration still says 8.
        finish(cluster.command("resync", "--all", "--yes"), 0);
        replication.run().kill();
        replication.run().restart();
        replication.assertSameAfter(WRITE_ALL);
        assertThat(channels(replica)).isEqualTo("3");
      }
    }
  }
}
