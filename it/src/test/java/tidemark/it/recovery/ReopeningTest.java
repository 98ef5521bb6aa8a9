package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.Rebuilds.cluster;
import static tidemark.it.recovery.Rebuilds.replicate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;

/** A server that restarts answers as soon as it has what was published, and never with less. */
class ReopeningTest {
  private static final String TABLE =
      "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)";
  private static final String ALL = "SELECT k FROM t ORDER BY k";

  /** Longer than any of these servers takes to open when it may. */
  private static final Duration STAYS_CLOSED = Duration.ofSeconds(3);

  @SideBySide
  @Test
  void aServerOrAHeadDoesNotWaitForTheBacklog() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site first = Site.start(new Site.Layout(1, 1, 2, false), Site::smallServer);
        Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer);
        Scratch backups = Scratch.create("backups");
        Replication replication =
            replicate(
                source,
                first,
                cluster(source.uri(), first)
                    .site(second)
                    .shape(ClusterShape.parse("coordination+queue+capture+gate,apply")))) {
      Site.Server single = second.servers().get(0);
      awaitRows(second, "1");
      backUp(single, backups);
      source.execute("INSERT INTO t VALUES (2)");
      awaitRows(first, "1", "2");
      awaitRows(second, "1", "2");

      // Nothing of this backlog can be applied.
      replication.cluster().node("apply1").kill();
      source.execute("INSERT INTO t VALUES (3)");
      Lsn backlog = replication.sourceLsn();
      eventually(
          () ->
              assertThat(Lsn.parse(replication.cluster().status().get("gate_lsn").asText()))
                  .isGreaterThanOrEqualTo(backlog));
      single.postgres().restart();
      first.heads().forEach(head -> head.postgres().restart());
      awaitRows(first, "1", "2");
      awaitRows(second, "1", "2");

      restore(single, backups);
      assertStaysClosed(single);
      replication.cluster().node("apply1").restart();
      awaitRows(second, "1", "2", "3");
    }
  }

  @SideBySide
  @Test
  void aSiteThatHasLostTheGateOpensAgainUnlessItHasLostRows() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site sharded = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer);
        Scratch backups = Scratch.create("backups");
        Replication replication =
            replicate(
                source,
                sharded,
                cluster(source.uri(), sharded)
                    .site(second)
                    .shape(ClusterShape.parse("coordination+queue+capture+gate,2xapply"))
                    .set("nodes.apply1.site", "main")
                    .set("nodes.apply2.site", "second"))) {
      Site.Server head = sharded.heads().get(0);
      Site.Server single = second.servers().get(0);
      awaitRows(sharded, "1");
      awaitRows(second, "1");
      awaitFollowing(replication.cluster());
      backUp(single, backups);
      // The head comes last, so that the copies' backups have its fence and not a later one.
      sharded.copies().forEach(copy -> backUp(copy, backups));
      awaitRows(sharded, "1");
      backUp(head, backups);
      awaitRows(sharded, "1");

      // The copies get ahead of the head, also in their schema.
      head.postgres().stop();
      source.execute("INSERT INTO t VALUES (2); ALTER TABLE t ADD COLUMN v int");
      awaitRows(second, "1", "2");
      String caughtUp =
          "SELECT EXISTS (SELECT FROM tidemark_data.shard_is_current WHERE since = pg_postmaster_start_time()) AND lsn >= %d FROM tidemark.consistent"
              .formatted(replication.sourceLsn().bits());
      sharded
          .copies()
          .forEach(
              copy -> eventually(() -> assertThat(copy.database().value(caughtUp)).isEqualTo("t")));
      replication.cluster().node("queue1").kill();
      replication.cluster().node("apply1").restart(); // It needs no memory, and no ZooKeeper.

      head.postgres().restart();
      awaitRows(sharded, "1", "2");
      assertThat(head.database().rows("SELECT count(v) FROM t")).containsExactly("0");
      eventually(
          () ->
              assertThat(
                      single
                          .database()
                          .value("SELECT count(published) FROM tidemark_data.site_node"))
                  .isEqualTo("1"));
      single.postgres().restart();
      awaitRows(second, "1", "2");

      restore(single, backups);
      sharded.servers().forEach(server -> server.postgres().stop());
      for (Site.Server server : sharded.servers()) {
        restore(server, backups);
      }
      assertStaysClosed(head, single);
      // Restored copies refuse a head for some seconds anyway, so look at the head itself too.
      assertThat(
              head.database()
                  .rows("SELECT FROM tidemark.serving WHERE since = pg_postmaster_start_time()"))
          .isEmpty();
    }
  }

  @SideBySide
  @Test
  void aServerThatWaitsForAClosedTableOpensAgainWithoutAGate() {
    Database source = Servers.newDatabase();
    source.execute(
        TABLE, "CREATE TABLE unfit (k int PRIMARY KEY)", "CREATE TABLE other (k int PRIMARY KEY)");
    try (Site first = Site.start(Site.Layout.ONE_SERVER, Site::smallServer);
        Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            replicate(
                source,
                first,
                cluster(source.uri(), first)
                    .site(second)
                    .shape(ClusterShape.parse("coordination+queue+capture+gate,2xapply"))
                    .set("on-closed-table", "continue")
                    .set("sites.second.on-closed-table", "wait")
                    .set("nodes.apply2.site", "second"))) {
      Site.Server single = second.servers().get(0);
      awaitRows(second, "1");
      source.execute(
          "ALTER TABLE unfit ADD _tm_unfit int",
          "INSERT INTO t VALUES (2)",
          "INSERT INTO other VALUES (1)");
      // The site has to apply beyond what it shows, or this other table could not open.
      Commands.finish(replication.cluster().command("resync", "other"), 0);
      awaitTrue(single, "SELECT durable_lsn > lsn + 1 FROM tidemark.consistent");
      replication.cluster().node("queue1").kill();
      awaitTrue(single, "SELECT count(published) = 1 FROM tidemark_data.site_node");

      single.postgres().restart();

      awaitRows(second, "1");
    }
  }

  /** The copies say which head the gate's file has, and the apply node's file may have another. */
  @SideBySide
  @Test
  void aHeadFromAnEarlierEpochOpensWithoutAGateIfTheCopiesKnowItAsTheOnlyOne() throws IOException {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
        Scratch backups = Scratch.create("backups");
        Replication replication =
            replicate(
                source,
                site,
                cluster(source.uri(), site)
                    .shape(ClusterShape.parse("coordination+queue+capture+gate,apply"))
                    .set("nodes.apply1.site", "main"))) {
      Site.Server head = site.heads().get(0);
      Site.Server copy = site.copies().get(0);
      awaitRows(site, "1");
      backUp(head, backups);
      source.execute("INSERT INTO t VALUES (2)");
      awaitRows(site, "1", "2");
      awaitTrue(copy, "SELECT EXISTS (TABLE tidemark_data.shard_is_current)");
      replication.cluster().node("queue1").kill();
      copy.database().execute("UPDATE tidemark_data.shard SET reopens = 'other' || reopens");

      restore(head, backups);
      assertStaysClosed(head);

      copy.database().execute("UPDATE tidemark_data.shard SET reopens = substr(reopens, 6)");
      awaitRows(site, "1", "2");
    }
  }

  private static void awaitTrue(Site.Server server, String query) {
    eventually(() -> assertThat(server.database().value(query)).isEqualTo("t"));
  }

  private static void awaitRows(Site site, String... rows) {
    eventually(
        () ->
            assertThat(site.heads())
                .anySatisfy(
                    head ->
                        assertThatCode(
                                () -> assertThat(head.database().rows(ALL)).containsExactly(rows))
                            .doesNotThrowAnyException()));
  }

  private static void assertStaysClosed(Site.Server... servers) {
    for (long began = System.nanoTime(); System.nanoTime() - began < STAYS_CLOSED.toNanos(); ) {
      assertThat(servers)
          .allSatisfy(server -> assertThat(refusal(server.database(), ALL)).isEqualTo("40001"));
      Wait.sleep(Duration.ofMillis(100));
    }
  }

  private static void backUp(Site.Server server, Scratch backups) {
    server.postgres().stop();
    copy(backups, server.postgres().dataFolder(), backupOf(server, backups));
    server.postgres().restart();
  }

  private static void restore(Site.Server server, Scratch backups) throws IOException {
    if (server.postgres().isAlive()) {
      server.postgres().stop();
    }
    PathUtils.delete(server.postgres().dataFolder());
    copy(backups, backupOf(server, backups), server.postgres().dataFolder());
    server.postgres().restart();
  }

  private static Path backupOf(Site.Server server, Scratch backups) {
    return backups.folder().resolve(server.name().replace('/', '-'));
  }

  private static void copy(Scratch scratch, Path from, Path to) {
    Commands.finish(
        ChildProcess.start(scratch, "cp", List.of("cp", "-a", from.toString(), to.toString())), 0);
  }
}
