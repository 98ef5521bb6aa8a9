package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tidemark.it.commands.Tables.withTables;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Transfers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;

/** {@code pause}, {@code resume} and {@code wait}. */
class PauseAndWaitTest {

  private static final Duration A_WHILE = Duration.ofSeconds(1);

  @SideBySide
  @Test
  void aPauseOutlastsRestartsAndEndsWithAResumeOrAPromotion() {
    try (Postgres server = Postgres.start();
        Replication replication =
            Replication.between(withTables(Servers.newDatabase()), server.createDatabase("copy"))) {
      LocalCluster cluster = replication.cluster();
      Database replica = replication.replica();
      replication.catchUp();
      Lsn at = pause(cluster);
      replication.source().execute("INSERT INTO t VALUES (1)");

      assertThat(replication.run().stop()).isZero();
      assertThat(finish(cluster.command("resume"), 1)).contains("has to be running");
      server.restart();
      replication.run().restart();
      assertHeld(replication, at);
      assertThat(replica.rows("TABLE t")).isEmpty();
      assertThat(pause(cluster)).isEqualTo(at);
      assertThat(finish(cluster.command("wait", "--timeout=3"), 1))
          .contains("not reached", "to go");
      assertThat(refusal(replica, waitFor(replication.sourceLsn(), "50 ms"))).isEqualTo("57014");

      ChildProcess waiting = cluster.command("wait");
      eventually(() -> assertThat(waiting.log()).contains("Paused by an operator"));
      assertThat(finish(cluster.command("resume"), 0)).contains("Resumed from " + at);
      finish(waiting, 0);
      assertThat(replica.rows("SELECT k FROM t")).containsExactly("1");

      pause(cluster);
      replication.source().execute("INSERT INTO t VALUES (2)");
      assertThat(finish(cluster.command("promote", "--yes"), 0)).contains("ending the pause");
      assertThat(replica.rows("SELECT k FROM t")).containsExactlyInAnyOrder("1", "2");
    }
  }

