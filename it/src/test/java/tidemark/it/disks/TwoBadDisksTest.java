package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tidemark.it.fixture.Replication.eventually;

import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

/** Two of three queue nodes acknowledge frames and lose them. The source still has that WAL. */
class TwoBadDisksTest {
  private static final ClusterShape SHAPE =
      ClusterShape.parse("3xcoordination+queue,capture+gate+apply");

  @SideBySide
  @Test
  void framesThatTheReplicaLacksAreReadAgain() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer, server)) {
      LocalCluster cluster = replication.cluster();
      cluster.node("queue3").kill();
      try (ReplicaLock unused = ReplicaLock.onTable(replication.replica(), "t")) {
        replication.source().execute("INSERT INTO t VALUES (1)");
        Lsn written = replication.sourceLsn();
        eventually(() -> assertThat(gate(cluster)).isGreaterThanOrEqualTo(written));
        assertThat(Wait.until(Duration.ofSeconds(3), () -> released(replication).covers(written)))
            .as("the WAL is released")
            .isFalse();
        cluster.nodes().forEach(ChildProcess::kill);
        server.halt();
      }
      server.restart();
      restartWithTwoEmptyDisks(cluster);
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
    }
  }

  @SideBySide
  @Test
  void queuesThatEndBeforeTheReplicaAreReplaced() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer, server)) {
      LocalCluster cluster = replication.cluster();
      cluster.node("queue3").kill();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      Lsn written = replication.sourceLsn();
      eventually(() -> assertThat(released(replication)).isGreaterThanOrEqualTo(written));
      cluster.nodes().forEach(ChildProcess::kill);
      restartWithTwoEmptyDisks(cluster);
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
    }
  }

  /** A site that is down holds the slot back, so only the cursors show what is lost. */
  @SideBySide
  @Test
  void queuesThatEndBeforeTheReplicasCursorsAreReplaced() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = start(sourceServer, server, it -> it.site(other))) {
      LocalCluster cluster = replication.cluster();
      Site.Server down = other.servers().get(0);
      eventually(() -> assertThat(Replication.refusal(down.database(), "TABLE t")).isEmpty());
      down.postgres().stop();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      cluster.node("queue3").kill();
      // Each round is a frame on every channel. Read again, they make fewer.
      for (int from = 100; from < 1000; from += 100) {
        replication.assertSameAfter(
            "INSERT INTO t SELECT generate_series(%d, %d)".formatted(from, from + 99));
      }
      cluster.nodes().forEach(ChildProcess::kill);
      restartWithTwoEmptyDisks(cluster);
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  /** The first site is away meanwhile, so neither the slot nor its cursors show anything. */
  @SideBySide
  @Test
  void queuesThatEndBeforeAnotherSitesCursorsAreReplaced() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = start(sourceServer, server, it -> it.site(other))) {
      LocalCluster cluster = replication.cluster();
      Database ahead = other.servers().get(0).database();
      awaitRows(replication, ahead);
      server.stop();
      cluster.node("queue3").kill();
      for (int from = 100; from < 1000; from += 100) {
        replication
            .source()
            .execute("INSERT INTO t SELECT generate_series(%d, %d)".formatted(from, from + 99));
        awaitRows(replication, ahead);
      }
      cluster.nodes().forEach(ChildProcess::kill);
      server.restart();
      restartWithTwoEmptyDisks(cluster);
      replication.source().execute("INSERT INTO t VALUES (3)");
      awaitRows(replication, ahead);
      awaitRows(replication, replication.replica());
    }
  }

  @SideBySide
  @Test
  void tablesAreCopiedAgainIfTheSourceHasReleasedTheLostFrames() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer, server)) {
      LocalCluster cluster = replication.cluster();
      Database source = replication.source();
      cluster.node("queue3").kill();
      server.stop();
      source.execute("INSERT INTO t VALUES (1)");
      Lsn written = replication.sourceLsn();
      // A quarter of this is kept for the replica.
      source.execute(
          "ALTER SYSTEM SET max_slot_wal_keep_size = '200MB'", "SELECT pg_reload_conf()");
      for (int segment = 0; segment < 7; segment++) {
        source.execute("SELECT pg_logical_emit_message(true, '', '')", "SELECT pg_switch_wal()");
        Lsn end = replication.sourceLsn();
        eventually(() -> assertThat(gate(cluster)).isGreaterThanOrEqualTo(end));
      }
      eventually(() -> assertThat(released(replication)).isGreaterThanOrEqualTo(written));
      cluster.nodes().forEach(ChildProcess::kill);
      server.restart();
      restartWithTwoEmptyDisks(cluster);
      source.execute("INSERT INTO t VALUES (2)");
      awaitRows(replication, replication.replica());
    }
  }

  /** ZooKeeper loses nothing, and lists closed ledgers that no bookie has. */
  @SideBySide
  @Test
  void queuesWhoseLedgersAreOnNoBookieAreReplaced() {
    ClusterShape shape = ClusterShape.parse("coordination,3xqueue,capture+gate+apply");
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer, server, it -> it.shape(shape))) {
      LocalCluster cluster = replication.cluster();
      cluster.node("queue3").kill();
      server.stop();
      for (int key = 1; key <= 2; key++) {
        cluster.node("capture1").kill(); // Its successor closes the ledgers.
        cluster.node("capture1").restart();
        replication.source().execute("INSERT INTO t VALUES (" + key + ")");
        Lsn written = replication.sourceLsn();
        eventually(() -> assertThat(gate(cluster)).isGreaterThanOrEqualTo(written));
      }
      cluster.nodes().forEach(ChildProcess::kill);
      server.restart();
      restartWithTwoEmptyDisks(cluster);
      awaitRows(replication, replication.replica());
    }
  }

  /** The one that is left cannot say where the open ledgers end. */
  @SideBySide
  @Test
  void queuesWhoseBookiesHaveLeftTheFileAreReplaced() {
    ClusterShape shape = ClusterShape.parse("coordination,3xqueue,capture+gate+apply");
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer, server, it -> it.shape(shape))) {
      LocalCluster cluster = replication.cluster();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      cluster.nodes().forEach(ChildProcess::kill);
      replication.source().execute("INSERT INTO t VALUES (2)");

      List.of("queue2", "queue3").forEach(cluster::removeDead);
      cluster.nodes().forEach(ChildProcess::restart);

      awaitRows(replication, replication.replica());
    }
  }

  private static void awaitRows(Replication replication, Database copy) {
    String query = "SELECT count(*) || ' ' || coalesce(sum(k), 0) FROM t";
    String expected = replication.source().value(query);
    await()
        .atMost(Replication.TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () ->
                assertThat(copy.value(query))
                    .as(replication.cluster()::logTails)
                    .isEqualTo(expected));
  }

  private static Lsn gate(LocalCluster cluster) {
    return Lsn.parse(cluster.status().path("gate_lsn").asText("0/0"));
  }

  private static Replication start(Postgres sourceServer, Postgres server) {
    return start(sourceServer, server, UnaryOperator.identity());
  }

  private static Replication start(
      Postgres sourceServer, Postgres server, UnaryOperator<LocalCluster.Builder> choices) {
    Database source = sourceServer.createDatabase("source");
    source.execute("CREATE TABLE t (k int PRIMARY KEY)");
    Replication replication =
        Replication.between(
            source, server.createDatabase("replica"), it -> choices.apply(it.shape(SHAPE)));
    replication.catchUp();
    // A ledger from before the third bookie was up would be gone altogether.
    eventually(
        () -> {
          try (LedgerListing listing = new LedgerListing(replication.cluster().config())) {
            assertThat(listing.everyLedgerIsOn("queue1", "queue2", "queue3")).isTrue();
          }
        });
    return replication;
  }

  private static void restartWithTwoEmptyDisks(LocalCluster cluster) {
    List.of("queue1", "queue2").forEach(name -> new Disk(cluster.dataFolder(name)).erase());
    cluster.nodes().forEach(ChildProcess::restart);
  }

  private static Lsn released(Replication replication) {
    return Lsn.parse(
        replication
            .source()
            .value(
                "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE database = current_database() AND NOT temporary"));
  }
}
