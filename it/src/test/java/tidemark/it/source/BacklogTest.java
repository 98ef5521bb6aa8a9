package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;

/** A backlog is decoded in ranges, by several sessions, and nothing falls between them. */
class BacklogTest {
  private static final String TABLES =
      "CREATE TABLE t (k serial PRIMARY KEY, v text); CREATE TABLE n (k int PRIMARY KEY, v int);"
          + " INSERT INTO n VALUES (1, 0)";

  private static final String WRITES =
      """
      DO $$ BEGIN FOR i IN 1..200 LOOP
        SET LOCAL synchronous_commit = off;
        INSERT INTO t (v) VALUES (i); UPDATE n SET v = v + 1; COMMIT;
      END LOOP; END $$""";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void transactionsAndSchemaChangesCrossTheStretches(Pairing pairing) throws SQLException {
    try (Postgres server = Postgres.start(pairing.from, Map.of());
        Replication replication =
            pairing.start(create(server), Replication::logical).replication()) {
      Database source = replication.source();
      replication.assertSameAfter(WRITES);
      replication.run().kill();
      try (Connection connection = source.connect();
          Statement open = connection.createStatement()) {
        open.execute("BEGIN; INSERT INTO t (v) VALUES ('in the first stretch')");
        writeSegments(source, 3);
        source.execute("ALTER TABLE n ADD later int DEFAULT 7");
        writeSegments(source, 5);
        open.execute("INSERT INTO t (v) VALUES ('in the third'); COMMIT");
      }
      writeSegments(source, 1);
      replication.run().restart();

      replication.assertSameAfter(WRITES);
      assertThat(replication.run().log()).contains("in 3 sessions").doesNotContain("takes over");
      // The running walsender's second decoding keeps one copy.
      String others =
          "SELECT count(*) - least(1, count(*) FILTER (WHERE slot_name ~ '_second_')) FROM pg_replication_slots";
      eventually(() -> assertThat(source.value(others)).isEqualTo("1"));
      replication.run().kill();
      eventually(() -> assertThat(source.rows("TABLE pg_replication_slots")).hasSize(1));
    }
  }

