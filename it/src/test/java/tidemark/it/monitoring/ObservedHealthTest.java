package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.monitoring.StatusPage.TABLE;
import static tidemark.it.monitoring.StatusPage.awaitAllWell;
import static tidemark.it.monitoring.StatusPage.awaitWait;
import static tidemark.it.monitoring.StatusPage.get;
import static tidemark.it.monitoring.StatusPage.signal;
import static tidemark.it.monitoring.StatusPage.status;

import java.net.URI;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.WalPositionProbe;
import tidemark.node.status.Status;

/** The status says what readers get, also where the gate's own sessions notice nothing. */
class ObservedHealthTest {
  private static final String ITEMS =
      "CREATE TABLE items (id int PRIMARY KEY, v int); INSERT INTO items SELECT generate_series(1, 100), 0";

  private static final String REFUSE_FIRST_PROBE =
      """
      SET tidemark.own_session = on;
      CREATE SEQUENCE public.probes;
      CREATE FUNCTION public.refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('application_name') = 'tidemark health' THEN
          ASSERT nextval('public.probes') > 1;
        END IF;
      END $$;
      CREATE EVENT TRIGGER refuse ON login EXECUTE FUNCTION public.refuse();
      ALTER EVENT TRIGGER refuse ENABLE ALWAYS""";

  @SideBySide
  @Test
  void aShardThatTurnsTheHeadAwayIsNotReady() {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);
      Site.Server shard = site.copiesOf(1).get(0);
      Database other = shard.postgres().createDatabase("other");
      String allow = "ALTER DATABASE " + shard.database().name() + " ALLOW_CONNECTIONS ";

      other.execute(allow + "false");
      assertUnreadable(page, "could not connect to server \"tidemark_1\"");
      eventually(
          () ->
              assertThat(replication.replica().value("SELECT state, readable FROM tidemark.status"))
                  .isEqualTo("waiting|f"));
      other.execute(allow + "true");
      awaitAllWell(replication);

