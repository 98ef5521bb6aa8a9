package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.source.Sources.NAME;
import static tidemark.it.source.Sources.OURS;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.assertStoppedAt;
import static tidemark.it.source.Sources.createSource;
import static tidemark.it.source.Sources.overtake;
import static tidemark.it.source.Sources.restartAndAwait;
import static tidemark.it.source.Sources.withoutDataDirectory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Wait;

/** A source that is restored from a backup stops the replica before anything wrong is applied. */
class SourceRestoreTest {

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void aSourceThatIsRestoredFromAnImageStopsIt(Pairing pairing) throws IOException {
    try (Postgres server = Postgres.start(pairing.from, Map.of());
        Replication replication = pairing.start(createSource(server, TABLE)).replication()) {
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      replication.run().pause();
      server.restart();
      String passed = replication.source().value("SELECT pg_current_wal_insert_lsn()");
      String wait = "CALL tidemark.wait_for_lsn('%s', '1 s')".formatted(passed);
      assertThat(Replication.refusal(replication.replica(), wait)).isIn("57014", "40001");
      replication.run().resume();
      assertThat(Replication.refusal(replication.replica(), wait)).isIn("57014", "40001");
      assertStoppedAt(replication, "The source's WAL ends below", "1", "2");
      Replication.eventually(
          () -> assertThat(Replication.refusal(replication.replica(), wait)).isEqualTo("40001"));

      // From here on it has the same timeline, the slot, and all of our LSNs.
      replication.run().kill();
      assertThat(finish(replication.cluster().command("wait", "--lsn=" + passed), 1))
          .contains("does not follow the source");
      replication.source().execute("SELECT pg_switch_wal()", "CREATE SEQUENCE s");
      overtake(replication.source());
      int seen = replication.run().log().length();
      restartAndAwait(replication, "The source has been restored from a backup");
      // Which proof comes first depends on whether the new commit lies below the old position.
      String gained = "that was not there when Tidemark first read it";
      boolean liesBelow = replication.run().log().substring(seen).contains(gained);
      assertStoppedAt(
          replication, liesBelow ? gained : "is no longer in the source's WAL", "1", "2");

      withoutDataDirectory(replication, "HINT:");
      assertStoppedAt(replication, "has lost WAL that Tidemark had already read", "1", "2");
    }
  }

