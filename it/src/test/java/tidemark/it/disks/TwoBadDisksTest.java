package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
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
        eventually(
            () ->
                assertThat(Lsn.parse(cluster.status().path("gate_lsn").asText("0/0")))
                    .isGreaterThanOrEqualTo(written));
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
                "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE database = current_database()"));
  }
}
