package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.promotion.Promotions.promote;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A site that waits for a closed table keeps the state in which every table was whole. */
class WaitingSiteTest {
  private static final String[] SCHEMA = {
    "CREATE TABLE holds (id int PRIMARY KEY); INSERT INTO holds SELECT generate_series(1, 100)",
    "CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates SELECT generate_series(1, 10)",
    "CREATE TABLE ticks (id serial PRIMARY KEY)"
  };
  private static final String CLOSE = "ALTER TABLE holds ADD _tm_unfit int";
  private static final String TICK = "INSERT INTO ticks DEFAULT VALUES";
  private static final String TICKS = "SELECT count(*) FROM ticks";
  private static final String STATE =
      "SELECT (SELECT count(*) FROM holds), (SELECT sum(id) FROM rates), (%s)".formatted(TICKS);
  private static final String WHOLE = "100|55|0";
  private static final String QUEUES = "SELECT queues FROM tidemark_data.setup";
  private static final Site.Layout TWO_SHARDS = new Site.Layout(2, 1, 1, false);

  @SideBySide
  @Test
  void aServerKeepsItWithNewQueues() {
    keepsItWithNewQueues(Site.Layout.ONE_SERVER);
  }

  @SideBySide
  @Test
  void shardsKeepItWithNewQueues() {
    keepsItWithNewQueues(TWO_SHARDS);
  }