  @SideBySide
  @Test
  void aPauseOutlastsAFailoverOfTheGateUnderLoad() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(Transfers.SCHEMA);
    ClusterShape twoGates = ClusterShape.parse("coordination+queue+capture+apply,2xgate");
    try (Pairing.Running running =
        Pairing.NEW_TO_OLD_SHARDS.start(source, cluster -> cluster.shape(twoGates))) {
      Replication replication = running.replication();
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      try (Transfers transfers = new Transfers(replication)) {
        transfers.awaitProgress();
        Lsn at = pause(cluster);
        ChildProcess leader =
            cluster.nodesWith("gate").stream()
                .filter(gate -> gate.log().contains("paused at"))
                .findAny()
                .orElseThrow();
        leader.kill();
        running.site().orElseThrow().heads().get(0).postgres().restart();
        assertHeld(replication, at);

        assertThat(finish(cluster.command("resume"), 0)).contains("Resumed from " + at);
        transfers.awaitProgress();
      }
      finish(cluster.command("check"), 0);
      assertReadsItsOwnWrites(replication, "INSERT INTO total VALUES (%d + 2, 0)", "total");
    }
  }

  /** Nothing else may write to this source, not even a replica in the same server. */
  @SideBySide
  @Test
  void theEndOfAnIdleSourcesWalIsReachedAndOnlyOnAServerThatMayAnswer() throws SQLException {
    Map<String, String> quiet = Map.of("autovacuum", "off", "bgwriter_delay", "10s");
    try (Postgres server = Postgres.start(quiet);
        Replication replication =
            Replication.between(withTables(server.createDatabase("idle")), Servers.newDatabase());
        Connection open = replication.source().connect();
        Statement statement = open.createStatement()) {
      Database source = replication.source();
      Database replica = replication.replica();
      replication.catchUp();
      assertReadsItsOwnWrites(replication, "INSERT INTO t VALUES (%d)", "t");

      // An open transaction's record is not flushed, and a new segment begins with a header.
      for (String last :
          List.of("", "BEGIN; INSERT INTO keyless VALUES (1)", "COMMIT; SELECT pg_switch_wal()")) {
        statement.execute(last);
        for (String end : List.of("pg_current_wal_lsn()", "pg_current_wal_insert_lsn()")) {
          replica.execute(waitFor(Lsn.parse(source.value("SELECT " + end)), "3 min"));
        }
      }

      // A new setting makes the gate ask for a new session, which the source refuses.
      server
          .database("postgres")
          .execute(
              "ALTER DATABASE idle ALLOW_CONNECTIONS false; ALTER DATABASE idle SET timezone = 'Asia/Tokyo'");
      eventually(() -> assertThat(server.log()).contains("not currently accepting connections"));
      replica.execute(waitFor(Lsn.ZERO, "1 min"));

      assertThat(refusal(replica, "BEGIN; " + waitFor(Lsn.ZERO, "0"))).isEqualTo("2D000");

      assertThat(replication.run().stop()).isZero();
      replica.execute("DELETE FROM tidemark.serving");
      assertThat(refusal(replica, waitFor(Lsn.ZERO, "0"))).isEqualTo("40001");
      finish(replication.cluster().command("wait", "--lsn=0/1", "--timeout=2s"), 1);
    }
  }

  @SideBySide
  @Test
  void aPauseFailsUntilEverySiteHasStopped() {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT)) {
      Database far = server.createDatabase("far");
      try (Replication replication =
          Replication.between(
              withTables(Servers.newDatabase()),
              Servers.newDatabase(),
              cluster -> cluster.set("sites.second.replica", far.uri()))) {
        LocalCluster cluster = replication.cluster();
        replication.catchUp();
        finish(cluster.command("wait", "--site=second"), 0);
        try (ReplicaLock stall = ReplicaLock.onTable(far, "t")) {
          replication.source().execute("INSERT INTO t VALUES (1)");
          replication.catchUp();

          String said = finish(cluster.command("pause", "--json"), 1);

          assertThat(json(said).get("reached").asBoolean()).isFalse();
          assertThat(said).contains("site second has not reached");
        }
        Lsn at = pause(cluster);
        assertThat(Lsn.parse(far.value("SELECT tidemark.consistent_lsn()"))).isEqualTo(at);
      }
    }
  }

  /** The request would outlast the data directory, and then end the pause. */
  @SideBySide
  @Test
  void aPauseRefusesAResyncOfAllWhileTidemarkIsStopped() {
    try (Replication replication =
        Replication.between(withTables(Servers.newDatabase()), Servers.newDatabase())) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      Lsn at = pause(cluster);
      replication.run().kill();

      assertThat(finish(cluster.command("resync", "--all", "--yes", "--no-wait"), 1))
          .contains("the replica is paused");
      assertThat(replication.replica().value("SELECT requested FROM tidemark_data.full_resync"))
          .isEqualTo("f");

      replication.run().restart();
      assertHeld(replication, at);
      finish(cluster.command("resume"), 0);
      replication.run().kill();
      finish(cluster.command("resync", "--all", "--yes", "--no-wait"), 0);
    }
  }

  @SideBySide
  @Test
  void aPauseRefusesAResyncOfAllThoughASiteIsDownToo() {
    try (Site second = Site.start("second", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(
                withTables(Servers.newDatabase()),
                Servers.newDatabase(),
                cluster -> Replication.usual(cluster).site(second))) {
      replication.catchUp();
      Copies.awaitFollowing(replication.cluster());
      pause(replication.cluster());
      replication.run().kill();
      second.servers().get(0).postgres().stop();

      assertThat(finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 1))
          .contains("the replica is paused");
    }
  }

  /** Without its queues too, Tidemark could not start to be resumed. */
  @SideBySide
  @Test
  void aPauseDoesNotRefuseTheResyncThatALostSlotNeeds() {
    try (Replication replication =
        Replication.between(withTables(Servers.newDatabase()), Servers.newDatabase())) {
      replication.catchUp();
      pause(replication.cluster());
      replication.run().stop();
      Replication.eventually(
          () ->
              assertThat(
                      Replication.refusal(
                          replication.source(),
                          "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()"))
                  .isEmpty());

      finish(replication.cluster().command("resync", "--all", "--yes", "--no-wait"), 0);
    }
  }

  @SideBySide
  @Test
  void aResyncNamesTheSiteAtWhichItIsNotDone() {
    try (Pairing.Running running =
        Pairing.NEW_TO_OLD_SHARDS.start(withTables(Servers.newDatabase()))) {
      running.replication().catchUp();
      running.site().orElseThrow().heads().get(0).postgres().stop();

      assertThat(finish(running.replication().cluster().command("resync", "t"), 0))
          .contains("except at site main");
    }
  }

  @SideBySide
  @Test
  void wholeIsNeverAssumed() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Replication replication =
            Replication.between(
                withTables(server.createDatabase("source")), server.createDatabase("copy"))) {
      LocalCluster cluster = replication.cluster();
      Database replica = replication.replica();
      replication.catchUp();
      replica.execute("CREATE ROLE reader LOGIN; CREATE ROLE monitor LOGIN IN ROLE pg_monitor");
      // The resync has to wait for this transaction.
      try (OpenTransaction writer =
          OpenTransaction.on(replication.source(), "BEGIN; INSERT INTO t VALUES (1)")) {
        finish(cluster.command("resync", "t", "--no-wait"), 0);
        eventually(() -> assertThat(refusal(replica, "TABLE t")).isEqualTo("40001"));

        assertThat(waitWhole(replication, "reader", "3s", 2)).contains("pg_monitor");
        assertThat(waitWhole(replication, "monitor", "3s", 1)).contains("closed");
        replication.run().kill();
        assertThat(waitWhole(replication, "monitor", "3s", 1)).contains("closed");
        replica.execute("DELETE FROM tidemark_data.posted_status");
        assertThat(waitWhole(replication, "postgres", "3s", 1)).contains("may be closed");
      }
      replication.run().restart();
      waitWhole(replication, "monitor", "3min", 0);
      assertThat(refusal(replica, "TABLE t")).isEmpty();
    }
  }

  private static String waitWhole(
      Replication replication, String role, String timeout, int exitCode) {
    String replica = "--replica=" + replication.replica().uri().replace("postgres@", role + "@");
    return finish(
        replication
            .cluster()
            .command("wait", "--whole", "--lsn=0/1", "--timeout=" + timeout, replica),
        exitCode);
  }

  /** As a head does by default, it reads under {@code REPEATABLE READ}. */
  private static void assertReadsItsOwnWrites(Replication replication, String insert, String table)
      throws SQLException {
    Database source = replication.source();
    try (Connection connection = replication.replica().connect();
        Statement reader = connection.createStatement()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      for (int i = 0; i < 20; i++) {
        source.execute(insert.formatted(i));
        String written = source.value("SELECT count(*) FROM " + table);
        reader.execute(waitFor(Lsn.parse(source.value("SELECT pg_current_wal_lsn()")), "3 min"));
        try (ResultSet count = reader.executeQuery("SELECT count(*) FROM " + table)) {
          count.next();
          assertThat(count.getString(1)).isEqualTo(written);
        }
      }
    }
  }

  /** Readers are answered at the LSN, and stay there though the queues have got further. */
  private static void assertHeld(Replication replication, Lsn at) {
    LocalCluster cluster = replication.cluster();
    Lsn later = replication.sourceLsn();
    eventually(
        () -> {
          JsonNode status = cluster.status();
          assertThat(status.path("state").asText()).isEqualTo("paused");
          assertThat(status.get("channels").findValuesAsText("watermark_lsn"))
              .isNotEmpty()
              .allMatch(watermark -> Lsn.parse(watermark).covers(later));
        });
    cluster.awaitReadable(TIMEOUT);
    await()
        .during(A_WHILE)
        .atMost(TIMEOUT)
        .failFast(() -> cluster.consistentLsn().filter(lsn -> !lsn.equals(at)).isPresent())
        .until(() -> cluster.consistentLsn().equals(Optional.of(at)));
  }

  private static Lsn pause(LocalCluster cluster) {
    return Lsn.parse(json(finish(cluster.command("pause", "--json"), 0)).get("lsn").asText());
  }

  private static String waitFor(Lsn lsn, String timeout) {
    return "CALL tidemark.wait_for_lsn('%s', '%s')".formatted(lsn, timeout);
  }
}
