package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.promotion.Promotions.promote;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.command.promote.PromotionReport;

/** The heads and copies that a promotion does not reach. */
class SpareServersTest {
  private static final Site.Layout TWO_RACKS = new Site.Layout(1, 2, 2, false);
  private static final String TABLE = "CREATE TABLE t (k int PRIMARY KEY)";
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final String RESTARTED = "has been restarted since Tidemark last checked it";

  private record Rack(Site.Server head, Site.Server copy) {
    void halt() {
      head.postgres().halt();
      copy.postgres().halt();
    }

    void restart() {
      head.postgres().restart();
      copy.postgres().restart();
    }
  }

  @SideBySide
  @Test
  void aReplacedHeadIsNotPromotedBelowItsSuccessor() {
    try (Site site = Site.start(TWO_RACKS, Site::smallServer);
        Replication replication = Replication.between(source(), site, all -> all)) {
      List<Rack> racks = racks(replication, site);
      Rack old = racks.get(0);
      Rack next = racks.get(1);
      old.halt();
      replication.source().execute("INSERT INTO t VALUES (1)");
      replication.awaitRows(next.head().database(), COUNT, "1");
      replication.run().kill();
      old.restart();
      String[] throughOld = {
        "promote", "--source-lost", "--replica=" + old.head().database().uri(), "--yes"
      };

      assertThat(finish(replication.cluster().command(throughOld), 1))
          .contains("has been replaced", ":" + next.copy().postgres().port());

      next.halt();
      PromotionReport report = promote(replication.cluster(), throughOld[1], throughOld[2]);
      assertThat(report.text()).contains(RESTARTED, "If another head has read");
    }
  }

  @SideBySide
  @Test
  void aMachineThatIsRestoredWithItsQueuesGetsTheWarning() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres replica = Site.smallServer()) {
      Database source = sourceServer.createDatabase("source");
      source.execute(TABLE);
      try (Replication replication = Replication.between(source, replica.createDatabase("copy"))) {
        List<Disk> disks =
            List.of(
                new Disk(replica.dataFolder()), new Disk(replication.cluster().dataFolder("run")));
        replication.assertSameAfter("INSERT INTO t VALUES (1)");
        replication.run().kill();
        replica.stop();
        disks.forEach(Disk::keepImage);
        replica.restart();
        replication.run().restart();
        source.execute("INSERT INTO t VALUES (2)");
        replication.awaitRows(replication.replica(), COUNT, "2");
        replication.run().kill();
        sourceServer.halt();
        replica.halt();
        disks.forEach(Disk::restoreImage);
        replica.restart();

        assertThat(promote(replication.cluster(), "--source-lost").text()).contains(RESTARTED);
      }
    }
  }

  /** The second site keeps the node running. */
  @SideBySide
  @Test
  void theSpareHeadOfAPromotedSiteStaysClosedUntilThatIsEmptied() {
    Database source = source();
    try (Site site = Site.start(TWO_RACKS, Site::smallServer);
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            new Replication(
                source,
                other.heads().get(0).database(),
                Replication.usual(LocalCluster.between(source.uri(), site)).site(other).start())) {
      List<Rack> racks = racks(replication, site);
      Rack promoted = racks.get(0);
      Database spare = racks.get(1).head().database();
      racks.get(1).halt();
      promote(replication.cluster(), "--source-lost", "--site=main");
      eventually(() -> assertThat(replication.run().log()).contains("has been promoted"));
      racks.get(1).restart();
      assertStaysClosed(replication, spare, 0);

      replication.run().kill();
      promoted.halt();
      int seen = replication.run().log().length();
      replication.run().restart();
      assertStaysClosed(replication, spare, seen);

      replication.run().kill();
      promoted.head().wipe();
      promoted.copy().wipe();
      promoted.restart();
      replication.run().restart();
      eventually(
          () ->
              assertThat(site.heads()).anyMatch(head -> refusal(head.database(), COUNT).isEmpty()));
    }
  }

  private static void assertStaysClosed(Replication replication, Database spare, int seen) {
    eventually(
        () ->
            assertThat(
                    replication.run().log().substring(seen).contains("stays closed")
                        || refusal(spare, COUNT).isEmpty())
                .isTrue());
    assertThat(refusal(spare, COUNT)).isEqualTo("40001");
    assertThat(spare.value("SHOW transaction_read_only")).isEqualTo("on");
  }

  private static Database source() {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    return source;
  }

  /** The active head with the copy that it reads, and then the others. */
  private static List<Rack> racks(Replication replication, Site site) {
    eventually(() -> assertThat(replication.run().log()).contains("is built"));
    List<Site.Server> active = new ArrayList<>();
    eventually(
        () -> {
          site.heads().stream()
              .filter(head -> refusal(head.database(), COUNT).isEmpty())
              .forEach(active::add);
          assertThat(active).isNotEmpty();
        });
    Site.Server head = active.get(0);
    replication.awaitRows(
        head.database(), "SELECT count(*) FROM pg_foreign_server WHERE srvname ~ 'probe'", "2");
    String options =
        head.database()
            .value("SELECT srvoptions FROM pg_foreign_server WHERE srvname = 'tidemark_0'");
    int read = options.contains("port=" + site.copies().get(0).postgres().port()) ? 0 : 1;
    return List.of(
        new Rack(head, site.copies().get(read)),
        new Rack(site.heads().get(1 - site.heads().indexOf(head)), site.copies().get(1 - read)));
  }
}
