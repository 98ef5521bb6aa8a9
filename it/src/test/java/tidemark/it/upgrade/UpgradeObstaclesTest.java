package tidemark.it.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.upgrade.UpgradeTest.isUpgraded;

import java.nio.file.Files;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;

/** An upgrade from the first release that is refused, held up, or overtaken by a disaster. */
class UpgradeObstaclesTest {
  private static final String TABLE =
      "CREATE TABLE accounts (id int PRIMARY KEY, v int); INSERT INTO accounts SELECT g, 0 FROM generate_series(1, 20) g";

  private static final String ACCEPTED = "[\"plain-role\", \"type:xml\"]";

  private static final String WRITE = "UPDATE accounts SET v = v + 1";

  @SideBySide
  @Test
  void whatThisReleaseWouldRefuseIsSaidBeforeAnythingChanges() throws Exception {
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    String role = "plain_" + source.name();
    source.execute(
        TABLE,
        "CREATE TABLE pages (id int PRIMARY KEY, body xml); INSERT INTO pages VALUES (1, '<a/>')",
        "CREATE ROLE %s LOGIN".formatted(role));
    replica.execute(
        "GRANT pg_signal_backend TO %1$s; ALTER DATABASE %2$s OWNER TO %1$s"
            .formatted(role, replica.name()));
    String sourceUri = source.uri().replace("postgres@", role + "@");
    try (Releases releases = new Releases()) {
      grant(releases, source, sourceUri);
      try (Replication replication =
          start(
              releases,
              source,
              replica,
              cluster ->
                  cluster
                      .set("source", sourceUri)
                      .set("replica", replica.uri().replace("postgres@", role + "@")))) {
        LocalCluster cluster = replication.cluster();
        replication.assertSameAfter(WRITE);
        replication.run().kill();
        releases.useThis();
        replication.run().restart();
        assertThat(finish(replication.run(), 2)).contains("plain-role");
        String oldFile = Files.readString(cluster.configFile());
        cluster.set("accept", "[\"plain-role\"]");
        assertThat(finish(cluster.command("check"), 2)).contains("type:xml", "tidemark grants");
        replication.run().restart();
        assertThat(finish(replication.run(), 2)).contains("type:xml", "tidemark grants");
        cluster.set("accept", ACCEPTED);
        assertCommandsSayWhatToDo(cluster);

        assertThat(replica.value("SELECT format FROM tidemark_data.setup")).isEqualTo("5");
        assertThat(Files.readString(cluster.dataFolder("run").resolve("format"))).isEqualTo("5\n");
        grant(releases, source, sourceUri);
        releases.useFirst();
        Files.writeString(cluster.configFile(), oldFile);
        replication.run().restart();
        replication.assertSameAfter(WRITE);

        List<String> storage = storage(replica);
        releases.useThis();
        cluster.set("accept", ACCEPTED);
        replication.run().restart();
        eventually(() -> assertThat(isUpgraded(replica)).as(cluster::logTails).isTrue());
        replication.assertSameAfter(WRITE, "ALTER TABLE accounts ADD w int DEFAULT 3");
        replication.assertSameAfter("ALTER TABLE pages ADD w int; UPDATE pages SET body = '<b/>'");
        assertThat(storage(replica)).isEqualTo(storage);
        replication.assertSameAfter(
            "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)");
        replication.run().stop();
        finish(cluster.command("destroy", "--yes"), 0);
        assertThat(source.rows("SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tidemark'"))
            .isEmpty();
      }
    }
  }

  private static void assertCommandsSayWhatToDo(LocalCluster cluster) {
    assertThat(finish(cluster.command("status"), 1)).contains("Tidemark is not running");
    assertThat(finish(cluster.command("check"), 2))
        .contains("from an older release", "tidemark grants");
    assertThat(finish(cluster.command("verify"), 1)).contains("has not been upgraded yet");
    assertThat(finish(cluster.command("promote", "--yes"), 1))
        .contains("Nothing was changed", "which upgrade it");
  }

  /** Runs what the present release's {@code grants} prints. */
  private static void grant(Releases releases, Database source, String uri) {
    try (Scratch scratch = Scratch.create("grants")) {
      List<String> command = List.of(releases.script().toString(), "grants", "--source=" + uri);
      source.execute(finish(ChildProcess.start(scratch, "grants", command), 0));
    }
  }

