package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.assertStoppedAt;
import static tidemark.it.source.Sources.createSource;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;

/** A source on which reading would lose data is refused at first, and whenever it becomes so. */
class UnfitSourceTest {
  private static final String SCHEMA_SESSIONS =
      "SELECT FROM pg_stat_activity WHERE application_name = 'tidemark schema'";
  private static final String AS_STANDBY = "would take Tidemark for a synchronous standby";
  private static final String WAITING_FOR_A_STANDBY =
      "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
  private static final String RELEASE = "(SELECT current_setting('server_version_num')::int)";

  @SideBySide
  @Test
  void aReleaseWhoseWalsenderCanMissANewlyPublishedTable() throws IOException {
    try (Postgres server = Servers.small(Version.DEFAULT);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      createSource(server, TABLE);
      Database source = new Database(proxy.port(), Sources.NAME);
      for (int release : List.of(150_012, 160_008, 170_004)) {
        pretend(proxy, release);
        assertThat(check(source, 2)).contains("can lose the changes", "Update the source to");
      }
      pretend(proxy, 170_005);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.assertSame();
        pretend(proxy, 170_004); // As after a failover to a standby that was not updated.
        server.restart();
        source.execute("INSERT INTO t VALUES (2)");
        assertStoppedAt(replication, "can lose the changes", "1");
      }
    }
  }

  @SideBySide
  @Test
  void captureNeverAcknowledgesACommitInPlaceOfASynchronousStandby() {
    try (Postgres server = Postgres.start(Map.of("synchronous_commit", "local"))) {
      Database source = createSource(server, TABLE);
      for (String names : List.of("ANY 1 (a, *)", "\"*\"", "a,\"Tidemark Capture\"")) {
        setStandbys(source, names);
        assertThat(check(source, 2)).contains(AS_STANDBY, names);
      }
      setStandbys(source, "FIRST 1 (tidemark, \"a*\", \"a\"\"tidemark capture\")");
      assertThat(check(source, 0)).doesNotContain(AS_STANDBY);
      setStandbys(source, "");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.assertSame();
        setStandbys(source, "*");
        CompletableFuture<Void> commit = commitSynchronously(source, "INSERT INTO t VALUES (2)");
        eventually(() -> assertThat(commit.isDone() || isRefused(replication)).isTrue());
        assertThat(commit).isNotDone();
        replication.assertStoppedBecause(AS_STANDBY);
        assertThat(finish(replication.cluster().command("check"), 2)).contains(AS_STANDBY);
        assertThat(commit).isNotDone();

        setStandbys(source, "");
        commit.join();
        replication.assertSame();
      }
    }
  }

  /** A failover manager may set "*" just then, and all that is confirmed would be acknowledged. */
  @ParameterizedTest
  @ValueSource(strings = {"on", "off"})
  void aCommitThatWaitsForANamedStandbyIsNotConfirmed(String tracking) throws Exception {
    try (Postgres server =
            Postgres.start(Map.of("synchronous_commit", "local", "track_activities", tracking));
        WatchedSource watched = WatchedSource.on(server, TABLE);
        Scope scope = new Scope()) {
      Database source = watched.database();
      Source.Watch watch = watched.asSource().watch(scope, watched.slot());
      setStandbys(source, "absent");
      List<CompletableFuture<Void>> commits = new ArrayList<>();
      // The setting takes effect once the checkpointer has read it.
      eventually(
          () -> {
            if (commits.stream().allMatch(CompletableFuture::isDone)) {
              commits.add(commitSynchronously(source, "CREATE TABLE t" + commits.size() + " ()"));
            }
            assertThat(source.rows(WAITING_FOR_A_STANDBY)).isNotEmpty();
          });
      Lsn committed = Lsn.parse(source.value("SELECT pg_current_wal_flush_lsn()"));
      for (int polls = 0; polls < 3; polls++) {
        watch.poll();
        assertThat(watch.confirmable().covers(committed)).isFalse();
      }

      source.execute(WAITING_FOR_A_STANDBY.replace("SELECT", "SELECT pg_cancel_backend(pid)"));
      commits.forEach(CompletableFuture::join);
      awaitConfirmable(watch, committed);
    }
  }

  @SideBySide
  @Test
  void aWatchThatIsRefusedConfirmsNothingMore() throws Exception {
    try (Postgres server = Postgres.start();
        WatchedSource watched = WatchedSource.on(server, TABLE);
        Scope scope = new Scope()) {
      Source.Watch watch = watched.asSource().watch(scope, watched.slot());
      watch.poll();
      Lsn confirmable = watch.confirmable();
      String admit = "ALTER DATABASE " + watched.database().name() + " ALLOW_CONNECTIONS ";
      server
          .database("postgres")
          .execute(
              admit + false,
              "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = 'tidemark watch'");
      Throwable failure = catchThrowable(watch::poll);
      server.database("postgres").execute(admit + true);
      assertThat(watch.confirmable()).isEqualTo(confirmable);
      assertThat(failure).hasMessageContaining("not currently accepting connections");
    }
  }

  /** The comparison of the schemas tries to renew its session after a minute. */
  @SideBySide
  @Test
  void captureGoesOnWhileTheSourceAdmitsNoNewSession() throws SQLException {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE counted (k int PRIMARY KEY)");
      try (Replication replication = Replication.between(source, Servers.newDatabase());
          OpenTransaction writer = OpenTransaction.on(source, "INSERT INTO counted VALUES (0)")) {
        replication.assertSame();
        replication.assertSameAfter("INSERT INTO counted VALUES (-1)");
        if (replication.run().log().contains("the physical decoder takes over")) {
          replication.awaitRows(
              source,
              "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name = 'tidemark slot'",
              "t");
        }
        eventually(() -> assertThat(source.rows(SCHEMA_SESSIONS)).hasSize(2));
        server.database("postgres").execute("ALTER DATABASE source ALLOW_CONNECTIONS false");
        eventually(() -> assertThat(replication.run().log()).contains("comparing the schemas"));
        for (int k = 1; k <= 50; k++) {
          writer.execute("INSERT INTO counted VALUES (%d)".formatted(k));
          String last = Integer.toString(k);
          eventually(() -> assertThat(replication.replica().rows("TABLE counted")).contains(last));
        }
        server.database("postgres").execute("ALTER DATABASE source ALLOW_CONNECTIONS true");
      }
    }
  }

  /** Only one with DDL holds up the replica. */
  @SideBySide
  @Test
  void theStatusNamesACommitThatWaitsForAStandby() {
    try (Postgres server = Postgres.start(Map.of("synchronous_commit", "local"))) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE counted (k int PRIMARY KEY)");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.assertSame();
        setStandbys(source, "absent");
        List<CompletableFuture<Void>> commits = new ArrayList<>();
        eventually(
            () -> {
              if (commits.stream().allMatch(CompletableFuture::isDone)) {
                commits.add(
                    commitSynchronously(
                        source, "INSERT INTO counted VALUES (%d)".formatted(commits.size())));
              }
              assertThat(source.rows(WAITING_FOR_A_STANDBY)).isNotEmpty();
            });
        source.execute("INSERT INTO counted VALUES (-1)");
        replication.catchUp();
        assertThat(replication.replica().rows("TABLE counted")).contains("-1");

        // No trigger reports this table, and no look can see it yet.
        commits.add(
            commitSynchronously(
                source,
                "EXPLAIN ANALYZE CREATE TABLE made AS SELECT 1 AS k; INSERT INTO counted VALUES (-2)"));
        eventually(
            () ->
                assertThat(replication.cluster().status().toString())
                    .contains("capture holds a commit back"));
        assertThat(replication.replica().rows("TABLE counted")).doesNotContain("-2");
        setStandbys(source, "");
        commits.forEach(CompletableFuture::join);
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  private static void awaitConfirmable(Source.Watch watch, Lsn lsn) {
    eventually(
        () -> {
          watch.poll();
          assertThat(watch.confirmable().covers(lsn)).isTrue();
        });
  }

  @SideBySide
  @Test
  void aLaterCommitOfALongProcedureDoesNotHoldTheSlotBack() throws Exception {
    try (Postgres server = Postgres.start(Map.of("synchronous_commit", "local"));
        WatchedSource watched = WatchedSource.on(server, TABLE);
        OpenTransaction gate =
            OpenTransaction.on(watched.database(), "SELECT pg_advisory_lock(1)");
        Scope scope = new Scope()) {
      Database source = watched.database();
      Source.Watch watch = watched.asSource().watch(scope, watched.slot());
      setStandbys(source, "absent");
      // Once the checkpointer has read the setting, a commit of this loop waits.
      CompletableFuture<Void> job =
          commitSynchronously(
              source,
              "DO $$ BEGIN PERFORM pg_advisory_lock(1); FOR i IN 2..100000 LOOP COMMIT; INSERT INTO t VALUES (i); PERFORM pg_sleep(0.01); END LOOP; END $$");
      eventually(
          () -> assertThat(source.rows("SELECT FROM pg_locks WHERE NOT granted")).isNotEmpty());
      Lsn before = Lsn.parse(source.value("SELECT pg_current_wal_flush_lsn()"));
      watch.poll();
      source.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND granted");
      eventually(() -> assertThat(source.rows(WAITING_FOR_A_STANDBY)).isNotEmpty());
      awaitConfirmable(watch, before);
      assertThat(job).isNotDone();
    }
  }

  @SideBySide
  @Test
  void walFromBeforeAMoveOfTheDatabaseNamesTheRemedy() {
    try (Postgres server = Postgres.start(Map.of("allow_in_place_tablespaces", "on"));
        Replication replication =
            Replication.between(createSource(server, TABLE), Servers.newDatabase())) {
      replication.assertSame();
      replication.run().stop();
      replication.source().execute("INSERT INTO t VALUES (2)");
      server
          .database("postgres")
          .execute(
              "CREATE TABLESPACE roomy LOCATION ''",
              "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'source'",
              "ALTER DATABASE source SET TABLESPACE roomy");
      replication.run().restart();
      replication.assertStoppedBecause("can no longer decode", "resync --all");

      finish(replication.cluster().command("resync", "--all", "--yes"), 0);
      replication.assertSame();
    }
  }

  private static CompletableFuture<Void> commitSynchronously(Database source, String statement) {
    return CompletableFuture.runAsync(
        () -> source.execute("SET synchronous_commit = on", statement),
        task -> new Thread(task).start());
  }

  private static boolean isRefused(Replication replication) {
    return replication.run().log().contains(AS_STANDBY);
  }

  private static void pretend(RewritingProxy proxy, int release) {
    proxy.replace(RELEASE, ("%-" + RELEASE.length() + "s").formatted("(SELECT " + release + ")"));
  }

  private static void setStandbys(Database source, String names) {
    source.execute(
        "ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names),
        "SELECT pg_reload_conf()");
    eventually(() -> assertThat(source.value("SHOW synchronous_standby_names")).isEqualTo(names));
  }

  private static String check(Database source, int exitCode) {
    List<String> arguments =
        List.of("check", "--source", source.uri(), "--replica", Servers.newDatabase().uri());
    try (Scratch scratch = Scratch.create("check")) {
      return finish(Commands.start(scratch, "check", arguments), exitCode);
    }
  }
}
