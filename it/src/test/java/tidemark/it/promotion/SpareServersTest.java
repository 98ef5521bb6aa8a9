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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
  private static final String OTHERS_STOPPED = "--others-stopped";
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
      assertThat(finish(replication.cluster().command(throughOld), 1))
          .contains(OTHERS_STOPPED, ":" + next.copy().postgres().port());
      PromotionReport report =
          promote(replication.cluster(), throughOld[1], throughOld[2], OTHERS_STOPPED);
      assertThat(report.text()).contains(RESTARTED, "If another head has read");
    }
  }

  /** A resync of all tables fills the first copy anew, which is the old head's or the other's. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norWhileACopyIsFilledAnew(int copyOfOldHead) {
    try (Site site = Site.start(TWO_RACKS, Site::smallServer);
        Replication replication = Replication.between(source(), site, all -> all)) {
      List<Rack> racks = racks(replication, site);
      if (!racks.get(0).copy().equals(site.copies().get(copyOfOldHead))) {
        racks.get(0).halt();
        replication.awaitRows(racks.get(1).head().database(), COUNT, "0");
        racks.get(0).restart();
        racks = List.of(racks.get(1), racks.get(0));
      }
      Rack old = racks.get(0);
      Rack next = racks.get(1);
      old.halt();
      replication.source().execute("INSERT INTO t VALUES (1)");
      replication.awaitRows(next.head().database(), COUNT, "1");
      replication.run().kill();
      if (copyOfOldHead == 0) {
        old.copy().postgres().restart();
      }
      Database refilled = site.copies().get(0).database();
      refilled.execute(FormerStateTest.HOLD_UP_SYNC, FormerStateTest.REQUEST);
      replication.run().restart();
      eventually(
          () ->
              assertThat(refilled.rows(FormerStateTest.HELD_UP))
                  .as(replication.cluster()::logTails)
                  .isNotEmpty());
      replication.run().kill();
      old.halt();
      old.restart();
      String named = ":" + next.copy().postgres().port();
      LocalCluster cluster = replication.cluster();

      for (String last : List.of("--dry-run", "--yes")) {
        assertThat(finish(cluster.command("promote", "--source-lost", through(old), last), 1))
            .contains("been replaced", named);
      }

      next.halt();
      assertThat(finish(cluster.command("promote", "--source-lost", through(old), "--yes"), 1))
          .contains(OTHERS_STOPPED, named);
      assertThat(promote(cluster, "--source-lost", through(old), OTHERS_STOPPED).text())
          .contains("If another head has read");
    }
  }

  @SideBySide
  @Test
  void aReplacedHeadIsNotPromotedBesideItsPromotedSuccessor() {
    try (Site site = Site.start(TWO_RACKS, Site::smallServer);
        Replication replication = Replication.between(source(), site, all -> all)) {
      List<Rack> racks = racks(replication, site);
      racks.get(0).halt();
      replication.source().execute("INSERT INTO t VALUES (1)");
      replication.awaitRows(racks.get(1).head().database(), COUNT, "1");
      replication.run().kill();
      promote(replication.cluster(), "--source-lost", through(racks.get(1)), OTHERS_STOPPED);
      racks.get(0).restart();

      assertThat(
              finish(
                  replication
                      .cluster()
                      .command("promote", "--source-lost", through(racks.get(0)), "--yes"),
                  1))
          .contains("has been promoted already");
    }
  }

  @SideBySide
  @Test
  void theOnlyHeadLeftIsPromotedThoughSomeChannelsAreAhead() throws SQLException {
    Database source = source();
    source.execute("CREATE TABLE held (k int PRIMARY KEY)");
    try (Site site = Site.start(TWO_RACKS, Site::smallServer);
        Replication replication =
            Replication.between(
                source, site, all -> all.plan(Map.of("public.held", "0", "public.t", "1")))) {
      List<Rack> racks = racks(replication, site);
      Rack old = racks.get(0);
      Rack next = racks.get(1);
      old.head().postgres().halt();
      source.execute("INSERT INTO t VALUES (1)");
      replication.awaitRows(next.head().database(), COUNT, "1");
      Database read = old.copy().database();
      Database other = next.copy().database();
      try (Connection first = other.connect();
          Connection second = read.connect()) {
        hold(first, other);
        source.execute("INSERT INTO held VALUES (1)");
        Promotions.awaitStored(read, "held", "k = 1");
        replication.awaitRows(
            read, "SELECT min(resolved_lsn) >= max(applied_lsn) FROM tidemark_data.channel", "t");
        hold(second, read);
        source.execute("BEGIN; INSERT INTO held VALUES (2); INSERT INTO t VALUES (2); COMMIT");
        Promotions.awaitStored(other, "t", "k = 2");
        replication.run().kill();
        next.head().postgres().halt();
        for (Database copy : List.of(read, other)) {
          copy.execute(
              "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ~ '^tidemark '");
        }
      }
      old.head().postgres().restart();

      promote(replication.cluster(), "--source-lost", through(old));
      assertThat(read.rows("TABLE t")).containsExactly("1");
    }
  }

  private static void hold(Connection connection, Database copy) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("BEGIN; LOCK " + currentTable(copy, "held") + " IN SHARE MODE");
    }
  }

  @SideBySide
  @Test
  void aSiteOpensAgainOnceItsPromotedCopyIsEmptied() {
    Database source = source();
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Site other = Site.start("other", TWO_RACKS, Site::smallServer);
        Replication replication =
            new Replication(
                source,
                site.heads().get(0).database(),
                Replication.usual(LocalCluster.between(source.uri(), site)).site(other).start())) {
      List<Rack> racks = racks(replication, other);
      Site.Server drilled = racks.get(1).copy();
      eventually(
          () ->
              assertThat(
                      refusal(
                          drilled.database(),
                          "SELECT 1 / count(*) FROM tidemark_data.setup WHERE setup IS NOT NULL"))
                  .isEmpty());
      promote(
          replication.cluster(),
          "--source-lost",
          "--others-stopped",
          "--replica=" + drilled.database().uri());
      eventually(() -> assertThat(replication.run().log()).contains("stays closed"));
      drilled.postgres().halt();
      drilled.wipe();
      drilled.postgres().restart();
      source.execute("INSERT INTO t VALUES (1)");

      eventually(
          () ->
              assertThat(other.heads())
                  .anyMatch(
                      head -> refusal(head.database(), "SELECT 1 / count(*) FROM t").isEmpty()));
    }
  }

  private static String through(Rack rack) {
    return "--replica=" + rack.head().database().uri();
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
      assertThat(
              finish(
                  replication.cluster().command("promote", "--source-lost", "--site=main", "--yes"),
                  1))
          .contains(OTHERS_STOPPED);
      promote(replication.cluster(), "--source-lost", "--site=main", OTHERS_STOPPED);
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
    assertThat(spare.startsReadOnly()).isTrue();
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
