package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.promotion.Promotions.promote;

import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

/** What a promotion makes of a replicator that is not ready for it. */
class BeforeTheDrainTest {
  private static final String TABLE =
      "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)";

  @SideBySide
  @Test
  void aPlannedOneDoesNotSetOffAResyncThatWasAskedFor() {
    try (Replication replication = Replication.of(TABLE)) {
      replication.catchUp();
      replication.run().kill();
      finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);

      assertThat(finish(replication.cluster().command("promote", "--yes"), 1))
          .contains("a resync of all tables has been requested");
      assertThat(replication.replica().rows("TABLE t")).containsExactly("1");

      replication.source().execute("INSERT INTO t VALUES (2)");
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      promote(replication.cluster());
      assertThat(replication.replica().rows("TABLE t ORDER BY k")).containsExactly("1", "2");
    }
  }

  /**
   * The gate comes late, and capture never. Without its directory the command does not run the
   * gate.
   */
  @SideBySide
  @Test
  void aPlannedOneCountsItsTimeFromTheLastStepOfAStart() {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), all -> all.shape(ClusterShape.SMALL))) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      cluster.node("capture1").pause();
      cluster.node("gate1").kill();
      FileUtils.deleteQuietly(cluster.dataFolder("gate1").toFile());
      source.execute("INSERT INTO t VALUES (2)");

      ChildProcess promote = cluster.command("promote", "--yes");
      eventually(() -> assertThat(promote.log()).contains("No gate answers"));
      Wait.sleep(Duration.ofSeconds(2));
      long restarted = System.nanoTime();
      cluster.node("gate1").restart();

      assertThat(finish(promote, 1)).contains("the replica is stalled");
      assertThat(Duration.ofNanos(System.nanoTime() - restarted))
          .as(promote::log)
          .isGreaterThan(Duration.ofSeconds(40));
    }
  }

  @SideBySide
  @Test
  void aHeadThatWasNeverActiveSaysSo() {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site site = Site.start(new Site.Layout(1, 1, 2, false), Site::smallServer);
        Replication replication = Replication.between(source, site, all -> all)) {
      replication.catchUp();
      for (Site.Server head : site.heads()) {
        replication.awaitRows(head.database(), "SELECT to_regclass('public.t') IS NOT NULL", "t");
      }
      replication.run().kill();
      Database spare =
          site.heads().stream()
              .map(Site.Server::database)
              .filter(head -> head.value("SELECT epoch FROM tidemark.consistent").equals("0"))
              .findAny()
              .orElseThrow();

      ChildProcess promote =
          replication
              .cluster()
              .command("promote", "--yes", "--source-lost", "--replica=" + spare.uri());
      assertThat(finish(promote, 1)).contains("knows no copies", "--config");
    }
  }
}
