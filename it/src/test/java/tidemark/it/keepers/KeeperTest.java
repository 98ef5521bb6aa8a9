package tidemark.it.keepers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.InjectionPoint;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.LoopDisk;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.Layout;

/** Keepers through the life of a source: what they confirm, and when they do not. */
@StartsEarly
class KeeperTest {
  private static final String TABLE = "CREATE TABLE postings (id int PRIMARY KEY)";
  private static final String WAITING =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
  private static final String ACTIVE_SLOTS =
      "SELECT count(*) FROM pg_replication_slots WHERE active";
  private static final String CANCEL_WAITS =
      "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void nothingOfTidemarksDeadlocksWithCommitsThatWait(Layout layout) throws Exception {
    // After the switchover it is a replica.
    Postgres server =
        layout == Layout.TABLES ? RealTables.startServer(Postgres.Version.V18) : Kept.startSource();
    Database source = server.createDatabase("ledger");
    source.execute(TABLE, "CREATE TABLE rates (id int PRIMARY KEY, v int DEFAULT 1 CHECK (v > 0))");
    // A released name must never change, since operators have it in their settings.
    String names = "ANY 1 (tidemark_keeper_tidemark_325079)";
    Kept.setStandbyNames(server, names);
    eventually(() -> assertThat(source.value("SHOW synchronous_standby_names")).isEqualTo(names));
    Future<?> row = awaitWaiting(source, "INSERT INTO postings VALUES (1)", 1);
    Future<?> ddl = awaitWaiting(source, "ALTER TABLE rates ADD COLUMN note text", 2);

