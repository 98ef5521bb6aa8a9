package tidemark.lab.product.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.fixture.Replication.PATIENCE;
import static tidemark.lab.product.fixture.Replication.eventually;
import static tidemark.lab.product.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.lab.product.fixture.Pairing;
import tidemark.lab.product.fixture.Replication;
import tidemark.lab.product.fixture.SideBySide;
import tidemark.lab.product.fixture.Transfers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.lab.rig.Wait;
import tidemark.lab.rig.Wire;

/** The source's bad days are survived, or stop the replica before it takes in anything wrong. */
class SourceFaultsTest {
  private static final String NAME = "source";
  private static final String TABLE =
      "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)";
  private static final String OURS = " FROM pg_replication_slots WHERE slot_name ~ '^tidemark'";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void aRestartAndACrashThatLosesCommitsAndSetsTheSlotBack(Pairing pairing) throws IOException {
    try (Postgres server = Postgres.start(pairing.from, Map.of("synchronous_commit", "off"));
        Pairing.Running running = pairing.start(create(server, Transfers.SCHEMA))) {
      Replication replication = running.replication();
      Database source = replication.source();
      try (Transfers load = new Transfers(replication)) {
        load.awaitProgress();
        server.stop();
        server.restart();
        load.awaitProgress();

        Path state = Path.of("pg_replslot", source.value("SELECT slot_name" + OURS), "state");
        byte[] earlier = Files.readAllBytes(server.dataFolder().resolve(state));
        Lsn then = replication.sourceLsn();
        eventually(() -> assertThat(released(source)).isGreaterThan(then));
        replication.run().pause();
        server.kill();
        Files.write(server.dataFolder().resolve(state), earlier);
        server.restart();
        assertThat(released(source)).isLessThan(then);
        replication.run().resume();
        load.awaitProgress();

        server.restart();
        load.awaitProgress();
        withoutDataDirectory(replication, "following the source's log");
        load.awaitProgress();
      }
      replication.assertSame();
    }
  }

  /** Such a commit is sent only the first time, so its absence afterwards proves nothing. */
  @SideBySide
  @Test
  void aCrashAfterAStreamedTransactionThatCommittedNothing() throws IOException, SQLException {
    try (Postgres server = Postgres.start(Version.V15, Map.of());
        Replication replication =
            Pairing.OLD_TO_NEW
                .start(create(server, "CREATE TABLE t (k int PRIMARY KEY, v text)"))
                .replication()) {
      Database source = replication.source();
      replication.catchUp();
      Path state = Path.of("pg_replslot", source.value("SELECT slot_name" + OURS), "state");
      byte[] earlier = Files.readAllBytes(server.dataFolder().resolve(state));
      try (Connection connection = source.connect();
          Statement large = connection.createStatement()) {
        large.execute(
            "BEGIN; SAVEPOINT s; INSERT INTO t SELECT generate_series(10, 20000), repeat('x', 1000)");
        replication.assertSameAfter("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)");
        // Long enough for the second of those to be noted as the place to read again from.
        Wait.sleep(Duration.ofSeconds(6));
        large.execute("ROLLBACK TO s; COMMIT");
      }
      replication.catchUp();
      server.kill();
      Files.write(server.dataFolder().resolve(state), earlier);
      server.restart();
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"true, NEW_TO_OLD", "false, NEW_TO_OLD_SHARDS"})
  void aFailoverToAStandbyThatHasTheSlot(boolean listsBothHosts, Pairing pairing) {
    try (Pair pair = new Pair(pairing.from, Transfers.SCHEMA, "standby");
        Pairing.Running running =
            pairing.start(
                pair.address(),
                usual -> listsBothHosts ? usual.set("source", pair.uri()) : usual)) {
      Replication replication = running.replication();
      try (Transfers load = new Transfers(replication)) {
        load.awaitProgress();
        pair.awaitSlotOnStandby();

        // The primary goes on alone, and none of that may reach the replica.
        pair.standby.stop();
        eventually(
            () ->
                assertThat(replication.cluster().status().path("warnings").toString())
                    .contains("holding its log back for a standby"));
        pair.primary.kill();
        pair.standby.restart();
        pair.promote();
        load.awaitProgress();

        // We are now beyond the fork, on the right side of it.
        pair.standby.restart();
        load.awaitProgress();
      }
      replication.assertSame();
      replication.assertSameAfter(
          "CREATE TABLE later (k int PRIMARY KEY)", "INSERT INTO later VALUES (1)");
      if (!listsBothHosts) {
        pair.primary.restart();
        pair.port.set(pair.primary.port());
        pair.standby.restart();
        replication.assertStoppedBecause("does not descend", "former primary");
        pair.port.set(pair.standby.port());
        replication.assertSameAfter("UPDATE accounts SET pad = '' WHERE id = 1");
      }
    }
  }