  @SideBySide
  @Test
  void aLargeTransactionIsLeftToTheWalsender() {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(create(server), Replication::logical).replication()) {
      Database source = replication.source();
      replication.catchUp();
      replication.run().kill();
      writeSegments(source, 3);
      source.execute("INSERT INTO t (v) SELECT repeat('x', 1000) FROM generate_series(1, 20000)");
      writeSegments(source, 2);
      replication.run().restart();

      replication.assertSameAfter(WRITES);
      assertThat(replication.run().log()).containsOnlyOnce("one walsender takes over");
    }
  }

  /** Decoders would get through all of it before they gave up, and then the walsender again. */
  @SideBySide
  @Test
  void afterAStopInALargeTransactionNoDecoderIsTried() throws SQLException {
    try (Postgres server = Postgres.start();
        Replication replication = PhysicalDecodingTest.start(create(server));
        Connection connection = replication.source().connect();
        Statement open = connection.createStatement()) {
      Database source = replication.source();
      PhysicalDecodingTest.awaitPhysical(replication);
      open.execute(
          "BEGIN; INSERT INTO t (v) SELECT repeat('x', 100) FROM generate_series(1, 150000)");
      // The slot passes a quiet source's last commit only once capture has noted where it stands.
      source.execute("UPDATE n SET v = v + 1");
      String released =
          "SELECT 1 FROM pg_replication_slots WHERE NOT temporary AND confirmed_flush_lsn >= '%s'"
              .formatted(source.rows("SELECT pg_current_wal_flush_lsn()").get(0));
      eventually(() -> assertThat(source.rows(released)).hasSize(1));
      replication.run().kill();
      open.execute("COMMIT");
      writeSegments(source, 8);
      replication.run().restart();

      replication.assertSameAfter(WRITES);
      assertThat(replication.run().log()).doesNotContain("decoding a backlog");
    }
  }

  @SideBySide
  @Test
  void aWalsenderThatFallsBehindIsGivenUpInMidStream() {
    try (Postgres server = Postgres.start();
        CuttableProxy proxy = new CuttableProxy(server::port)) {
      Database source = create(server);
      Database slowed = new Database(proxy.port(), source.name());
      try (Replication replication =
          Replication.between(slowed, Servers.newDatabase(), Replication::logical)) {
        replication.catchUp();
        replication.assertSameAfter(WRITES);

        // Over a minute's worth for this link, and beyond that a long WAL.
        proxy.set(CuttableProxy.Cut.SLOW);
        source.execute(WRITES.replace("VALUES (i)", "VALUES (repeat('x', 150000))"));
        writeSegments(source, 18);
        eventually(() -> assertThat(replication.run().log()).contains("too far ahead"));
        proxy.set(CuttableProxy.Cut.NONE);

        replication.assertSameAfter(WRITES);
        assertThat(replication.run().log())
            .contains("decoding a backlog")
            .doesNotContain("takes over");
      }
    }
  }

  /** After a failover to that standby, the replica would have what the source has not. */
  @SideBySide
  @Test
  void nothingIsDecodedThatASynchronizedStandbyLacks() {
    try (Postgres server = Postgres.start();
        Replication replication =
            Replication.between(create(server), Servers.newDatabase(), Replication::logical)) {
      Database source = replication.source();
      replication.catchUp();
      replication.run().kill();
      writeSegments(source, 6);
      source.execute(
          "SELECT pg_create_physical_replication_slot('standby', true)",
          "SELECT pg_replication_slot_advance('standby', pg_current_wal_flush_lsn())",
          "ALTER SYSTEM SET synchronized_standby_slots = standby",
          "SELECT pg_reload_conf()");
      Lsn limit =
          Lsn.parse(
              source.value(
                  "SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = 'standby'"));
      writeSegments(source, 3);

      replication.run().restart();

      String count = "SELECT v FROM n";
      eventually(
          () ->
              assertThat(Integer.parseInt(replication.replica().value(count)))
                  .isGreaterThanOrEqualTo(1200));
      assertThat(replication.run().log()).contains("decoding a backlog");
      String waiting =
          "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'WaitForStandbyConfirmation'";
      eventually(() -> assertThat(source.rows(waiting)).isNotEmpty());
      assertThat(limit.covers(Lsn.parse(replication.cluster().status().path("gate_lsn").asText())))
          .isTrue();
      assertThat(replication.replica().value(count)).isEqualTo("1200");

      source.execute("ALTER SYSTEM RESET synchronized_standby_slots", "SELECT pg_reload_conf()");
      replication.assertSame();
    }
  }

  private static Database create(Postgres server) {
    Database source = server.createDatabase("source");
    source.execute(TABLES);
    return source;
  }

  /** A backlog is measured in bytes of WAL, which come cheaply in segments of 16 MB. */
  private static void writeSegments(Database source, int segments) {
    for (int i = 0; i < segments; i++) {
      source.execute(WRITES, "SELECT pg_switch_wal()");
    }
  }

  @SideBySide
  @Test
  void anIndexBuildEndsADecoderThatWaitsForCapture() {
    try (Postgres server = Postgres.start();
        Postgres replica = Postgres.start();
        Replication replication =
            Replication.between(
                create(server),
                replica.createDatabase("replica"),
                usual -> Replication.logical(usual).set("queue.cap", "1MB"))) {
      Database source = replication.source();
      replication.catchUp();
      replication.run().kill();
      replica.stop();
      source.execute(WRITES.replace("VALUES (i)", "VALUES (repeat('x', 150000))"));
      writeSegments(source, 8);
      replication.run().restart();
      String stuck =
          "SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark decoder' AND wait_event = 'ClientWrite'";
      eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
      eventually(() -> assertThat(source.rows(stuck)).isNotEmpty());

      source.execute("CREATE INDEX CONCURRENTLY ON n (v)");

      // Not by the timeout for a client that does not read.
      assertThat(server.log())
          .contains("terminating connection due to administrator command")
          .doesNotContain("Connection timed out");
      replica.restart();
      replication.assertSameAfter(WRITES);
    }
  }

  /** A new walsender takes a snapshot to open the catalogs, and keeps it for that transaction. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void anIndexBuildEndsAWalsenderThatWaitsForCapture(Pairing pairing) {
    try (Postgres server = Postgres.start(pairing.from, Map.of());
        Postgres replica = Postgres.start();
        Replication replication =
            Replication.between(
                create(server),
                replica.createDatabase("replica"),
                usual -> Replication.logical(usual).set("queue.cap", "16MB"))) {
      Database source = replication.source();
      replication.catchUp();
      replication.run().kill();
      replica.stop();
      source.execute("INSERT INTO t (v) SELECT repeat('x', 150000) FROM generate_series(1, 600)");
      replication.run().restart();
      String stuck =
          "SELECT pid FROM pg_stat_activity WHERE wait_event = 'WalSenderWriteData' AND backend_xmin IS NOT NULL";
      eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
      eventually(() -> assertThat(source.rows(stuck)).isNotEmpty());

      source.execute("SET statement_timeout = '60s'", "CREATE INDEX CONCURRENTLY ON n (v)");

      replica.restart();
      replication.assertSameAfter(WRITES);
    }
  }

  @SideBySide
  @Test
  void anIndexBuildEndsAWalsenderThatWaitsForFrozenQueues() throws IOException {
    try (Postgres server = Postgres.start(Pairing.OLD_TO_NEW.from, Map.of());
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source = create(server);
      Database replica = Servers.newDatabase();
      String uri = source.uri().replace(":" + server.port(), ":" + proxy.port());
      LocalCluster cluster =
          Replication.usual(Replication.logical(LocalCluster.between(uri, replica)))
              .shape(ClusterShape.parse("queue,capture,coordination+gate+apply"))
              .start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        ChildProcess capture = cluster.node("capture1");
        replication.catchUp();
        capture.kill();
        source.execute(
            "INSERT INTO t (v) SELECT repeat('x', 150000) FROM generate_series(1, 1200)");
        proxy.slowDownBulkAnswers(Duration.ofMillis(100));
        capture.restart();
        String stuck =
            "SELECT pid FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid"
                + " WHERE NOT temporary AND wait_event = 'WalSenderWriteData' AND backend_xmin IS NOT NULL";
        eventually(() -> assertThat(source.rows(stuck)).isNotEmpty());
        cluster.node("queue1").pause();
        proxy.slowDownBulkAnswers(Duration.ZERO);
        eventually(() -> assertThat(capture.log()).contains("queues are not accepting frames"));

        source.execute("SET statement_timeout = '60s'", "CREATE INDEX CONCURRENTLY ON n (v)");

        cluster.node("queue1").resume();
        replication.assertSameAfter(WRITES);
      }
    }
  }

  @SideBySide
  @Test
  void anIndexBuildDoesNotEndAWalsenderThatIsMerelySlow() throws IOException {
    try (Postgres server = Postgres.start(Pairing.OLD_TO_NEW.from, Map.of());
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source = create(server);
      Database replica = Servers.newDatabase();
      String uri = source.uri().replace(":" + server.port(), ":" + proxy.port());
      LocalCluster cluster =
          Replication.usual(Replication.logical(LocalCluster.between(uri, replica))).start();
      try (Replication replication = new Replication(source, replica, cluster)) {
        replication.catchUp();
        replication.run().kill();
        source.execute("INSERT INTO t (v) SELECT repeat('x', 150000) FROM generate_series(1, 600)");
        proxy.slowDownBulkAnswers(Duration.ofMillis(100));
        replication.run().restart();
        String sending =
            "SELECT pid FROM pg_stat_activity JOIN pg_replication_slots ON pid = active_pid"
                + " WHERE NOT temporary AND wait_event = 'WalSenderWriteData' AND backend_xmin IS NOT NULL";
        List<String> walsender = new ArrayList<>();
        eventually(() -> assertThat(walsender.addAll(source.rows(sending))).isTrue());

        assertThatThrownBy(
                () ->
                    source.execute("SET lock_timeout = '8s'", "CREATE INDEX CONCURRENTLY ON n (v)"))
            .hasStackTraceContaining("lock timeout");
        assertThat(source.rows("SELECT pid FROM pg_stat_activity")).containsAll(walsender);

        proxy.slowDownBulkAnswers(Duration.ZERO);
        replication.assertSameAfter(WRITES);
      }
    }
  }
}