      shard.database().execute("UPDATE tidemark_data.shard SET fence = fence + 1");
      assertThat(refusal(replication.replica(), "TABLE holds")).isEqualTo("40001");
      assertUnreadable(page, "shard 1 does not accept this head");
    }
  }

  @SideBySide
  @Test
  void aReplicaThatLetsNobodyInIsNotReady() {
    try (Replication replication = Replication.of(TABLE)) {
      URI page = awaitAllWell(replication);
      Database other = new Database(replication.replica().port(), "postgres");
      String allow = "ALTER DATABASE " + replication.replica().name() + " ALLOW_CONNECTIONS ";

      other.execute(allow + "false");
      try {
        assertUnreadable(page, "not currently accepting connections");
      } finally {
        other.execute(allow + "true");
      }
      awaitAllWell(replication);
    }
  }

  @SideBySide
  @Test
  void aReplicaWhoseReadersHangIsNotReady() {
    Database source = Servers.newDatabase();
    source.execute(TABLE);
    try (Postgres server = Postgres.start();
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      URI page = awaitAllWell(replication);

      try (ReplicaLock unused = new ReplicaLock(replication.replica(), "LOCK tidemark.serving")) {
        assertUnreadable(page, "a reader's query");
      }
      awaitAllWell(replication);
    }
  }

  @SideBySide
  @Test
  void ofTheTablesThatOneShardHasChangedThoseThatRefuseAreNamed() {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);

      try (ReplicaLock unused = ReplicaLock.onTable(site.copiesOf(1).get(0).database(), "items")) {
        replication
            .source()
            .execute(
                "UPDATE items SET v = 1",
                "ALTER TABLE notes ADD note text",
                "ALTER TABLE items RENAME TO former_items",
                "ALTER TABLE holds RENAME TO former_holds");
        assertOnlyHoldsRefuses(replication, page);
        assertThat(replication.replica().rows("TABLE notes")).containsExactly("1");
        assertThat(replication.replica().rows("TABLE items")).hasSize(100);
      }
      awaitAllWell(replication);
    }
  }

  @SideBySide
  @Test
  void aTableIsNamedThatRefusesOnAHeadWhereTheGateCannotPublish() throws Exception {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);

      try (ReplicaLock unused =
          new ReplicaLock(replication.replica(), "LOCK tidemark.consistent IN SHARE MODE")) {
        replication.source().execute("UPDATE items SET v = 1");
        eventually(() -> assertThat(status(page).sites().get(0).readable()).isFalse());
        replication.source().execute("ALTER TABLE holds RENAME TO former_holds");

        eventually(
            () -> assertThat(refusal(replication.replica(), "TABLE holds")).isEqualTo("40001"));
        eventually(() -> assertThat(status(page).closed()).isNotNull());
        assertThat(status(page).closed().names()).containsExactly("public.holds");
        assertThat(replication.replica().rows("TABLE items")).hasSize(100);
      }
      awaitAllWell(replication);
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewGateNamesATableThatRefusesInItsFirstStatusWithAnLsn(boolean firstQueryFails) {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);

      try (ReplicaLock unused = ReplicaLock.onTable(site.copiesOf(1).get(0).database(), "items")) {
        replication
            .source()
            .execute("UPDATE items SET v = 1", "ALTER TABLE holds RENAME TO former_holds");
        assertOnlyHoldsRefuses(replication, page);
        replication.run().kill();
        if (firstQueryFails) {
          replication.replica().execute(REFUSE_FIRST_PROBE);
        }
        replication.run().restart();

        Status[] first = new Status[1];
        eventually(
            () -> {
              assertThatCode(() -> first[0] = status(page)).doesNotThrowAnyException();
              assertThat(first[0].state()).isNotEqualTo(Status.State.DOWN);
              assertThat(first[0].consistentLsn()).isNotNull();
            });
        assertThat(first[0].closed()).isNotNull();
      }
    }
  }

  @SideBySide
  @Test
  void aNewGateThatHasReadNoCopyDoesNotSayThatNoTableIsClosed() throws Exception {
    try (Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer)) {
      Database source = Servers.newDatabase();
      source.execute(TABLE[0], TABLE[1], ITEMS);
      try (Replication replication =
          Replication.between(source, site, it -> Replication.continuing(it))) {
        URI page = awaitAllWell(replication);
        source.execute("ALTER TABLE holds ADD _tm_from int");
        eventually(() -> assertThat(status(page).summary()).contains("1 table is closed"));
        eventually(
            () ->
                assertThat(
                        replication
                            .replica()
                            .rows(
                                "SELECT cause FROM tidemark.closed_tables WHERE name IS NOT NULL"))
                    .isNotEmpty()
                    .doesNotContain("changed_ahead"));
        replication.run().kill();

        // The gate's session begins with a write to this table, which readers only read.
        try (ReplicaLock unused =
            new ReplicaLock(
                site.copies().get(0).database(),
                "LOCK tidemark_data.shard_is_current IN SHARE MODE")) {
          replication.run().restart();
          Status[] first = new Status[1];
          eventually(
              () -> {
                assertThatCode(() -> first[0] = status(page)).doesNotThrowAnyException();
                assertThat(first[0].state()).isNotEqualTo(Status.State.DOWN);
                assertThat(first[0].sites()).anyMatch(Status.Site::readable);
              });

          assertThat(refusal(replication.replica(), "TABLE holds")).isEqualTo("40001");
          assertThat(first[0].consistentLsn()).isNull();
          assertThat(first[0].state()).isEqualTo(Status.State.WAITING);
        }
        eventually(() -> assertThat(status(page).consistentLsn()).isNotNull());
        assertThat(status(page).closed().names()).containsExactly("public.holds");
      }
    }
  }

  @SideBySide
  @Test
  void readersWhoWaitForALockOnOneTableAreNoticed() throws Exception {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);
      Database head = replication.replica();
      Database shard = site.copiesOf(1).get(0).database();
      Map<Database, String> locks =
          Map.of(
              head,
              "ALTER VIEW holds OWNER TO CURRENT_USER",
              shard,
              "LOCK " + ReplicaLock.storageOf(shard, "holds"));

      for (Map.Entry<Database, String> each : locks.entrySet()) {
        CompletableFuture<List<String>> read;
        try (ReplicaLock unused = new ReplicaLock(each.getKey(), each.getValue())) {
          read =
              CompletableFuture.supplyAsync(
                  () -> head.rows("TABLE holds"), task -> new Thread(task).start());
          assertUnreadable(page, "waits for a lock on");
        }
        assertThat(read.get()).hasSize(100);
        awaitAllWell(replication);
      }
    }
  }

  /** A reader with a short {@code lock_timeout} is seldom seen waiting. */
  @SideBySide
  @Test
  void aLockThatReadersWouldWaitForIsNoticed() {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);
      Database shard = site.copiesOf(1).get(0).database();
      String storage = ReplicaLock.storageOf(shard, "holds");

      for (Map.Entry<Database, String> each :
          List.of(
              Map.entry(replication.replica(), "ALTER VIEW holds OWNER TO CURRENT_USER"),
              Map.entry(shard, "LOCK " + storage),
              Map.entry(shard, "REINDEX TABLE " + storage))) {
        try (ReplicaLock unused = new ReplicaLock(each.getKey(), each.getValue())) {
          assertUnreadable(page, "waits for a lock on");
        }
        awaitAllWell(replication);
      }
    }
  }

  /** A query that hangs on a copy says nothing about the copy that has replaced it. */
  @SideBySide
  @Test
  void theProbeStartsAnewWhenTheHeadReadsAnotherCopy() {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, false), Site::smallServer);
        Replication replication = replicate(site)) {
      awaitAllWell(replication);
      awaitFollowing(replication.cluster());
      Database head = replication.replica();
      String probes = "SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark health'";
      String options = "SELECT srvoptions FROM pg_foreign_server WHERE srvname = 'tidemark_0'";
      List<String> earlier = head.rows(probes);
      String read = head.value(options);
      Site.Server first = site.copies().get(0);
      Site.Server copy =
          read.contains("port=" + first.postgres().port()) ? first : site.copies().get(1);

      try (ReplicaLock unused = ReplicaLock.onTable(copy.database(), "items")) {
        replication.source().execute("UPDATE items SET v = 1");
        replication.catchUp();
        eventually(() -> assertThat(head.rows(probes)).isNotEmpty().isNotEqualTo(earlier));
      }
      awaitAllWell(replication);
    }
  }

  @SideBySide
  @Test
  void aTableThatAnUnfinishedTransactionHasChangedIsNamed() {
    try (Replication replication = Replication.ofContinuing(TABLE[0], TABLE[1], ITEMS)) {
      URI page = awaitAllWell(replication);

      try (ReplicaLock unused = ReplicaLock.onTable(replication.replica(), "items")) {
        replication
            .source()
            .execute("BEGIN; ALTER TABLE holds ADD note text; UPDATE items SET v = 1; COMMIT");
        assertOnlyHoldsRefuses(replication, page);
      }
      awaitAllWell(replication);
    }
  }

  @SideBySide
  @Test
  void aHeadThatHoldsItsSiteUpIsNamed() throws Exception {
    try (Site site = twoShards();
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);
      Database head = replication.replica();

      // This locks the view, but nothing on a copy.
      try (ReplicaLock reader = new ReplicaLock(head, "PREPARE report AS TABLE holds")) {
        replication.source().execute("ALTER TABLE holds ADD note text");
        awaitWait(
            page, Status.Cause.REPLICA, "head: blocked by a lock held by pid " + reader.pid());
      }
      awaitAllWell(replication);

      String gates =
          head.value("SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark head'");
      signal("-STOP", gates);
      try {
        replication.source().execute("UPDATE items SET v = 1");
        awaitWait(page, Status.Cause.REPLICA, "the head: publishing the consistent LSN is slow");
      } finally {
        signal("-CONT", gates);
      }
    }
  }

  @SideBySide
  @Test
  void aSpareCopyThatTheHeadCannotReadIsWarnedOf() {
    try (Site site = Site.start(new Site.Layout(1, 2, 1, true), Site::smallServer);
        Replication replication = replicate(site)) {
      URI page = awaitAllWell(replication);
      CuttableProxy wire = site.copies().get(1).proxy().orElseThrow();

      wire.set(CuttableProxy.Cut.HEADS);
      eventually(
          () ->
              assertThat(status(page).warnings())
                  .anyMatch(text -> text.matches("the spare copy .* cannot take over.*")));
      wire.set(CuttableProxy.Cut.NONE);
      eventually(() -> assertThat(status(page).warnings()).isEmpty());
    }
  }

  /**
   * After the commit only the WAL writer flushes, so the flushed WAL ends in a torn record. The
   * standby is down, and the grant leaves a hint bit that the probe's own transaction has to log.
   */
  @SideBySide
  @Test
  void aCommitJustBelowATornRecordIsKnownToBeDue() throws Exception {
    try (Postgres server = Postgres.start(Map.of("autovacuum", "off", "wal_log_hints", "on"))) {
      Database source = server.createDatabase("source");
      source.execute(TABLE);
      try (Replication replication = Replication.between(source, Servers.newDatabase());
          Scope scope = new Scope();
          Connection connection = source.connect();
          Statement writer = connection.createStatement()) {
        replication.catchUp();
        replication.run().kill();
        String flusher =
            source.value(
                "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'");
        signal("-STOP", flusher);
        try {
          source.execute(
              "GRANT EXECUTE ON FUNCTION pg_current_xact_id TO pg_monitor",
              "ALTER SYSTEM SET synchronous_standby_names = 'absent'",
              "SELECT pg_reload_conf()",
              "CHECKPOINT",
              "SET synchronous_commit = local; UPDATE holds SET v = 1");
          Lsn commit = Lsn.parse(source.value("SELECT pg_current_wal_flush_lsn()"));
          writer.execute("BEGIN; INSERT INTO holds SELECT generate_series(101, 1000), 0");
          eventually(
              () ->
                  assertThat(source.value("SELECT pg_current_wal_flush_lsn() > '" + commit + "'"))
                      .isEqualTo("t"));

          WalPositionProbe probe =
              Source.of(replication.cluster().config()).positionProbe(scope, "");
          assertThat(probe.read())
              .as("a new gate's first reading")
              .matches(first -> first.isEndUnknown() || first.sendable().covers(commit));
          eventually(() -> assertThat(probe.read().sendable()).matches(end -> end.covers(commit)));
        } finally {
          signal("-CONT", flusher);
        }
      }
    }
  }

  private static void assertUnreadable(URI page, String reason) {
    eventually(
        () -> {
          Status status = status(page);
          assertThat(status.summary()).contains(reason);
          assertThat(status.sites()).isNotEmpty().noneMatch(Status.Site::readable);
          assertThat(get(page, "readyz?lag=1h").statusCode()).isEqualTo(503);
        });
  }

  private static void assertOnlyHoldsRefuses(Replication replication, URI page) {
    Database replica = replication.replica();
    eventually(
        () -> {
          assertThat(refusal(replica, "TABLE holds")).isEqualTo("40001");
          assertThat(replica.rows("SELECT name, cause FROM tidemark.closed_tables"))
              .containsExactly("public.holds|changed_ahead");
          assertThat(get(page, "readyz?lag=1h").statusCode()).isEqualTo(503);
          assertThat(get(page, "readyz?lag=1h&closed=allow").statusCode()).isEqualTo(200);
        });
  }

  private static Site twoShards() {
    return Site.start(new Site.Layout(2, 1, 1, false), Site::smallServer);
  }

  private static Replication replicate(Site site) {
    Database source = Servers.newDatabase();
    source.execute(TABLE[0], TABLE[1], ITEMS, "CREATE TABLE notes AS SELECT 1 AS id");
    return Replication.between(
        source,
        site,
        it ->
            it.channels(2)
                .plan(Map.of("public.holds", "0-1", "public.items", "1", "public.notes", "0"))
                .set("apply.evict-after", "1h"));
  }
}