  @SideBySide
  @Test
  void aRestoredSourceStopsItThoughNoCommitWasLost() {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      keepImage(server);
      source.execute("SELECT pg_switch_wal()");
      Lsn idle = Lsn.parse(source.value("SELECT pg_logical_emit_message(false, '', '', true)"));
      replication.cluster().awaitLsn(idle, TIMEOUT);
      replication.run().kill();
      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      source.execute("INSERT INTO t VALUES (2)"); // Below our position: it would be skipped.
      overtake(source);
      replication.run().restart();
      assertStoppedAt(replication, "that was not there when Tidemark first read it", "1");
    }
  }

  /** The replica's position is all that tells, and the new commit would be applied below it. */
  @SideBySide
  @Test
  void aRestoredSourceStopsItThoughNoCommitWasLostAndTheQueuesAreGone() throws IOException {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      keepImage(server);
      source.execute("SELECT pg_switch_wal()");
      Lsn idle = Lsn.parse(source.value("SELECT pg_logical_emit_message(false, '', '', true)"));
      replication.cluster().awaitLsn(idle, TIMEOUT);
      replication.run().kill();
      restoreImage(server);
      source.execute("INSERT INTO t VALUES (2)");
      overtake(source);
      withoutDataDirectory(replication, "HINT:");
      assertStoppedAt(replication, "that was not there when Tidemark first read it", "1");
    }
  }

  /** The new queues begin at the restored slot, below what the right source has released. */
  @SideBySide
  @Test
  void theRightSourceIsFollowedThoughTheQueuesWereMadeForARestoredOne() throws IOException {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      String released = "SELECT confirmed_flush_lsn >= '" + replication.sourceLsn() + "'" + OURS;
      eventually(() -> assertThat(replication.source().value(released)).startsWith("t"));
      // Before 17, a slot's position is saved only when its restart_lsn moves.
      replication.run().kill();
      String advance = "SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn)" + OURS;
      eventually(() -> assertThat(refusal(replication.source(), advance)).isEmpty());
      server.stop();
      Disk disk = new Disk(server.dataFolder());
      Path right = Files.move(disk.folder(), Path.of(disk.folder() + ".right"));
      disk.restoreImage();
      server.restart();
      withoutDataDirectory(replication, "HINT:");
      assertStoppedAt(replication, "has lost WAL that Tidemark had already read", "1", "2");

      server.stop();
      disk.erase();
      Files.move(right, disk.folder());
      server.restart();
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  /** No commit tells of it, and the slot has been moved over the place where one might. */
  @SideBySide
  @Test
  void aRestoredSourceStopsItThoughItsSlotWasAdvanced() throws IOException {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      replication.run().kill();
      restoreImage(server);
      overtake(source);
      source.execute("SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn())" + OURS);
      withoutDataDirectory(replication, "ERROR");
      assertStoppedAt(replication, "has noted no reading beyond", "1", "2");
    }
  }

  /**
   * The server reports an unchanged start time, as if its memory had been restored with its disk.
   */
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
            Pairing.NEW_TO_OLD.start(createSource(server, sameStart + TABLE)).replication()) {
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      replication.run().pause();
      restoreImage(server);
      overtake(replication.source());
      replication.run().resume();
      assertStoppedAt(replication, "is no longer in the source's WAL", "1", "2");
    }
  }

  /** Only the note goes back. That is all that sessions which outlive a revert could see of it. */
  @SideBySide
  @Test
  void aSourceThatIsSetBackBeneathItsSessionsStopsIt() {
    try (Replication replication = Replication.of(TABLE)) {
      String note = " FROM pg_class WHERE relname = 'commit_limit'";
      replication.catchUp();
      replication.assertSameAfter("UPDATE t SET k = k");
      String before = replication.source().value("SELECT pg_sequence_last_value(oid)" + note);
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      try (ReplicaLock lock = ReplicaLock.onTable(replication.replica(), "t")) {
        // The slot stays before this commit, as it would in the snapshot.
        replication.source().execute("DELETE FROM t WHERE k = 2");
        eventually(() -> assertThat(lock.blocksAWorker()).isTrue());
        replication
            .source()
            .execute(
                "SELECT setval(oid, %s)".formatted(before) + note, "INSERT INTO t VALUES (404)");
        replication.assertStoppedBecause("has lost WAL that Tidemark had already read");
      }
      replication.awaitRows(replication.replica(), "TABLE t", "1");
    }
  }

  /** Capture is gone before it can note the commit, and only the queues know of it. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageThatLacksOnlyTheLastCommitStopsItWhileTheReplicaIsAway(boolean replicaRestarts) {
    AtomicBoolean isAway = new AtomicBoolean();
    try (Postgres server = Postgres.start();
        Postgres replica = Postgres.start();
        CuttableProxy path = new CuttableProxy(() -> isAway.get() ? 1 : replica.port());
        Replication replication =
            Replication.between(
                createSource(server, TABLE), new Database(path.port(), "postgres"))) {
      replication.catchUp();
      keepImage(server);
      replication.source().execute("SELECT pg_switch_wal()");
      eventually(
          () -> assertThat(replication.source().rows("SELECT active" + OURS)).containsExactly("t"));
      replication.source().execute("INSERT INTO t VALUES (2)");
      Wait.until(TIMEOUT, () -> replication.replica().rows("TABLE t").size() == 2);
      replication.run().kill();
      isAway.set(true);
      if (replicaRestarts) {
        replica.stop();
      }
      restoreImage(server);
      overtake(replication.source());
      restartAndAwait(replication, "is no longer in the source's WAL");
      isAway.set(false);
      if (!replicaRestarts) {
        assertStoppedAt(replication, "is no longer in the source's WAL", "1", "2");
        return;
      }
      replica.restart();
      replication.assertStoppedBecause("is no longer in the source's WAL", "DETAIL:", "HINT:");
      // Node and replica have both restarted, and this source cannot vouch for them.
      Copies.awaitFollowing(replication.cluster());
      Database copy = replication.replica();
      assertThat(refusal(copy, "TABLE t")).isEqualTo("40001");
      assertThat(copy.rows("SELECT k FROM " + Copies.currentTable(copy, "t")))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  /** A replication origin's time stands for a clock that was restored too. */
  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoreStopsItThoughAnotherCommitHasTheSameLsnAndTime(boolean queuesAreGone)
      throws IOException, SQLException {
    try (Postgres server = Postgres.start(Pairing.OLD_TO_NEW.from, Map.of("autovacuum", "off"));
        Replication replication =
            Pairing.OLD_TO_NEW
                .start(
                    createSource(server, TABLE + "; SELECT pg_replication_origin_create('clock')"))
                .replication()) {
      Database source = replication.source();
      replication.catchUp();
      replication.run().kill();
      // As far ahead as a busy source has it.
      source.execute(
          "SELECT setval(oid, (pg_current_wal_lsn() - '0/0')::int8 + 10000000) FROM pg_class WHERE relname = 'read_limit'");
      keepImage(server);
      insertAtFixedTime(source, 2);
      replication.run().restart();
      eventually(() -> assertThat(replication.replica().rows("TABLE t")).hasSize(2));
      replication.run().kill();
      restoreImage(server);
      insertAtFixedTime(source, 3);
      overtake(source);
      if (queuesAreGone) {
        withoutDataDirectory(replication, "has lost WAL");
      } else {
        restartAndAwait(replication, "has lost WAL");
      }
      assertStoppedAt(replication, "has lost WAL that Tidemark had already read", "1", "2");
    }
  }

  private static void insertAtFixedTime(Database source, int key) throws SQLException {
    try (OpenTransaction timed =
        OpenTransaction.on(source, "SELECT pg_replication_origin_session_setup('clock')")) {
      timed.execute(
          "SELECT pg_replication_origin_xact_setup('0/1', '2001-01-01'); INSERT INTO t VALUES (%d); COMMIT"
              .formatted(key));
    }
  }

  /** A machine that went back into the pause would otherwise be believed. */
  @SideBySide
  @Test
  void theSourceLearnsOfAResumeThatAnotherServerHasNoted() {
    String inForce =
        "SELECT max(last_value) FILTER (WHERE sequencename = 'paused_at') >"
            + " coalesce(max(last_value) FILTER (WHERE sequencename = 'resumed_from'), 0) FROM"
            + " pg_sequences";
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      assertThat(replication.cluster().command("pause").awaitExit(TIMEOUT)).isZero();
      eventually(() -> assertThat(source.value(inForce)).isEqualTo("t"));
      // Both servers are this image. The stand-in loses the slot before capture can read it.
      replication.run().kill();
      keepImage(server);
      source.execute("SELECT pg_drop_replication_slot(slot_name)" + OURS);
      replication.run().restart();
      eventually(
          () -> assertThat(replication.cluster().command("resume").awaitExit(TIMEOUT)).isZero());
      restoreImage(server);
      overtake(source);
      replication.assertSame();
      assertThat(source.value(inForce)).isEqualTo("f");
    }
  }

  @SideBySide
  @Test
  void notesThatAreResetAreNotTakenForARestore() {
    try (Replication replication = Replication.of(TABLE)) {
      for (boolean isCalled : new boolean[] {true, false}) {
        replication.assertSameAfter("UPDATE t SET k = k + 1");
        replication.run().kill();
        replication
            .source()
            .execute(
                "SET ROLE pg_write_all_data; SELECT setval(oid, 1, %b) FROM pg_class WHERE relkind = 'S'"
                    .formatted(isCalled));
        replication.run().restart();
      }
      replication.assertSameAfter("UPDATE t SET k = k + 1");
    }
  }

  @SideBySide
  @Test
  void anotherClusterAndASlotThatIsAheadOrInvalidStopIt() {
    try (Postgres server = Postgres.start(Version.V15, Map.of());
        Replication replication =
            Pairing.OLD_TO_NEW.start(createSource(server, TABLE)).replication()) {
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

  /** Its request would lie below the replica's LSN, and never be read. */
  @SideBySide
  @Test
  void aResyncOfATableIsRefused() {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      replication.catchUp();
      keepImage(server);
      replication.assertSameAfter("SELECT pg_switch_wal()", "INSERT INTO t VALUES (2)");
      restoreImage(server);
      assertThat(finish(replication.cluster().command("resync", "t"), 1))
          .contains("The source's WAL ends below");

      replication.run().kill();
      assertThat(finish(replication.cluster().command("resync", "t", "--no-wait"), 1))
          .contains("The source's WAL ends below");
    }
  }

  /**
   * Only the stopped queues know how far Tidemark had read, and take the replica past the target.
   */
  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"wait", "resync t"})
  void aCommandIsNotSatisfiedByLostWalFromStoppedQueues(String words) {
    try (Postgres server = Postgres.start();
        Replication replication =
            Pairing.NEW_TO_OLD.start(createSource(server, TABLE)).replication()) {
      Database source = replication.source();
      replication.catchUp();
      keepImage(server);
      replication.catchUp();
      try (ReplicaLock unused =
          new ReplicaLock(replication.replica(), "LOCK tidemark.consistent IN EXCLUSIVE MODE")) {
        switchWal(source, 3);
        source.execute("INSERT INTO t VALUES (2)");
        Lsn lost = Lsn.parse(source.value("SELECT pg_current_wal_lsn()"));
        eventually(
            () ->
                assertThat(Lsn.parse(replication.cluster().status().path("gate_lsn").asText()))
                    .isGreaterThanOrEqualTo(lost));
        replication.run().kill();
        replication
            .replica()
            .execute(
                "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname ="
                    + " current_database() AND application_name = 'tidemark publish'");
      }
      restoreImage(server);
      switchWal(source, 1);
      source.execute("INSERT INTO t VALUES (3)");

      ChildProcess command = replication.cluster().command(words.split(" ", -1));
      String waiting =
          "SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tidemark wait'";
      eventually(
          () ->
              assertThat(
                      command.log().contains("Requested")
                          || !replication.replica().rows(waiting).isEmpty())
                  .as(command::log)
                  .isTrue());
      overtake(source);
      replication.run().restart();

      assertThat(finish(command, 1)).contains("has lost WAL that Tidemark had already read");
    }
  }

  private static void switchWal(Database source, int times) {
    for (int segment = 0; segment < times; segment++) {
      source.execute("SELECT pg_logical_emit_message(false, '', '')", "SELECT pg_switch_wal()");
    }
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
}