  @SideBySide
  @Test
  void anOlderNodeIsWaitedForAndTheSourceAndACopyAreNot() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.OLDEST);
        Releases releases = new Releases();
        Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer)) {
      Database source = server.createDatabase("ledger");
      source.execute(TABLE);
      try (Replication replication =
          Replication.between(
              source,
              site,
              cluster ->
                  cluster
                      .launcher(releases.script())
                      .shape(ClusterShape.parse("coordination+queue+apply+gate,capture")))) {
        LocalCluster cluster = replication.cluster();
        replication.assertSameAfter(WRITE);
        Copies.awaitFollowing(cluster);
        Site.Server away = site.copies().get(1);
        List<String> storage = storage(away.database());

        releases.useThis();
        cluster.node("capture1").restart();
        eventually(
            () ->
                assertThat(cluster.node("capture1").log())
                    .contains("node queue1 runs another release"));
        assertThat(site.servers()).noneMatch(each -> isUpgraded(each.database()));
        assertThat(finish(cluster.command("status"), 1)).contains("older release of Tidemark");

        source.execute("ALTER TABLE accounts ADD w int DEFAULT 3", WRITE);
        server.stop();
        away.postgres().stop();
        cluster.node("queue1").restart();
        eventually(
            () -> assertThat(isUpgraded(replication.replica())).as(cluster::logTails).isTrue());
        replication.awaitRows(replication.replica(), "SELECT sum(v) FROM accounts", "20");

        server.restart();
        replication.assertSameAfter(WRITE);
        away.postgres().restart();
        Copies.awaitFollowing(cluster);
        assertThat(isUpgraded(away.database())).isTrue();
        assertThat(storage(away.database())).isEqualTo(storage);
      }
    }
  }

  @SideBySide
  @Test
  void twoOfThreeNodesUpgradeBesideADeadOne() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Releases releases = new Releases(Releases.Release.SECOND)) {
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster ->
                  cluster
                      .launcher(releases.script())
                      .shape(ClusterShape.parse("3xcoordination+queue+capture+gate+apply")))) {
        replication.assertSameAfter(WRITE);
        replication.awaitRows(
            replication.replica(),
            "SELECT count(*) FROM pg_sequences WHERE sequencename ^@ 'heartbeats_' AND last_value > 0",
            "6");
        replication.cluster().nodes().forEach(ChildProcess::kill);

        releases.useThis();
        replication.cluster().nodes().subList(0, 2).forEach(ChildProcess::restart);

        replication.assertSameAfter(WRITE);
        assertThat(isUpgraded(replication.replica())).isTrue();
      }
    }
  }

  /** Its views are still on the storage from before the closure, and cannot be made again yet. */
  @SideBySide
  @Test
  void aSiteThatWaitsForAClosedTableGoesOnAnswering() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Releases releases = new Releases()) {
      Database source = server.createDatabase("ledger");
      Database replica = Servers.newDatabase();
      source.execute(
          TABLE,
          "CREATE TABLE other AS TABLE accounts",
          "CREATE TABLE renamed AS TABLE accounts",
          "CREATE TABLE resynced AS TABLE accounts");
      try (Replication replication =
          start(releases, source, replica, cluster -> cluster.set("on-closed-table", "wait"))) {
        replication.assertSameAfter(WRITE);
        OpenTransaction closing =
            OpenTransaction.on(
                source,
                "BEGIN; ALTER TABLE accounts ALTER v TYPE int8 USING v + 1; ALTER TABLE renamed RENAME v TO w;"
                    + " ALTER TABLE resynced ALTER v TYPE int8 USING v + 1; UPDATE other SET v = 1; COMMIT AND CHAIN; LOCK accounts");
        try (closing) {
          replication.awaitRows(replica, "SELECT count(*) FROM tidemark_data.view_deferral", "1");
          releases.useThis();
          replication.run().restart();
          eventually(
              () -> assertThat(isUpgraded(replica)).as(replication.cluster()::logTails).isTrue());
          assertThat(
                  replica.value(
                      "SELECT sum(a.v + o.v + r.v) FROM accounts a JOIN other o USING (id) JOIN renamed r USING (id)"))
              .isEqualTo("20");
        }
        replication.awaitOpen();
        replication.assertSameAfter(WRITE);
      }
    }
  }

  @SideBySide
  @Test
  void aPromotionAfterADisasterUpgradesByItself() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Releases releases = new Releases()) {
      Database source = server.createDatabase("ledger");
      Database replica = Servers.newDatabase();
      source.execute(
          TABLE,
          "CREATE VIEW total AS SELECT sum(v) FROM accounts",
          "GRANT SELECT (id) ON accounts TO pg_monitor");
      try (Replication replication = start(releases, source, replica, UnaryOperator.identity())) {
        replication.assertSame();
        replica.execute("GRANT SELECT ON accounts TO pg_monitor");
        replication.awaitRows(replica, "SELECT count(*) > 0 FROM tidemark.definitions", "t");
        UpgradeTest.stopWithABacklog(replication, replica, WRITE);
        server.kill();
        releases.useThis();

        // As the older release's first step leaves it.
        replica.execute("CREATE TABLE tidemark.promotion ()");
        assertThat(finish(replication.cluster().command("promote", "--source-lost", "--yes"), 1))
            .contains("older release's \"tidemark promote\"");
        replica.execute("DROP TABLE tidemark.promotion");

        finish(replication.cluster().command("promote", "--source-lost", "--yes"), 0);
        assertThat(replica.value("TABLE total")).isEqualTo("20");
        assertThat(refusal(replica, "SET ROLE pg_monitor; SELECT v FROM accounts"))
            .isEqualTo("42501");
        assertThat(refusal(replica, "INSERT INTO accounts VALUES (1)")).isEqualTo("23505");
      }
    }
  }

  @SideBySide
  @Test
  void aViewThatCannotBeReplacedStaysAndHoldsNothingUp() throws Exception {
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    source.execute(TABLE, "CREATE TABLE other AS TABLE accounts");
    try (Releases releases = new Releases();
        Replication replication = start(releases, source, replica, UnaryOperator.identity())) {
      replication.assertSame();
      replica.execute("ALTER VIEW accounts RENAME v TO w");
      releases.useThis();
      replication.run().restart();
      eventually(
          () -> assertThat(isUpgraded(replica)).as(replication.cluster()::logTails).isTrue());
      source.execute(WRITE);
      replication.awaitRows(replica, "SELECT sum(w) FROM accounts", "20");
      assertThat(replication.run().log())
          .contains("the view public.accounts on")
          .doesNotContain("the view public.other on");
    }
  }

  /** The older release dies before it has read the definitions with the new partition. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aParentWithAnUnknownPartitionIsNotLeftOutUnasked(boolean isApplied) throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Releases releases = new Releases()) {
      Database source = server.createDatabase("ledger");
      Database replica = Servers.newDatabase();
      source.execute(
          TABLE,
          "CREATE TABLE days (id int PRIMARY KEY) PARTITION BY RANGE (id)",
          "CREATE TABLE monday PARTITION OF days FOR VALUES FROM (0) TO (10); INSERT INTO days VALUES (1)");
      String next =
          WRITE
              + "; CREATE TABLE tuesday PARTITION OF days FOR VALUES FROM (10) TO (20); INSERT INTO days VALUES (11)";
      try (Replication replication = start(releases, source, replica, UnaryOperator.identity())) {
        replication.assertSame();
        replication.awaitRows(replica, "SELECT count(*) > 0 FROM tidemark.definitions", "t");
        OpenTransaction unread =
            OpenTransaction.on(replica, "BEGIN; LOCK tidemark.definitions IN SHARE MODE");
        try (unread) {
          if (isApplied) {
            replication.assertSameAfter(next);
            replication.run().kill();
          } else {
            UpgradeTest.stopWithABacklog(replication, replica, next);
          }
          server.kill();
          replica.execute(
              "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity"
                  + " WHERE datname = current_database() AND application_name ^@ 'tidemark'");
        }
        releases.useThis();
        LocalCluster cluster = replication.cluster();
        String refusal = finish(cluster.command("promote", "--source-lost", "--yes"), 1);
        assertThat(refusal).contains("add: --without-table public.days");
        assertThat(replica.value("SELECT to_regclass('tidemark.promotion') IS NULL"))
            .isEqualTo("t");
        assertThat(isUpgraded(replica)).isEqualTo(!isApplied);
        if (isApplied) {
          assertThat(refusal).contains("Run the older release's");
          releases.useFirst();
          finish(cluster.command("promote", "--source-lost", "--yes"), 0);
        } else {
          // The partition's DDL was never read, so the grants are withheld.
          assertThat(
                  finish(
                      cluster.command(
                          "promote", "--source-lost", "--yes", "--without-table=public.days"),
                      1))
              .contains("Promoted at LSN", "--accept-old-grants");
          replica.execute("CREATE VIEW days AS TABLE monday UNION ALL TABLE tuesday");
        }
        assertThat(replica.value("SELECT sum(id) FROM days")).isEqualTo("12");
      }
    }
  }

  @SideBySide
  @Test
  void destroyNeedsNoUpgrade() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Releases releases = new Releases();
        Replication replication =
            start(releases, source, Servers.newDatabase(), UnaryOperator.identity())) {
      replication.assertSame();
      replication.run().kill();
      releases.useThis();

      // As a planned promotion of the older release leaves it, if it is killed early.
      String stop = "SCHEMA tidemark_stop_" + "0".repeat(32);
      source.execute("CREATE " + stop);
      replication.run().restart();
      assertThat(finish(replication.run(), 2)).contains("has stopped the source");
      assertThat(finish(replication.cluster().command("destroy", "--yes"), 1))
          .contains("has stopped the source");
      source.execute("DROP " + stop);

      finish(replication.cluster().command("destroy", "--yes"), 0);
      assertThat(source.rows("SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tidemark'"))
          .isEmpty();
    }
  }

  private static Replication start(
      Releases releases,
      Database source,
      Database replica,
      UnaryOperator<LocalCluster.Builder> choices) {
    return Replication.between(
        source, replica, cluster -> choices.apply(cluster.launcher(releases.script())));
  }

  private static List<String> storage(Database copy) {
    return copy.rows("SELECT relfilenode FROM pg_class WHERE relname ^@ 'current_' ORDER BY 1");
  }
}
