package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.Rebuilds.cluster;
import static tidemark.it.recovery.Rebuilds.lose;
import static tidemark.it.recovery.Rebuilds.replicate;

import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;
import tidemark.node.base.postgres.Session;

/** A copy is lost or given up while the queues are at their cap, and is still rebuilt. */
class RebuildWithFullQueuesTest {

  /**
   * The snapshot is many times the queue cap ahead of capture. In in-step mode, the other shard's
   * frames fill the queues too.
   */
  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aCopyIsLostWhileTheQueuesAreAtTheirCap(int shards) {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 100)");
    try (Site site = Site.start(new Site.Layout(shards, 1, shards - 1, false), Site::smallServer);
        Replication replication =
            replicate(
                source,
                site,
                cluster(source.uri(), site).set("queue.cap", "1MB").set("apply.skew", "256kB"))) {
      replication.catchUp();
      site.copies().get(0).postgres().halt();
      for (int i = 0; i < 30; i++) {
        source.execute("UPDATE t SET v = repeat('%d', 5000)".formatted(i % 10));
      }
      eventually(() -> assertThat(replication.run().log()).contains("have reached their cap"));

      lose(site.copiesOf(0));

      replication.assertSame();
      assertThat(replication.run().log().lines().filter(line -> line.endsWith("from the source")))
          .as("it does not take a try for each cap")
          .hasSizeBetween(1, 4);
    }
  }

  /**
   * The snapshot waits twice for open transactions, and not for one that begins in the second wait.
   * The first chunks of that one are then let go, so the rebuild must not go on.
   */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moreThanTheCapIsWrittenWhileTheSourceMakesTheSnapshot(boolean oneOutlastsIt)
      throws SQLException {
    String large = "INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1000, 6000) k";
    try (Postgres server = Postgres.start(Map.of("logical_decoding_work_mem", "64kB"));
        Site site = Site.start(Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 100)");
      try (Replication replication =
              replicate(source, site, cluster(source.uri(), site).set("queue.cap", "2MB"));
          OpenTransaction first = OpenTransaction.on(source, "SELECT");
          OpenTransaction second = OpenTransaction.on(source, "SELECT")) {
        replication.catchUp();
        first.execute("BEGIN; SELECT pg_current_xact_id()");
        lose(site.copies());
        awaitSnapshotBehind(first, source);
        second.execute("BEGIN; SELECT pg_current_xact_id()");
        first.execute("COMMIT");
        awaitSnapshotBehind(second, source);
        first.execute("BEGIN");
        (oneOutlastsIt ? first : second).execute(large);

        for (int i = 0; i < 12; i++) {
          source.execute("UPDATE t SET v = repeat('%d', 5000) WHERE k <= 100".formatted(i % 10));
        }
        Lsn written = replication.sourceLsn();
        eventually(
            () ->
                assertThat(Lsn.parse(replication.cluster().status().get("gate_lsn").asText()))
                    .isGreaterThanOrEqualTo(written));
        second.execute("COMMIT");
        eventually(
            () ->
                assertThat(replication.run().log()).containsAnyOf(" is built", "raise queue.cap"));
        if (oneOutlastsIt) {
          assertThat(replication.run().log()).contains("raise queue.cap");
        }
        first.execute("COMMIT");

        replication.assertSame();
      }
    }
  }

  private static void awaitSnapshotBehind(OpenTransaction open, Database source)
      throws SQLException {
    String waiting =
        "SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND %d = ANY (pg_blocking_pids(pid))"
            .formatted(new Session(open.connection()).backendPid());
    eventually(() -> assertThat(source.rows(waiting)).isNotEmpty());
  }

  /**
   * The rebuild of shard 0 waits for capture, and capture for room in the queues. Both copies of
   * shard 1 keep those full, because they wait for rows that shard 0 will never hand over.
   */
  @SideBySide
  @Test
  void aShardIsLostWhileAnotherWaitsForItsRowsAndFillsTheQueues() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, v text); ALTER TABLE t ALTER v SET STORAGE EXTERNAL",
        "INSERT INTO t SELECT k, repeat('x', 5000) FROM generate_series(1, 100) k");
    try (Site site = Site.start(new Site.Layout(2, 2, 1, false), Site::smallServer);
        Replication replication =
            replicate(
                source,
                site,
                cluster(source.uri(), site)
                    .set("queue.cap", "1MB")
                    .set("apply.skew", "256kB")
                    .set("apply.give-up", "1h"))) {
      replication.catchUp();
      awaitFollowing(replication.cluster());
      site.copiesOf(0).forEach(copy -> copy.postgres().halt());
      source.execute("UPDATE t SET k = k + 100");
      for (int i = 0; i < 10; i++) {
        source.execute("UPDATE t SET v = repeat('%d', 5000)".formatted(i));
      }
      eventually(() -> assertThat(replication.run().log()).contains("have reached their cap"));

      lose(site.copiesOf(0));

      replication.assertSame();
      awaitFollowing(replication.cluster());
    }
  }

  @SideBySide
  @Test
  void aSecondSiteThatFillsTheQueuesIsGivenUpAndFilledWhenItReturns() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, v text); INSERT INTO t SELECT generate_series(1, 100)");
    try (Site first = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            replicate(
                source,
                first,
                cluster(source.uri(), first)
                    .site(second)
                    .set("queue.cap", "16MB")
                    .set("apply.give-up", "3s"))) {
      replication.catchUp();
      awaitFollowing(replication.cluster());
      Site.Server remote = second.servers().get(0);
      remote.postgres().stop();
      for (int i = 0; i < 10; i++) {
        source.execute("UPDATE t SET v = repeat('%d', 50000)".formatted(i));
      }
      replication.assertSame();
      assertThat(Copies.states(replication.cluster())).contains("given up");

      remote.postgres().restart();
      String reached =
          "SELECT 1 / (tidemark.consistent_lsn() >= '%s')::int".formatted(replication.sourceLsn());
      eventually(() -> assertThat(refusal(remote.database(), reached)).isEmpty());
      assertThat(contents(remote.database(), source)).isEqualTo(contents(source, source));
      assertThat(replication.run().log()).contains("building [second] from the source");
    }
  }
}