    try (Kept kept = Kept.start(server, layout, it -> it)) {
      await(row);
      await(ddl);
      kept.readable().awaitProtected();
      LocalCluster cluster = kept.cluster();
      assertThat(finish(cluster.command("check"), 0))
          .contains(names, "commits wait while the only keeper is down")
          .doesNotContain("unprotected");

      try (InjectionPoint point = cluster.attach("keeper-before-sync")) {
        row = awaitWaiting(source, "INSERT INTO postings VALUES (2)", 1);
        point.awaitReached(TIMEOUT);
        assertThat(source.value(WAITING)).isEqualTo("1");
      }
      await(row);

      server.kill();
      server.restart();
      source.execute("ALTER TABLE rates ALTER v TYPE bigint", "INSERT INTO postings VALUES (3)");
      kept.replication().awaitOpen();

      kept.replication().run().kill();
      new Disk(cluster.dataFolder("run").resolve("kept-wal")).erase();
      ddl = awaitWaiting(source, "TRUNCATE rates", 1);
      kept.replication().run().restart();
      await(ddl);
      OrdinaryReader.grantOn(source);
      kept.replication().assertSame();

      assertThat(finish(cluster.command("switchover", "--yes"), 1)).contains("wait for keepers");
      Kept.setStandbyNames(server, "");
      kept.awaitUnprotected("do not wait for enough keepers");
      assertThat(kept.promote(1)).contains("Nothing was changed");
      finish(cluster.command("switchover", "--yes"), 0);
      Kept.setStandbyNames(kept.replicaServer(), kept.protection().synchronousStandbyNames());
      kept.awaitProtected();
      kept.replica().execute("INSERT INTO postings VALUES (4)");

      kept.replication().run().stop();
      String planned = finish(cluster.command("promote", "--yes", "--json"), 0);
      assertThat(json(planned).get("source_lost").asBoolean()).isFalse();
      assertThat(source.value("SELECT count(*) FROM postings")).isEqualTo("4");
    }
  }

  @SideBySide
  @Test
  void aCommitThatHasLockedACatalogIsConfirmedByAKeeperThatReturns() throws Exception {
    try (Kept kept = Kept.start(Layout.VERSIONS, it -> it, TABLE)) {
      kept.protect();
      Database other = kept.sourceServer().database("postgres");
      // The first keeps everyone from logging in, and the second only from reading a view.
      for (String lock :
          List.of("LOCK pg_class", "ALTER VIEW pg_replication_slots RESET (security_barrier)")) {
        try (OpenTransaction locking =
            OpenTransaction.on(
                kept.source(), "BEGIN; INSERT INTO postings SELECT count(*) FROM postings")) {
          kept.replication().run().kill();
          locking.execute(lock);
          FutureTask<?> commit =
              new FutureTask<>(() -> locking.connection().createStatement().execute("COMMIT"));
          new Thread(commit).start();
          eventually(() -> assertThat(other.value(WAITING)).isEqualTo("1"));
          kept.replication().run().restart();
          try {
            await(commit);
          } finally {
            other.execute(CANCEL_WAITS);
          }
        }
        kept.awaitProtected();
      }
      eventually(
          () ->
              assertThat(kept.replication().run().log())
                  .contains("the source's database answers again"));

      // Each login's own commit waits for the keeper.
      assumeTrue(Postgres.Version.DEFAULT.major() >= 17, "there are login triggers");
      kept.source()
          .execute(
              """
              CREATE FUNCTION note_login() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql
                AS $$ BEGIN PERFORM pg_logical_emit_message(true, 'audit', 'login'); END $$;
              CREATE EVENT TRIGGER audit ON login EXECUTE FUNCTION note_login()""");
      String stream = "SELECT pid FROM pg_stat_replication WHERE sync_state = 'quorum'";
      other.execute("SELECT pg_terminate_backend(pid, 60000) FROM (%s) keeper".formatted(stream));
      String inTheDatabase =
          "SELECT count(*) FROM pg_stat_activity WHERE datname = 'ledger' AND pid IN (%s)";
      eventually(() -> assertThat(other.value(inTheDatabase.formatted(stream))).isEqualTo("1"));
      kept.awaitProtected();
    }
  }

  @SideBySide
  @Test
  void aClosedDatabaseNeedsTheSameLoginWhichCheckTries() throws Exception {
    try (Kept kept = Kept.start(Layout.VERSIONS, it -> it, TABLE)) {
      kept.protect();
      Database other = kept.sourceServer().database("postgres");
      other.execute("ALTER DATABASE ledger ALLOW_CONNECTIONS false");
      other.execute(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication WHERE sync_state = 'quorum'");
      writeWal(kept, 4);
      other.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidemark keeper'");
      kept.awaitUnprotected("no session on the source in which to see what commits wait for");
      other.execute("ALTER DATABASE ledger ALLOW_CONNECTIONS true");

      Files.writeString(
          kept.sourceServer().dataFolder().resolve("pg_hba.conf"),
          "host all all 127.0.0.1/32 trust");
      other.execute("SELECT pg_reload_conf()");
      assertThat(finish(kept.cluster().command("check"), 2))
          .contains("a keeper could not log in", "pg_hba.conf");
    }
  }

  @SideBySide
  @Test
  void commitsThatMayNotWaitAreUnprotected() throws Exception {
    try (Kept kept = Kept.start(Layout.VERSIONS, it -> it, TABLE)) {
      Database source = kept.source();
      kept.protect();
      source.execute("ALTER DATABASE ledger SET synchronous_commit = off");
      kept.awaitUnprotected("off or local for the database");
      try (OpenTransaction pooled = OpenTransaction.on(source, "SELECT")) {
        source.execute("ALTER DATABASE ledger RESET synchronous_commit");
        int pid = pooled.connection().unwrap(PGConnection.class).getBackendPID();
        kept.awaitUnprotected("session " + pid);
      }
      kept.awaitProtected();

      source.execute("CREATE ROLE batch LOGIN; ALTER ROLE batch SET synchronous_commit = off");
      kept.awaitUnprotected("role batch");
      String asBatch =
          "jdbc:postgresql://127.0.0.1:%d/ledger?user=batch".formatted(kept.sourceServer().port());
      try (Connection pooled = DriverManager.getConnection(asBatch)) {
        source.execute("ALTER ROLE batch RENAME TO nightly; ALTER ROLE nightly RESET ALL");
        kept.awaitUnprotected("session " + pooled.unwrap(PGConnection.class).getBackendPID());
      }
      kept.awaitProtected();

      // It hides the server's value, which a session from before it still follows.
      try (OpenTransaction pooled = OpenTransaction.on(source, "SELECT")) {
        source.execute("ALTER DATABASE ledger SET synchronous_commit = on");
        int pid = pooled.connection().unwrap(PGConnection.class).getBackendPID();
        kept.awaitUnprotected("session " + pid);
      }
      source.execute("ALTER DATABASE ledger RESET synchronous_commit");
      kept.awaitProtected();

      // The source counts from zero after each crash, so the second time it gets to the same count.
      for (int time = 0; time < 2; time++) {
        requireSessionNamedWhoseSettingNoKeeperSaw(kept, asBatch.replace("batch", "nightly"));
      }

      String role = source.value("SELECT usename FROM pg_stat_replication LIMIT 1");
      source.execute(
          "ALTER ROLE %s SET synchronous_commit = on".formatted(role),
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'tidemark keeper'");
      kept.awaitUnprotected("a setting of Tidemark's role or URI hides");
    }
  }

  private static void requireSessionNamedWhoseSettingNoKeeperSaw(Kept kept, String login)
      throws Exception {
    kept.replication().run().kill();
    kept.sourceServer().kill();
    kept.sourceServer().restart();
    kept.source()
        .execute("SET synchronous_commit = local; ALTER ROLE nightly SET synchronous_commit = off");
    try (Connection pooled = DriverManager.getConnection(login)) {
      kept.source().execute("SET synchronous_commit = local; ALTER ROLE nightly RESET ALL");
      kept.replication().run().restart();
      String session = "session " + pooled.unwrap(PGConnection.class).getBackendPID();
      kept.awaitUnprotected(session);
      assertThat(kept.promote(1))
          .contains("while no keeper watched", session, "Nothing was changed");
    }
    kept.awaitProtected();
  }

  private static Future<?> awaitWaiting(Database source, String sql, int waiting) {
    FutureTask<?> commit = new FutureTask<>(() -> source.execute(sql), null);
    new Thread(commit).start();
    eventually(() -> assertThat(source.value(WAITING)).isEqualTo(Integer.toString(waiting)));
    return commit;
  }

  private static void await(Future<?> commit) throws Exception {
    commit.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void theyFollowAFailoverButNoRestore(Layout layout) throws Exception {
    Postgres primary = Kept.startSource();
    Database first = primary.createDatabase("ledger");
    first.execute(TABLE, "SELECT pg_create_physical_replication_slot('standby', true)");
    primary.stop();
    try (Postgres standby =
        primary.startStandby(
            Map.of(
                "primary_conninfo", first.uri(),
                "primary_slot_name", "standby",
                "hot_standby_feedback", "on",
                "sync_replication_slots", "on",
                "max_prepared_transactions", "10"))) {
      primary.configure(Map.of("synchronized_standby_slots", "standby"));
      primary.restart();
      String both =
          "postgresql://postgres@127.0.0.1:%d,127.0.0.1:%d/ledger"
              .formatted(primary.port(), standby.port());
      try (Kept kept =
          Kept.start(primary, layout, it -> it.shape(Kept.ONE_KEEPER).set("source", both))) {
        Database second = standby.database("ledger");
        kept.readable().protect();
        Kept.setStandbyNames(standby, kept.protection().synchronousStandbyNames());
        first.execute("INSERT INTO postings VALUES (1)");
        eventually(
            () -> {
              first.execute("SELECT pg_log_standby_snapshot()");
              second.execute("SELECT pg_reload_conf()"); // Wakes the worker that copies the slot.
              assertThat(
                      second.value(
                          "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary"))
                  .isEqualTo("1");
            });
        kept.replication().catchUp();
        standby.stop();
        first.execute("INSERT INTO postings VALUES (-1)"); // Only the keeper gets it.
        primary.kill();
        standby.restart();
        try (OpenTransaction pooled = OpenTransaction.on(second, "SELECT")) {
          second.execute("SELECT pg_promote()", "INSERT INTO postings VALUES (2)");
          // It has the settings of its login, whose changes a standby does not count.
          kept.awaitUnprotected(
              "session " + pooled.connection().unwrap(PGConnection.class).getBackendPID());
        }
        kept.awaitProtected();
        kept.replication().awaitRows(kept.replica(), "TABLE postings ORDER BY 1", "1", "2");
        try (Stream<Path> files =
            Files.list(kept.cluster().dataFolder("queue1").resolve("kept-wal"))) {
          assertThat(files).anyMatch(file -> file.toString().contains("cut-off-"));
        }

        kept.cluster().node("capture1").kill();
        standby.stop();
        new Disk(standby.dataFolder()).keepImage();
        standby.restart();
        second.execute("INSERT INTO postings VALUES (3)");
        standby.kill();
        new Disk(standby.dataFolder()).restoreImage();
        kept.cluster().node("queue1").pause();
        standby.restart();
        second.execute(
            "SET synchronous_commit = local; INSERT INTO postings SELECT -generate_series(1, 9000)");
        kept.cluster().node("queue1").resume();
        kept.awaitUnprotected("The source has other WAL than was kept");

        // It continues the queues, so only the keeper can tell capture not to fill them from it.
        ChildProcess capture = kept.cluster().node("capture1");
        capture.restart();
        eventually(() -> assertThat(capture.log()).contains("lacks WAL that the keepers have"));
        capture.kill();
        kept.cluster().node("queue1").kill();
        eventually(() -> assertThat(second.value(ACTIVE_SLOTS)).isEqualTo("0"));
        second.execute("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
        for (int segment = 0; segment < 6; segment++) {
          second.execute("SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal()");
        }
        second.execute("CHECKPOINT", "CHECKPOINT");
        kept.cluster().node("queue1").restart();
        kept.awaitUnprotected("may have been restored");

        assertThat(Kept.claimsAll(kept.promote(0))).isTrue();
        assertThat(kept.replica().rows("TABLE postings ORDER BY 1")).containsExactly("1", "2", "3");
      }
    }
  }

  @SideBySide
  @Test
  void oneWhoseDiskIsFullToTheLastBlockGoesOnConfirming() throws Exception {
    assumeTrue(Power.LOSES_WRITES, "there can be no loop devices");
    try (LoopDisk disk = new LoopDisk(400);
        Kept kept =
            Kept.start(
                Layout.TABLES,
                it ->
                    it.dataFolder("run", disk.folder().resolve("node")).set("queue.reserve", "8MB"),
                TABLE)) {
      kept.protect();
      try (OpenTransaction open =
          OpenTransaction.on(kept.source(), "BEGIN; INSERT INTO postings VALUES (1)")) {
        disk.fill();
        writeWal(kept, 80);
        kept.awaitUnprotected("has been full");
        kept.replication().run().restart();
        writeWal(kept, 40);
        open.connection().createStatement().execute("COMMIT");
      }
      disk.removeFiller();
      kept.awaitProtected();
      kept.source().execute("INSERT INTO postings VALUES (2)");
      kept.sourceServer().kill();

      assertThat(Kept.claimsAll(kept.promote(0))).isTrue();
      assertThat(kept.replica().rows("TABLE postings ORDER BY 1")).containsExactly("1", "2");
    }
  }

  /** In commits that wait for the keepers. */
  private static void writeWal(Kept kept, int megabytes) throws Exception {
    Database other = kept.sourceServer().database("postgres");
    for (int written = 0; written < megabytes; written += 4) {
      FutureTask<?> commit =
          new FutureTask<>(
              () ->
                  other.execute(
                      "SELECT pg_logical_emit_message(true, 'test', repeat('x', 4 << 20))"),
              null);
      new Thread(commit).start();
      await(commit);
    }
  }

  @SideBySide
  @Test
  void oneWithAnEmptyDiskHidesNoSessionAndOneWithAnOldDiskDoesNotCount() throws Exception {
    try (Kept kept = Kept.start(Layout.VERSIONS, it -> it.shape(Kept.THREE_KEEPERS), TABLE)) {
      LocalCluster cluster = kept.cluster();
      Disk old = new Disk(cluster.dataFolder("queue1").resolve("kept-wal"));
      kept.protect();
      requireSessionsNamedBesideAnEmptyDisk(kept);
      for (ChildProcess node : cluster.nodesWith("queue")) {
        eventually(() -> assertThat(heartbeatsOf(kept, node.name())).isPositive());
      }
      cluster.node("queue1").pause();
      old.keepImage();
      long imaged = heartbeatsOf(kept, "queue1");
      cluster.node("queue1").resume();
      cluster.node("capture1").kill();
      cluster.node("queue3").kill();
      kept.source().execute("INSERT INTO postings VALUES (1)");
      eventually(() -> assertThat(heartbeatsOf(kept, "queue1")).isGreaterThan(imaged + 2));
      kept.sourceServer().kill();
      cluster.node("queue1").kill();
      old.restoreImage();
      cluster.node("queue2").pause();

      assertThat(kept.promote(1)).contains("too few keepers", "Nothing was changed");
      cluster.node("queue2").resume();

      assertThat(Kept.claimsAll(kept.promote(0))).isTrue();
      assertThat(kept.replica().rows("TABLE postings")).containsExactly("1");
    }
  }

  @SideBySide
  @Test
  void oneWithAnEmptyDiskDoesNotCountByFollowingARestoredSource() throws Exception {
    try (Kept kept = Kept.start(Layout.TABLES, it -> it.shape(Kept.THREE_KEEPERS), TABLE)) {
      LocalCluster cluster = kept.cluster();
      Postgres server = kept.sourceServer();
      kept.protect();
      for (ChildProcess node : cluster.nodesWith("queue")) {
        eventually(() -> assertThat(heartbeatsOf(kept, node.name())).isPositive());
      }
      cluster.node("capture1").kill();
      cluster.node("queue1").kill();
      server.stop();
      new Disk(server.dataFolder()).keepImage();
      server.restart();
      kept.source().execute("INSERT INTO postings VALUES (1)");
      server.kill();
      cluster.node("queue2").kill();
      cluster.node("queue3").pause();
      new Disk(cluster.dataFolder("queue2").resolve("kept-wal")).erase();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      Stream.of("queue1", "queue2", "capture1").map(cluster::node).forEach(ChildProcess::restart);

      kept.source().execute("INSERT INTO postings VALUES (2)"); // Both have followed it.
      eventually(
          () ->
              assertThat(cluster.node("capture1").log()).contains("too few keepers have compared"));
      kept.awaitUnprotected("too few keepers are known to have all that they confirmed");
      assertThat(kept.promote(1)).contains("too few keepers", "Nothing was changed");

      server.kill();
      cluster.node("queue3").resume();
      eventually(() -> assertThat(kept.protection().keepers()).allMatch(it -> it.lsn() != null));
      assertThat(kept.promote(1)).contains("one has followed a source that was restored");
    }
  }

  private static void requireSessionsNamedBesideAnEmptyDisk(Kept kept) throws Exception {
    kept.source().execute("ALTER DATABASE ledger SET synchronous_commit = off");
    kept.awaitUnprotected("off or local for the database");
    try (OpenTransaction pooled = OpenTransaction.on(kept.source(), "SELECT")) {
      kept.source().execute("ALTER DATABASE ledger RESET synchronous_commit");
      String session = "session " + pooled.connection().unwrap(PGConnection.class).getBackendPID();
      kept.awaitUnprotected(session);
      kept.cluster().node("queue3").kill();
      new Disk(kept.cluster().dataFolder("queue3").resolve("kept-wal")).erase();
      kept.source().execute("ANALYZE postings");
      kept.cluster().node("queue3").restart();
      eventually(
          () -> assertThat(kept.protection().keepers()).allMatch(it -> it.problem() == null));
      assertThat(kept.protection().unprotected().toString()).contains(session);
    }
    kept.awaitProtected();
  }

  /** The count that the replica has witnessed. */
  private static long heartbeatsOf(Kept kept, String node) {
    String id =
        UUID.nameUUIDFromBytes(("keeper " + node).getBytes(StandardCharsets.UTF_8)).toString();
    return Long.parseLong(
        kept.replica()
            .value(
                "SELECT coalesce(pg_sequence_last_value(to_regclass('tidemark_data.heartbeats_%s')), 0)"
                    .formatted(id.replace("-", ""))));
  }
}