  @SideBySide
  @Test
  void aTimelineThatForkedBelowOurPositionStopsIt() throws IOException {
    try (Pair pair = new Pair(Version.NEWEST, TABLE, "");
        Pairing.Running running = Pairing.NEW_TO_OLD_SHARDS.start(pair.address())) {
      Replication replication = running.replication();
      failOverWithoutRowTwo(pair, replication);
      assertStoppedAt(replication, "forked below the replica's position", "1", "2");

      withoutDataDirectory(replication, "HINT:");
      assertStoppedAt(replication, "forked below the replica's position", "1", "2");
    }
  }

  @SideBySide
  @Test
  void aLostReplicaIsNotFilledFromAForkedSource() {
    try (Pair pair = new Pair(Version.NEWEST, TABLE, "");
        Postgres replica = Postgres.start(Version.V15, Map.of());
        Replication replication =
            Replication.between(pair.address(), replica.createDatabase("replica"))) {
      failOverWithoutRowTwo(pair, replication);
      replica.stop();
      replica.wipe("replica");
      replica.restart();
      eventually(() -> assertThat(replication.run().log()).contains("has not accepted its log"));

      pair.primary.restart();
      pair.port.set(pair.primary.port());
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  /** The replica has a row that the new primary never got. */
  private static void failOverWithoutRowTwo(Pair pair, Replication replication) {
    replication.catchUp();
    pair.awaitSlotOnStandby();
    pair.standby.stop();
    replication.assertSameAfter("INSERT INTO t VALUES (2)");
    pair.primary.kill();
    pair.standby.restart();
    pair.promote();
    overtake(replication.source());
  }

  @SideBySide
  @Test
  void aFailoverToAStandbyWithoutTheSlotStopsIt() {
    try (Pair pair = new Pair(Version.V15, TABLE, "");
        Replication replication = Pairing.OLD_TO_NEW.start(pair.address()).replication()) {
      replication.catchUp();
      pair.primary.stop();
      pair.port.set(pair.standby.port());
      assertStoppedAt(replication, "the source is a standby", "1");
      pair.promote();
      overtake(replication.source());
      assertStoppedAt(replication, "is gone from the source", "1");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void aSourceThatIsRestoredFromAnImageStopsIt(Pairing pairing) throws IOException {
    try (Postgres server = Postgres.start(pairing.from, Map.of());
        Replication replication = pairing.start(create(server, TABLE)).replication()) {
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      assertStoppedAt(replication, "Its log ends below", "1", "2");

      // From here on it has the same timeline, the slot, and all of our LSNs.
      replication.run().kill();
      replication.source().execute("SELECT pg_switch_wal()", "CREATE SEQUENCE s");
      overtake(replication.source());
      restartAndAwait(replication, "is no longer in it");
      assertStoppedAt(replication, "is no longer in it", "1", "2");

      withoutDataDirectory(replication, "HINT:");
      assertStoppedAt(replication, "has lost log that had been read", "1", "2");
    }
  }

  @SideBySide
  @Test
  void aRestoredSourceStopsItThoughNoCommitWasLost() {
    try (Postgres server = Postgres.start();
        Replication replication = Pairing.NEW_TO_OLD.start(create(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      keepImage(server);
      source.execute("SELECT pg_switch_wal()");
      Lsn idle = Lsn.parse(source.value("SELECT pg_logical_emit_message(false, '', '', true)"));
      replication.cluster().awaitLsn(idle, PATIENCE);
      replication.run().kill();
      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      source.execute("INSERT INTO t VALUES (2)"); // Below our position: it would be skipped.
      overtake(source);
      replication.run().restart();
      assertStoppedAt(replication, "that was not there when that was read", "1");
    }
  }

  /** It has the start time that it had, as it would have if its memory had been restored too. */
  @SideBySide
  @Test
  void aSourceThatIsSetBackWithoutARestartStopsIt() {
    String sameStart =
        """
        ALTER FUNCTION pg_postmaster_start_time RENAME TO true_start_time;
        CREATE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz RETURN 'epoch'::timestamptz;
        """;
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(create(server, sameStart + TABLE)).replication()) {
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      replication.run().pause();
      restoreImage(server);
      overtake(replication.source());
      replication.run().resume();
      assertStoppedAt(replication, "is no longer in it", "1", "2");
    }
  }

  /** Capture is gone before it can note the commit, and only the queues know of it. */
  @SideBySide
  @Test
  void anImageThatLacksOnlyTheLastCommitStopsItWhileTheReplicaIsAway() {
    try (Postgres server = Postgres.start();
        Postgres replica = Postgres.start();
        Replication replication =
            Replication.between(create(server, TABLE), replica.createDatabase("replica"))) {
      replication.catchUp();
      keepImage(server);
      replication.source().execute("SELECT pg_switch_wal()");
      eventually(
          () -> assertThat(replication.source().rows("SELECT active" + OURS)).containsExactly("t"));
      replication.source().execute("INSERT INTO t VALUES (2)");
      Wait.until(PATIENCE, () -> replication.replica().rows("TABLE t").size() == 2);
      replication.run().kill();
      replica.stop();
      restoreImage(server);
      overtake(replication.source());
      restartAndAwait(replication, "is no longer in it");
      replica.restart();
      assertStoppedAt(replication, "is no longer in it", "1", "2");
    }
  }

  @SideBySide
  @Test
  void anotherClusterAndASlotThatIsAheadOrInvalidStopIt() {
    try (Postgres server = Postgres.start(Version.V15, Map.of());
        Replication replication = Pairing.OLD_TO_NEW.start(create(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      server.stop();
      new Disk(server.dataFolder()).keepImage();
      server.wipe(NAME);
      server.restart();
      source.execute(TABLE, "INSERT INTO t VALUES (404)");
      assertStoppedAt(replication, "is not the one that the replica was copied from", "1");
      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");

      replication.run().kill();
      source.execute("INSERT INTO t VALUES (3)");
      String advance = "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn())" + OURS;
      eventually(() -> assertThat(refusal(source, advance)).isEmpty());
      source.execute("INSERT INTO t VALUES (4)");
      replication.run().restart();
      assertStoppedAt(replication, "advanced or recreated the slot", "1", "2");

      source.execute("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()");
      eventually(
          () -> {
            source.execute("SELECT pg_switch_wal()", "CHECKPOINT");
            assertThat(source.value("SELECT wal_status" + OURS)).isEqualTo("lost");
          });
      assertStoppedAt(replication, "dropped or invalidated", "1", "2");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void theSourceCanShutDownWhileCaptureIsThrottled(Version version) {
    try (Postgres server = Postgres.start(version, Map.of());
        Postgres replica = Postgres.start();
        Replication replication =
            Replication.between(
                create(server, "CREATE TABLE t (k int PRIMARY KEY, v text)"),
                replica.createDatabase("replica"),
                usual -> usual.set("queue.cap", "1MB"))) {
      replication.catchUp();
      replica.stop();
      replication
          .source()
          .execute(
              "DO $$ BEGIN FOR i IN 1..400 LOOP INSERT INTO t VALUES (i, repeat('x', 100000)); COMMIT; END LOOP; END $$");
      eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
      server.stop();
      assertThat(server.log()).contains("database system is shut down");
      server.restart();
      replica.restart();
      replication.assertSame();
    }
  }

  private static Database create(Postgres server, String schema) {
    Database source = server.createDatabase(NAME);
    source.execute(schema);
    return source;
  }

  private static void keepImage(Postgres server) {
    server.stop();
    new Disk(server.dataFolder()).keepImage();
    server.restart();
  }

  private static void restoreImage(Postgres server) {
    server.halt();
    new Disk(server.dataFolder()).restoreImage();
    server.restart();
  }

  private static Lsn released(Database source) {
    return Lsn.parse(source.value("SELECT confirmed_flush_lsn" + OURS));
  }

  /** Takes the log far beyond anything that was read, and adds a row that must never be seen. */
  private static void overtake(Database source) {
    for (int segment = 0; segment < 3; segment++) {
      source.execute("SELECT pg_logical_emit_message(false, '', '')", "SELECT pg_switch_wal()");
    }
    source.execute("INSERT INTO t VALUES (404)");
  }

  private static void withoutDataDirectory(Replication replication, String words)
      throws IOException {
    replication.run().kill();
    PathUtils.delete(replication.cluster().dataFolder("run"));
    restartAndAwait(replication, words);
  }

  private static void restartAndAwait(Replication replication, String words) {
    int seen = replication.run().log().length();
    replication.run().restart();
    eventually(() -> assertThat(replication.run().log().substring(seen)).contains(words));
  }

  private static void assertStoppedAt(Replication replication, String reason, String... rows) {
    replication.assertStoppedBecause(reason, "DETAIL:", "HINT:");
    eventually(() -> assertThat(replication.cluster().consistentLsn()).isPresent());
    assertThat(replication.replica().rows("TABLE t ORDER BY k")).isEqualTo(List.of(rows));
  }

  /** A primary, its standby, and an address that leads to one of them. */
  private static final class Pair implements AutoCloseable {
    final Postgres primary;
    final Postgres standby;
    final AtomicInteger port = new AtomicInteger();
    private final Wire wire = new Wire(port::get);

    /** {@code awaited} is the primary's {@code synchronized_standby_slots}. */
    Pair(Version version, String schema, String awaited) {
      primary = Postgres.start(version, Map.of());
      port.set(primary.port());
      create(primary, schema)
          .execute("SELECT pg_create_physical_replication_slot('standby', true)");
      primary.stop();
      standby =
          primary.startStandby(
              Map.of(
                  "primary_conninfo", primary.database(NAME).uri(),
                  "primary_slot_name", "standby",
                  "hot_standby_feedback", "on",
                  "wal_receiver_status_interval", "1s",
                  "wal_retrieve_retry_interval", "100ms"));
      if (!awaited.isEmpty()) {
        primary.configure(Map.of("synchronized_standby_slots", awaited));
      }
      primary.restart();
    }

    Database address() {
      return new Database(wire.port(), NAME);
    }

    /** With the standby first, so that it has to be passed over. */
    String uri() {
      return "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/%s"
          .formatted(standby.port(), primary.port(), NAME);
    }

    /** A slot is copied for good only once the original has caught up with the standby. */
    void awaitSlotOnStandby() {
      standby.configure(Map.of("sync_replication_slots", "on"));
      standby.database(NAME).execute("SELECT pg_reload_conf()");
      eventually(
          () -> {
            primary.database(NAME).execute("SELECT pg_log_standby_snapshot()", "CHECKPOINT");
            assertThat(standby.database(NAME).rows("SELECT synced AND NOT temporary" + OURS))
                .containsExactly("t");
          });
    }

    void promote() {
      assertThat(standby.database(NAME).value("SELECT pg_promote()")).isEqualTo("t");
      port.set(standby.port());
    }

    @Override
    public void close() {
      try (primary;
          standby) {
        wire.close();
      }
    }
  }
}
