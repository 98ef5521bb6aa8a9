package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.recovery.Rebuilds.cluster;
import static tidemark.it.recovery.Rebuilds.replicate;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.source.RewritingProxy;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;
import tidemark.lab.rig.Wait;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Replica;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.replica.versions.head.HeadSession;
import tidemark.node.role.gate.publish.PublishSession;

/** Queues that are new, or have gone back in time, know less than the replica's readers. */
class NewQueuesTest {
  private static final String TABLE = "CREATE TABLE t (k int PRIMARY KEY)";
  private static final String ROWS = "INSERT INTO t SELECT generate_series(%d, %d)";
  private static final String COUNT = "SELECT count(*) FROM t";
  private static final String SLOT =
      "FROM pg_replication_slots WHERE database = current_database() AND NOT temporary AND slot_name LIKE 'tidemark%'";

  /** The last barrier of an early closure has the negated LSN as its id. */
  private static final String HOLD_AT_THE_END =
      """
      CREATE FUNCTION public.hold() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_xact_lock(1) FROM unnest(NEW.made) id WHERE id % 8 = -1; RETURN NEW; END $$;
      CREATE TRIGGER hold BEFORE INSERT ON tidemark_data.arrival FOR EACH ROW EXECUTE FUNCTION public.hold();
      ALTER TABLE tidemark_data.arrival ENABLE ALWAYS TRIGGER hold\
      """;

  private static final String LEDGER =
      "CREATE TABLE altered (k int PRIMARY KEY); CREATE TABLE debits (k int PRIMARY KEY); CREATE TABLE credits (k int PRIMARY KEY)";

  /** With two shards, all three are on the first. */
  private static final Map<String, String> LEDGER_PLAN =
      Map.of("public.altered", "0", "public.debits", "0", "public.credits", "2");

  /** A batch that waits for a lock would still commit after its node has gone. */
  private static final String END_WORKERS =
      "SELECT pg_terminate_backend(pid, 20000) FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'";

  private static final Duration STAYS_CLOSED = Duration.ofSeconds(3);