  private static void keepsItWithNewQueues(Site.Layout layout) {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(layout, Site::smallServer);
        Replication replication = waiting(sourceServer, site)) {
      applyBeyondAClosing(replication, site);
      Database copy = site.copies().get(0).database();
      String queues = copy.value(QUEUES);
      loseQueues(replication);
      eventually(() -> assertThat(copy.value(QUEUES)).isNotEqualTo(queues));
      replication.awaitRows(readers(site), STATE, WHOLE);
      promote(replication.cluster(), "--source-lost", "--at-last-whole");
      assertThat(site.copies().get(0).database().value(STATE)).isEqualTo(WHOLE);
    }
  }

  @SideBySide
  @Test
  void aServerKeepsItThroughResyncsThatLeaveATableClosed() {
    keepsItThroughResyncs(Site.Layout.ONE_SERVER);
  }

  @SideBySide
  @Test
  void shardsKeepItThroughResyncsThatLeaveATableClosed() {
    keepsItThroughResyncs(TWO_SHARDS);
  }

  private static void keepsItThroughResyncs(Site.Layout layout) {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(layout, Site::smallServer);
        Replication replication = waiting(sourceServer, site)) {
      applyBeyondAClosing(replication, site);
      resyncAll(replication, site);
      replication
          .source()
          .execute(
              TICK,
              "ALTER TABLE rates ALTER id TYPE int USING id + 100",
              "ALTER TABLE ticks RENAME TO tocks");
      awaitApplied(replication, site);
      resyncAll(replication, site);
      sourceServer.halt();

      assertThat(finish(replication.cluster().command("promote", "--source-lost", "--yes"), 1))
          .contains("being filled anew", "--replica");
      String only = "--replica=" + readers(site).uri();
      assertThat(
              finish(replication.cluster().command("promote", "--source-lost", "--yes", only), 1))
          .contains("add: --at-last-whole", "add: --without-table public.holds");
      assertThat(readers(site).value("SELECT to_regclass('tidemark.promotion') IS NULL"))
          .isEqualTo("t");
      promote(
          replication.cluster(),
          "--source-lost",
          "--at-last-whole",
          "--replica=" + readers(site).uri());
      assertThat(site.copies().get(0).database().value(STATE)).isEqualTo(WHOLE);
    }
  }

  @SideBySide
  @Test
  void theFormerStateIsDroppedOnceTheTableHasOpened() {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = waiting(sourceServer, site)) {
      replication.awaitRows(readers(site), STATE, WHOLE);
      replication.source().execute(CLOSE, TICK);
      assertThat(finish(replication.cluster().command("resync", "--all", "--yes"), 1))
          .contains("waits for some that are closed", "public.holds");

      replication.source().execute("ALTER TABLE holds DROP _tm_unfit");
      replication.awaitRows(readers(site), STATE, "100|55|1");
      replication.awaitRows(readers(site), "SELECT count(*) FROM tidemark_data.former", "0");
    }
  }

  @SideBySide
  @Test
  void aTableThatOpensAboveTheWaitIsStillListed() {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = waiting(sourceServer, site)) {
      String listed = "SELECT name, cause = 'changed_ahead' FROM tidemark.closed_tables ORDER BY 1";
      replication.awaitRows(readers(site), STATE, WHOLE);
      replication.source().execute("CREATE TABLE late (id int PRIMARY KEY, _tm_unfit int)");
      replication.awaitRows(readers(site), listed, "public.late|f");

      replication.source().execute(CLOSE, "ALTER TABLE late DROP _tm_unfit");

      replication.awaitRows(readers(site), listed, "public.holds|f", "public.late|t");
      assertThat(Replication.refusal(readers(site), "TABLE late")).isEqualTo("40001");
      replication.source().execute("ALTER TABLE holds DROP _tm_unfit");
      replication.awaitRows(readers(site), "SELECT count(*) FROM tidemark.closed_tables", "0");
    }
  }

  /** The resync leaves the spare on the earlier queues, whose gate is gone. */
  @SideBySide
  @Test
  void aSpareThatAResyncLeftBehindDoesNotHideIt() {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication = waiting(sourceServer, site)) {
      eventually(() -> assertThat(replication.run().log()).contains("is built"));
      applyBeyondAClosing(replication, site);
      resyncAll(replication, site.copies().subList(0, 1));
      sourceServer.halt();

      assertThat(finish(replication.cluster().command("promote", "--source-lost", "--yes"), 1))
          .contains("being filled anew", "--replica");
      String promoted =
          promote(
                  replication.cluster(),
                  "--source-lost",
                  "--at-last-whole",
                  "--replica=" + readers(site).uri())
              .writeTo();
      assertThat(
              site.copies().stream()
                  .map(Site.Server::database)
                  .filter(copy -> copy.uri().equals(promoted))
                  .map(copy -> copy.value(STATE)))
          .containsExactly(WHOLE);
    }
  }

  private static void resyncAll(Replication replication, Site site) {
    resyncAll(replication, site.copies());
  }

  /** The command itself would go on looking at the closed table for a while. */
  private static void resyncAll(Replication replication, List<Site.Server> copies) {
    Database first = copies.get(0).database();
    String filled = "SELECT queues <> %s FROM tidemark_data.setup".formatted(first.value(QUEUES));
    ChildProcess resync = replication.cluster().command("resync", "--all", "--yes");
    replication.awaitRows(first, filled + " WHERE setup IS NOT NULL", "t");
    for (Site.Server copy : copies) {
      replication.awaitRows(copy.database(), "SELECT gate_term > 0 FROM tidemark.consistent", "t");
    }
    resync.kill();
  }

  /** The first copy is the one that a promotion takes if nothing speaks against it. */
  @SideBySide
  @Test
  void aPromotionTakesTheCopyThatHasIt() {
    try (Postgres sourceServer = Site.smallServer();
        Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication = waiting(sourceServer, site)) {
      eventually(() -> assertThat(replication.run().log()).contains("is built"));
      applyBeyondAClosing(replication, site);
      Site.Server spare = site.copies().get(1);
      Site.Server first = site.copies().get(0);
      first.postgres().halt();
      first.wipe();
      first.postgres().restart();
      replication.source().execute(TICK);
      awaitApplied(replication, site);
      sourceServer.halt();

      promote(replication.cluster(), "--source-lost", "--at-last-whole");
      assertThat(spare.database().value(STATE)).isEqualTo(WHOLE);
    }
  }

  @SideBySide
  @Test
  void aSecondServerIsRebuiltOnlyOnceTheTableIsOpen() {
    try (Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication = withNewQueuesWhileTheOtherWaits(site, other)) {
      replication.awaitRows(readers(other), STATE, WHOLE);
      replication.source().execute("ALTER TABLE holds DROP _tm_unfit");
      replication.awaitRows(readers(other), STATE, "100|55|2");
    }
  }

  @SideBySide
  @Test
  void aSecondSiteOfShardsKeepsItWithNewQueues() {
    try (Site site = Site.start(TWO_SHARDS, Site::smallServer);
        Site other = Site.start("other", TWO_SHARDS, Site::smallServer);
        Replication replication = withNewQueuesWhileTheOtherWaits(site, other)) {
      replication.run().kill();
      promote(
          replication.cluster(),
          "--source-lost",
          "--at-last-whole",
          "--replica=" + readers(other).uri());
      assertThat(other.copies().get(0).database().value(STATE)).isEqualTo(WHOLE);
    }
  }

  /** Returns once the gate has decided about the other site's rebuild. */
  private static Replication withNewQueuesWhileTheOtherWaits(Site site, Site other) {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    Replication replication =
        new Replication(
            source,
            readers(site),
            Replication.continuing(cluster(source, site))
                .site(other)
                .set("sites.other.on-closed-table", "wait")
                .start());
    try {
      replication.awaitRows(readers(other), STATE, WHOLE);
      source.execute(CLOSE, TICK);
      replication.awaitRows(readers(site), TICKS, "1");
      Database copy = other.copies().get(0).database();
      String queues = copy.value(QUEUES);
      loseQueues(replication);
      source.execute(TICK);
      replication.awaitRows(readers(site), TICKS, "2");
      eventually(
          () ->
              assertThat(
                      replication.run().log().contains("in which no table is closed")
                          || !copy.rows(QUEUES + " WHERE queues <> " + queues).isEmpty())
                  .isTrue());
      return replication;
    } catch (RuntimeException | AssertionError e) {
      replication.close();
      throw e;
    }
  }

  private static Replication waiting(Postgres sourceServer, Site site) {
    Database source = sourceServer.createDatabase("source");
    source.execute(SCHEMA);
    return new Replication(source, readers(site), cluster(source, site).start());
  }

  private static LocalCluster.Builder cluster(Database source, Site site) {
    return Replication.usual(LocalCluster.between(source.uri(), site)).channels(4);
  }

  /** The site applies because the new rows of another table arrive. */
  private static void applyBeyondAClosing(Replication replication, Site site) {
    Database source = replication.source();
    replication.awaitRows(readers(site), STATE, WHOLE);
    source.execute(CLOSE, TICK, "ALTER TABLE rates ALTER id TYPE bigint USING id + 100");
    String released =
        "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE NOT temporary"
            .formatted(replication.sourceLsn());
    awaitApplied(replication, site);
    eventually(() -> assertThat(source.value(released)).isEqualTo("t"));
  }

  private static void awaitApplied(Replication replication, Site site) {
    Lsn end = replication.sourceLsn();
    site.copies().forEach(copy -> awaitApplied(end, copy));
  }

  private static void awaitApplied(Lsn lsn, Site.Server copy) {
    String applied = "SELECT durable_lsn >= %d FROM tidemark.consistent".formatted(lsn.bits());
    eventually(
        () -> {
          assertThat(Replication.refusal(copy.database(), applied)).isEmpty();
          assertThat(copy.database().rows(applied)).containsExactly("t");
        });
  }

  private static void loseQueues(Replication replication) {
    replication.run().kill();
    new Disk(replication.cluster().dataFolder("run")).erase();
    replication.run().restart();
  }

  private static Database readers(Site site) {
    return site.heads().get(0).database();
  }
}