  @SideBySide
  @Test
  void aShardThatLagsBehindARebuiltOneSkipsNothing() {
    Database source = Servers.newDatabase();
    source.execute(TABLE, ROWS.formatted(1, 100));
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication =
            replicate(source, site, cluster(source.uri(), site).plan(Map.of("public.t", "0-3")))) {
      replication.assertSame();
      Site.Server lagging = site.copiesOf(1).get(0);
      try (ReplicaLock unused =
          new ReplicaLock(lagging.database(), "LOCK tidemark_data.channel IN EXCLUSIVE MODE")) {
        source.execute(ROWS.formatted(101, 200));
        Rebuilds.lose(site.copiesOf(0));
        eventually(() -> assertThat(replication.run().log()).contains(" is built"));
        replication.run().kill();
        lagging.postgres().halt(); // Ends the batches that wait for the lock.
      }
      lagging.postgres().restart();
      dataDirectory(replication).erase();
      replication.run().restart();

      replication.assertSame();
    }
  }

  /** It names a slot that is gone, while the replica has a later one. */
  @SideBySide
  @Test
  void aDataDirectoryFromBeforeAResyncOfAllIsReplaced() {
    try (Replication replication = Replication.of(TABLE)) {
      replication.assertSameAfter(ROWS.formatted(1, 100));
      replication.run().kill();
      dataDirectory(replication).keepImage();
      replication.run().restart();
      replication.assertSameAfter(ROWS.formatted(101, 200));
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      replication.assertSameAfter(ROWS.formatted(201, 300));
      List<String> slots = replication.source().rows("SELECT slot_name " + SLOT);
      replication.run().kill();
      dataDirectory(replication).restoreImage();
      replication.source().execute(ROWS.formatted(301, 400));
      replication.run().restart();

      replication.assertSameAfter(ROWS.formatted(401, 500));
      assertThat(replication.source().rows("SELECT slot_name " + SLOT)).isEqualTo(slots);
    }
  }

  /** One channel has passed the slot's position, and the others have had nothing to apply. */
  @SideBySide
  @Test
  void unreportedDdlIsClosedAboveAllThatTheChannelsHaveApplied() {
    try (Replication replication = Replication.of(TABLE)) {
      keepSlot(replication);
      replication.assertSameAfter(ROWS.formatted(1, 1));
      loseQueuesAndRewindSlot(replication);
      replication.source().execute("EXPLAIN ANALYZE CREATE TABLE unreported AS SELECT 1 AS k");
      Lsn created = replication.sourceLsn();
      replication.run().restart();

      replication.cluster().awaitLsn(created, TIMEOUT);
      assertThat(refusal(replication.replica(), "TABLE unreported")).isIn("", "40001");
      replication.awaitOpen();
      replication.assertSameAfter(ROWS.formatted(2, 100));
    }
  }

  /** The record that capture has taken these rows from the WAL is lost too. */
  @SideBySide
  @Test
  void aRewriteThatTheReplicaHasIsNotJudgedAgain() {
    Database source = Servers.newDatabase();
    source.execute(TABLE, ROWS.formatted(1, 40_000));
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), it -> it.set("decoding", "physical"))) {
      eventually(() -> assertThat(replication.run().log()).contains("physical decoder takes over"));
      keepSlot(replication);
      replication.assertSameAfter("ALTER TABLE t ALTER k TYPE bigint USING -k");
      loseQueuesAndRewindSlot(replication);
      replication.run().restart();

      replication.assertSameAfter(ROWS.formatted(2, 100));
      assertThat(replication.run().log()).contains("but no queues").doesNotContain("resynced");
    }
  }

  /** A lock holds the channels between the barriers of a commit that is not in the WAL. */
  @SideBySide
  @Test
  void channelsAmidAnEarlyClosureSkipNoRow() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(TABLE, "CREATE TABLE altered (k int PRIMARY KEY, v int)");
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), it -> it.set("apply.evict-after", "1h"))) {
      keepSlot(replication);
      replication.replica().execute(HOLD_AT_THE_END);
      try (OpenTransaction unused =
          OpenTransaction.on(replication.replica(), "BEGIN; SELECT pg_advisory_xact_lock(1)")) {
        source.execute(unreported("ALTER TABLE altered DROP v", ROWS.formatted(1, 100)));
        String amid = "SELECT min(ordinal) > 0 FROM tidemark_data.channel WHERE channel >= 0";
        eventually(() -> assertThat(replication.replica().value(amid)).isEqualTo("t"));
        loseQueuesAndRewindSlot(replication);
      }
      replication.run().restart();

      replication.catchUp();
      assertThat(replication.replica().value(COUNT)).isEqualTo("100");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  /**
   * Without the closure, the commit after it would come again with barriers that one has passed.
   */
  @SideBySide
  @Test
  void channelsOnBothSidesOfACommitAfterAnEarlyClosureGoOn() {
    Database source = Servers.newDatabase();
    source.execute(LEDGER);
    Database replica = Servers.newDatabase();
    try (Replication replication =
        Replication.between(source, replica, it -> it.channels(4).plan(LEDGER_PLAN))) {
      keepSlot(replication);
      try (ReplicaLock unused = ReplicaLock.onTable(replica, "credits")) {
        postAfterUnreportedDdl(source, replica);
        loseQueuesAndRewindSlot(replication);
        replica.execute(END_WORKERS);
      }
      replication.run().restart();

      replication.catchUp();
      replication.awaitOpen();
      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("all tables are copied again");
    }
  }

  @SideBySide
  @Test
  void shardsOnBothSidesOfALostEarlyClosureAreFilledAgain() {
    Database source = Servers.newDatabase();
    source.execute(LEDGER);
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication =
            replicate(source, site, cluster(source.uri(), site).plan(LEDGER_PLAN))) {
      replication.assertSame();
      Database ahead = site.copiesOf(0).get(0).database();
      Database behind = site.copiesOf(1).get(0).database();
      try (ReplicaLock unused = ReplicaLock.onTable(ahead, "credits");
          ReplicaLock unusedToo =
              new ReplicaLock(behind, "LOCK tidemark_data.channel IN EXCLUSIVE MODE")) {
        postAfterUnreportedDdl(source, ahead);
        replication.run().kill();
        dataDirectory(replication).erase();
        ahead.execute(END_WORKERS);
        behind.execute(END_WORKERS);
      }
      replication.run().restart();

      replication.catchUp();
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  /**
   * It has a row that cannot be carried, so capture drops that table's rows. A proxy makes it pass
   * them on the second time, as it does if it finds the table closed by then.
   */
  @SideBySide
  @Test
  void aCopyIsRebuiltIfACommitComesAgainWithOtherChanges() throws IOException, SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        TABLE, LEDGER, "ALTER TABLE altered ADD named regclass; ALTER TABLE debits ADD note text");
    Database replica = Servers.newDatabase();
    String odd = "pg_toast.pg_toast_2619";
    try (RewritingProxy proxy = new RewritingProxy(source.port());
        Replication replication =
            Replication.between(
                new Database(proxy.port(), source.name()),
                replica,
                it ->
                    Replication.continuing(
                        it.channels(1)
                            .accept(List.of("type:regclass"))
                            .set("apply.evict-after", "1h")))) {
      replication.catchUp();
      replication.awaitOpen();
      try (ReplicaLock unused = ReplicaLock.onTable(replica, "credits")) {
        source.execute(
            """
            BEGIN; INSERT INTO altered VALUES (0, '%s'); INSERT INTO altered SELECT generate_series(1, 100);
            INSERT INTO debits SELECT g, repeat('x', 1500) FROM generate_series(1, 20000) g;
            INSERT INTO credits VALUES (1); COMMIT"""
                .formatted(odd));
        eventually(
            () ->
                assertThat(replica.rows("SELECT FROM tidemark_data.channel WHERE ordinal > 100"))
                    .isNotEmpty());
        replication.run().kill();
        dataDirectory(replication).erase();
        replica.execute(END_WORKERS);
      }
      // No copy can be built with that value.
      source.execute("UPDATE altered SET named = NULL");
      proxy.replaceInAnswers(odd, "pg_catalog.pg_database");
      replication.run().restart();

      eventually(
          () -> assertThat(replication.run().log()).contains("has come again with other changes"));
      replication.catchUp();
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  /** Returns once the copy has the debit. */
  private static void postAfterUnreportedDdl(Database source, Database copy) {
    String debits = "SELECT count(*) FROM " + ReplicaLock.storageOf(copy, "debits");
    source.execute(
        unreported(
            "ALTER TABLE altered ADD v int",
            "INSERT INTO altered VALUES (1, 1); INSERT INTO debits VALUES (1); INSERT INTO credits VALUES (1)"));
    eventually(() -> assertThat(copy.value(debits)).isEqualTo("1"));
  }

  /** One transaction, whose DDL fires no event trigger. */
  private static String unreported(String ddl, String rows) {
    String triggers =
        "DO $$ DECLARE t name; BEGIN FOR t IN SELECT evtname FROM pg_event_trigger LOOP EXECUTE format('ALTER EVENT TRIGGER %%I %s', t); END LOOP; END $$";
    return "BEGIN; %s; %s; %s; %s; COMMIT"
        .formatted(triggers.formatted("DISABLE"), ddl, triggers.formatted("ENABLE ALWAYS"), rows);
  }

  /** Copies the slot once it has passed all that the start has written. */
  private static void keepSlot(Replication replication) {
    Database source = replication.source();
    replication.assertSame();
    String passed =
        "SELECT confirmed_flush_lsn >= '%s' %s".formatted(replication.sourceLsn(), SLOT);
    eventually(() -> assertThat(source.value(passed)).isEqualTo("t"));
    source.execute(
        "SELECT pg_copy_logical_replication_slot(slot_name, 'kept_' || slot_name) " + SLOT);
  }

  /** As if the source had not heard from capture since {@link #keepSlot}. */
  private static void loseQueuesAndRewindSlot(Replication replication) {
    Database source = replication.source();
    replication.run().kill();
    dataDirectory(replication).erase();
    eventually(() -> assertThat(source.value("SELECT active " + SLOT)).isEqualTo("f"));
    String slot = source.value("SELECT slot_name " + SLOT);
    source.execute(
        "SELECT pg_drop_replication_slot('%s')".formatted(slot),
        "SELECT pg_copy_logical_replication_slot('kept_%1$s', '%1$s')".formatted(slot),
        "SELECT pg_drop_replication_slot('kept_%s')".formatted(slot));
  }

  @SideBySide
  @Test
  void aMachineThatGoesBackWithQueuesAndReplicaNeverAnswersWithLess() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer.createDatabase("source"), server)) {
      List<Disk> disks = List.of(dataDirectory(replication), new Disk(server.dataFolder()));
      replication.run().kill();
      server.stop();
      disks.forEach(Disk::keepImage);
      server.restart();
      replication.run().restart();
      replication.assertSameAfter(ROWS.formatted(1, 10));

      replication.run().kill();
      server.stop();
      sourceServer.stop();
      disks.forEach(Disk::restoreImage);
      server.restart();
      replication.run().restart();
      assertStaysClosedUnderAGate(replication);

      sourceServer.restart();
      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      eventually(() -> assertThat(refusal(replication.replica(), COUNT)).isEmpty());
      assertThat(replication.replica().value(COUNT)).isEqualTo("10");
    }
  }

  @SideBySide
  @Test
  void aServerWithAnOldDiskStaysClosedThoughItsSiteIsNowSetToWait() {
    try (Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = Servers.newDatabase();
      source.execute(TABLE, "CREATE TABLE unfit (k int PRIMARY KEY)");
      Postgres waiting = other.servers().get(0).postgres();
      Database replica = other.servers().get(0).database();
      try (Replication replication =
          Replication.between(
              source,
              server.createDatabase("replica"),
              it -> Replication.continuing(it.site(other)))) {
        eventually(() -> assertThat(refusal(replica, COUNT)).isEmpty());
        waiting.stop();
        new Disk(waiting.dataFolder()).keepImage();
        waiting.restart();
        source.execute("ALTER TABLE unfit ADD _tm_unfit int", ROWS.formatted(1, 10));
        awaitCount(replication, replica, "10");

        replication.run().kill();
        waiting.stop();
        new Disk(waiting.dataFolder()).restoreImage();
        waiting.restart();
        replication.cluster().set("sites.other.on-closed-table", "wait");
        replication.run().restart();
        replication.catchUp();
        assertStaysClosed(replica);

        source.execute("ALTER TABLE unfit DROP _tm_unfit");
        awaitCount(replication, replica, "10");
      }
    }
  }

  /** The second site is built again from the first, which has stopped short of the closing. */
  @SideBySide
  @Test
  void aSecondSiteGoesOnThoughItsPeerWaitsForAClosedTable() {
    Database source = Servers.newDatabase();
    source.execute(TABLE, "CREATE TABLE unfit (k int PRIMARY KEY)");
    try (Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(
                source,
                server.createDatabase("replica"),
                it ->
                    it.site(other)
                        .set("on-closed-table", "wait")
                        .set("sites.other.on-closed-table", "continue"))) {
      Database far = other.servers().get(0).database();
      replication.catchUp();
      awaitCount(replication, far, "0");
      source.execute("ALTER TABLE unfit ADD _tm_unfit int", ROWS.formatted(1, 10));
      awaitCount(replication, far, "10");

      replication.run().kill();
      dataDirectory(replication).erase();
      source.execute(ROWS.formatted(11, 20));
      replication.run().restart();

      awaitCount(replication, far, "20");
      awaitCount(replication, replication.replica(), "0");
      source.execute("ALTER TABLE unfit DROP _tm_unfit");
      awaitCount(replication, replication.replica(), "20");
      replication.awaitOpen();
      replication.assertSame();
      eventually(() -> assertThat(refusal(far, "TABLE unfit")).isEmpty());
    }
  }

  /** Both sites are down, so only the queues have the resync's rows. */
  @SideBySide
  @Test
  void aResyncWaitsForNoSiteAndIsRepeatedIfTheBookieAloneLosesItsRows() throws SQLException {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(TABLE, ROWS.formatted(1, 10));
      Postgres lost = other.servers().get(0).postgres();
      Database far = other.servers().get(0).database();
      try (Replication replication =
          Replication.between(
              source,
              server.createDatabase("replica"),
              it -> Replication.continuing(it.site(other)))) {
        awaitCount(replication, far, "10");
        replication.assertSame();
        lost.stop();
        server.stop();
        Disk bookie = new Disk(replication.cluster().dataFolder("run").resolve("queue"));
        replication.run().pause();
        bookie.keepImage();
        replication.run().resume();

        source.execute("ALTER TABLE t ADD number bigserial");
        eventually(() -> assertThat(replication.run().log()).contains("resynced 10 rows"));

        replication.run().kill();
        bookie.restoreImage();
        server.restart();
        lost.restart();
        // Otherwise a second resync may happen to hide the loss.
        try (OpenTransaction unused =
            OpenTransaction.on(source, "BEGIN; " + ROWS.formatted(0, 0))) {
          replication.run().restart();
          replication.catchUp();
          assertThat(refusal(replication.replica(), COUNT)).isEqualTo("40001");
        }
        replication.awaitOpen();
        replication.assertSame();
        awaitCount(replication, far, "10");
      }
    }
  }

  @SideBySide
  @Test
  void aMachineThatGoesBackIntoAPauseThatHasEndedStaysClosed() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Replication replication = start(sourceServer.createDatabase("source"), server)) {
      finish(replication.cluster().command("pause"), 0);
      replication.source().execute(ROWS.formatted(1, 10));
      withMachineDown(replication, server, Disk::keepImage);
      awaitCount(replication, replication.replica(), "0");
      sourceServer.stop();
      assertThat(finish(replication.cluster().command("resume"), 1))
          .contains("The source has to note");
      sourceServer.restart();
      finish(replication.cluster().command("resume"), 0);
      replication.assertSame();

      withMachineDown(replication, server, Disk::restoreImage);
      assertStaysClosedUnderAGate(replication);
    }
  }

  @SideBySide
  @Test
  void anOldDataDirectoryBringsBackNoPauseThatTheReplicaHasPassed() {
    try (Postgres server = Site.smallServer();
        Replication replication = start(Servers.newDatabase(), server)) {
      finish(replication.cluster().command("pause"), 0);
      replication.run().kill();
      dataDirectory(replication).keepImage();
      replication.run().restart();
      eventually(
          () ->
              assertThat(replication.cluster().status().path("state").asText())
                  .isEqualTo("paused"));
      finish(replication.cluster().command("resume"), 0);
      replication.assertSameAfter(ROWS.formatted(1, 10));

      replication.run().kill();
      dataDirectory(replication).restoreImage();
      replication.source().execute(ROWS.formatted(11, 20));
      replication.run().restart();

      awaitCount(replication, replication.replica(), "20");
    }
  }

  @SideBySide
  @Test
  void aPauseOutlastsTheDataDirectory() {
    try (Postgres server = Site.smallServer();
        Replication replication = start(Servers.newDatabase(), server)) {
      finish(replication.cluster().command("pause"), 0);
      replication.run().kill();
      dataDirectory(replication).erase();
      replication.source().execute(ROWS.formatted(1, 10));
      server.restart();
      replication.run().restart();
      eventually(() -> assertThat(refusal(replication.replica(), COUNT)).isEmpty());
      assertThat(replication.replica().value(COUNT)).isEqualTo("0");
      assertThat(finish(replication.cluster().command("resume"), 0)).contains("Resumed from");
      replication.assertSame();
    }
  }

  /** Both disks go back together, so nothing else tells that the queues are old. */
  @SideBySide
  @Test
  void aPauseOutlastsADataDirectoryFromBeforeIt() {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(source, server.createDatabase("replica"), it -> it.site(other))) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      awaitCount(replication, other.servers().get(0).database(), "0");
      other.servers().get(0).postgres().stop(); // It holds the slot back.
      withMachineDown(replication, server, Disk::keepImage);
      awaitCount(replication, replication.replica(), "0");
      ChildProcess pause = cluster.command("pause"); // It would wait for the other site.
      String noted = "SELECT last_value > 0 FROM pg_sequences WHERE sequencename = 'paused_at'";
      eventually(() -> assertThat(source.rows(noted)).containsExactly("t"));
      pause.kill();
      source.execute(ROWS.formatted(1, 10));

      withMachineDown(replication, server, Disk::restoreImage);
      Lsn end = replication.sourceLsn();
      eventually(
          () ->
              assertThat(cluster.status().path("channels").findValuesAsText("watermark_lsn"))
                  .isNotEmpty()
                  .allMatch(watermark -> Lsn.parse(watermark).covers(end)));
      eventually(() -> assertThat(refusal(replication.replica(), COUNT)).isEmpty());
      assertThat(replication.replica().value(COUNT)).isEqualTo("0");
      assertThat(finish(cluster.command("resume"), 0)).contains("Resumed from");
      replication.assertSame();
    }
  }

  /** The site that is down holds the slot back, which would give the old disks away. */
  @SideBySide
  @Test
  void aMachineThatGoesBackToWhenItsSiteWaitedStaysClosed() {
    Database source = Servers.newDatabase();
    source.execute(TABLE, "CREATE TABLE unfit (k int PRIMARY KEY)");
    try (Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer);
        Replication replication =
            Replication.between(
                source,
                server.createDatabase("replica"),
                it -> it.site(other).set("on-closed-table", "wait"))) {
      replication.catchUp();
      awaitCount(replication, other.servers().get(0).database(), "0");
      other.servers().get(0).postgres().stop();
      replication.cluster().set("on-closed-table", "continue");
      withMachineDown(replication, server, Disk::keepImage);
      source.execute("ALTER TABLE unfit ADD _tm_unfit int", ROWS.formatted(1, 10));
      awaitCount(replication, replication.replica(), "10");

      replication.cluster().set("on-closed-table", "wait");
      withMachineDown(replication, server, Disk::restoreImage);
      Lsn end = replication.sourceLsn();
      eventually(
          () ->
              assertThat(Lsn.parse(replication.cluster().status().path("gate_lsn").asText("0/0")))
                  .isGreaterThanOrEqualTo(end));
      assertStaysClosed(replication.replica());
    }
  }

  @SideBySide
  @Test
  void aMachineThatRestartsNeedsOnlyTheBeginningOfItsBacklog() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer()) {
      Database source = sourceServer.createDatabase("source");
      source.execute(TABLE, "CREATE TABLE late (k int PRIMARY KEY)");
      try (Replication replication =
          Replication.between(
              source,
              server.createDatabase("replica"),
              it -> it.plan(Map.of("public.t", "0", "public.late", "1")))) {
        replication.catchUp();
        replication.run().kill();
        server.restart();
        source.execute(
            "SELECT pg_logical_emit_message(false, '', repeat('x', 10000000))",
            ROWS.formatted(1, 10),
            "INSERT INTO late VALUES (1)");
        try (ReplicaLock unused = ReplicaLock.onTable(replication.replica(), "late")) {
          replication.run().restart();
          eventually(() -> assertThat(refusal(replication.replica(), COUNT)).isEmpty());
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aDataDirectoryFromAnEarlierTimeIsReplaced() {
    try (Postgres server = Site.smallServer();
        Replication replication = start(Servers.newDatabase(), server)) {
      replication.run().kill();
      dataDirectory(replication).keepImage();
      for (int term = 1; term <= 2; term++) {
        replication.run().restart();
        replication.assertSameAfter(ROWS.formatted(term, term));
        replication.run().kill();
      }
      dataDirectory(replication).restoreImage();
      replication.run().restart();

      replication.assertSameAfter(ROWS.formatted(3, 10));
      assertThat(replication.run().log()).containsOnlyOnce("copying 1 table");
    }
  }

  @SideBySide
  @Test
  void aReplicaFromBeforeTheQueuesWereMadeIsBuiltAgain() {
    try (Postgres server = Site.smallServer();
        Replication replication = start(Servers.newDatabase(), server)) {
      goAheadOfAnImage(replication, server);
      replication.run().kill();
      dataDirectory(replication).erase();
      replication.run().restart();
      replication.assertSameAfter(ROWS.formatted(11, 20));

      server.stop();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();

      replication.assertSameAfter(ROWS.formatted(21, 30));
    }
  }

  @SideBySide
  @Test
  void aReplicaThatIsBehindTheSlotIsBuiltAgainThoughTheQueuesAreGone() {
    try (Postgres server = Site.smallServer();
        Replication replication = start(Servers.newDatabase(), server)) {
      goAheadOfAnImage(replication, server);
      replication.run().kill();
      server.stop();
      dataDirectory(replication).erase();
      new Disk(server.dataFolder()).restoreImage();
      server.restart();
      replication.run().restart();

      replication.assertSameAfter(ROWS.formatted(11, 20));
    }
  }

  /** The other site has the only trace of a commit, and a resync of all tables would end that. */
  @SideBySide
  @Test
  void aRestoredSourceIsNotCopiedAgainForAReplicaThatIsBehindTheSlot() {
    try (Postgres sourceServer = Site.smallServer();
        Postgres server = Site.smallServer();
        Site other = Site.start("other", Site.Layout.ONE_SERVER, Site::smallServer)) {
      Database source = sourceServer.createDatabase("source");
      source.execute(TABLE);
      Database witness = other.servers().get(0).database();
      try (Replication replication =
          Replication.between(source, server.createDatabase("replica"), it -> it.site(other))) {
        awaitCount(replication, witness, "0");
        goAheadOfAnImage(replication, server);
        sourceServer.stop();
        new Disk(sourceServer.dataFolder()).keepImage();
        sourceServer.restart();
        source.execute(ROWS.formatted(11, 20));
        awaitCount(replication, witness, "20");

        replication.run().kill();
        dataDirectory(replication).erase();
        for (Postgres restored : List.of(sourceServer, server)) {
          restored.stop();
          new Disk(restored.dataFolder()).restoreImage();
          restored.restart();
        }
        for (int segment = 0; segment < 3; segment++) {
          source.execute("SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()");
        }
        replication.run().restart();

        eventually(
            () ->
                assertThat(replication.run().log())
                    .containsAnyOf(
                        "is no longer in the source's WAL", "all tables are copied again"));
        assertThat(replication.run().log()).doesNotContain("all tables are copied again");
        assertThat(witness.value(COUNT)).isEqualTo("20");
      }
    }
  }

  /**
   * A head that was replaced may still have a lease, and the shards' fence is all that stops it.
   */
  @SideBySide
  @Test
  void noEpochOfEarlierQueuesIsLetInAgain() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = replicate(source, site, cluster(source.uri(), site));
        Scope scope = new Scope()) {
      replication.assertSame();
      Database head = replication.replica();
      String epoch = "SELECT epoch FROM tidemark.consistent";
      long earlier = Long.parseLong(head.value(epoch));
      replication.run().kill();

      // What new queues do to the shards and to the head, before a gate activates one.
      IntStream.range(0, 2)
          .mapToObj(shard -> site.copiesOf(shard).get(0).database())
          .forEach(shard -> shard.execute("UPDATE tidemark_data.shard SET fence = 0"));
      DatabaseUri uri = DatabaseUri.parse(head.uri());
      String id = head.value("SELECT replicator FROM tidemark_data.head");
      var unchanged = replication.cluster().config().sites().get(0);
      new HeadSession(scope, uri, new HeadLayout(unchanged, planOf(head), id, 1, Duration.ZERO));
      assertThat(refusal(head, COUNT)).isEqualTo("40001");

      dataDirectory(replication).erase();
      replication.run().restart();
      replication.assertSameAfter(ROWS.formatted(1, 10));
      assertThat(Math.abs(Long.parseLong(head.value(epoch)) - earlier)).isGreaterThan(1000);
    }
  }

  /** These sessions stand for those of a gate that has not noticed the new queues. */
  @SideBySide
  @Test
  void aGateOfEarlierQueuesNeitherFencesACopyNorActivatesAHead() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Site site = Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
        Replication replication = replicate(source, site, cluster(source.uri(), site));
        Scope scope = new Scope()) {
      replication.assertSame();
      replication.run().kill();
      Database shard = site.copiesOf(1).get(0).database();
      String id = shard.value("SELECT id FROM tidemark_data.setup");
      long queues = Long.parseLong(shard.value("SELECT queues FROM tidemark_data.setup"));
      Config config = replication.cluster().config();
      var main = config.sites().get(0);
      PublishSession copy =
          new PublishSession(
              scope,
              new Replica(config, main.copies().get(1), id, queues),
              main,
              List.of(),
              unused -> {});
      RoutingPlan plan = planOf(replication.replica());
      HeadSession head =
          new HeadSession(
              scope, main.heads().get(0), new HeadLayout(main, plan, id, queues, Duration.ZERO));
      new HeadSession(
          scope, main.heads().get(0), new HeadLayout(main, plan, id, queues + 1, Duration.ZERO));
      assertThatThrownBy(() -> head.standBy(Long.MAX_VALUE)).hasMessageContaining("other queues");
      assertThatThrownBy(() -> head.lease().activate(Long.MAX_VALUE))
          .hasMessageContaining("other queues");

      dataDirectory(replication).erase();
      replication.run().restart();
      replication.assertSameAfter(ROWS.formatted(1, 10));

      assertThatThrownBy(() -> copy.fence(Long.MAX_VALUE, false))
          .hasMessageContaining("other queues");
      replication.assertSameAfter(ROWS.formatted(11, 20));
    }
  }

  private static Replication start(Database source, Postgres server) {
    source.execute(TABLE);
    Replication replication = Replication.between(source, server.createDatabase("replica"));
    replication.catchUp();
    return replication;
  }

  /** Keeps an image of the replica, and goes on until the slot has passed it. */
  private static void goAheadOfAnImage(Replication replication, Postgres server) {
    server.stop();
    new Disk(server.dataFolder()).keepImage();
    server.restart();
    replication.assertSameAfter(ROWS.formatted(1, 10));
    Lsn passed = replication.sourceLsn();
    eventually(
        () ->
            assertThat(
                    replication
                        .source()
                        .value(
                            "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE database = current_database() AND NOT temporary"
                                .formatted(passed)))
                .isEqualTo("t"));
  }

  private static void withMachineDown(
      Replication replication, Postgres server, Consumer<Disk> action) {
    replication.run().kill();
    server.stop();
    List.of(dataDirectory(replication), new Disk(server.dataFolder())).forEach(action);
    server.restart();
    replication.run().restart();
  }

  private static RoutingPlan planOf(Database head) {
    return Json.read(head.value("SELECT plan FROM tidemark_data.head"), RoutingPlan.class);
  }

  private static Disk dataDirectory(Replication replication) {
    return new Disk(replication.cluster().dataFolder("run"));
  }

  private static void awaitCount(Replication replication, Database replica, String count) {
    replication.awaitRows(replica, COUNT, count);
  }

  private static void assertStaysClosedUnderAGate(Replication replication) {
    assertThat(
            Wait.until(
                TIMEOUT,
                () -> !replication.cluster().status().path("gate_lsn").asText("0/0").equals("0/0")))
        .isTrue();
    assertStaysClosed(replication.replica());
  }

  private static void assertStaysClosed(Database replica) {
    assertThat(Wait.until(STAYS_CLOSED, () -> !refusal(replica, COUNT).equals("40001")))
        .as("it answers")
        .isFalse();
  }
}
