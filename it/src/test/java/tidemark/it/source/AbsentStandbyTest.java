package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.OldSources.beside;
import static tidemark.it.fixture.OldSources.isClosed;
import static tidemark.it.fixture.Replication.eventually;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Wait;

/** The source's synchronous standby is down, and its users commit with {@code local}. */
class AbsentStandbyTest {
  private static final String WAITING =
      "SELECT application_name FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @SideBySide
  @Test
  void noSyncResyncOrDestroyWaitsForIt() {
    try (Postgres server = start()) {
      Database source = withoutItsStandby(server);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.assertSame();

        source.execute("CREATE TABLE report AS SELECT 1 AS k", "ALTER TABLE t ALTER v TYPE bigint");
        replication.awaitOpen();
        replication.assertSameAfter("UPDATE report SET k = 2");
        finish(replication.cluster().command("resync", "t"), 0);
        replication.run().kill();
        finish(replication.cluster().command("destroy", "--yes"), 0);

        assertThat(source.rows(WAITING)).isEmpty();
      }
    }
  }

  @SideBySide
  @Test
  void aResyncThatOvertakesAWaitingCommitLosesNoneOfIt() {
    try (Postgres server = start()) {
      Database source = withoutItsStandby(server);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        CompletableFuture<Void> commit = commitSynchronously(source, "INSERT INTO t VALUES (2, 2)");
        eventually(() -> assertThat(source.rows(WAITING)).isNotEmpty());

        finish(replication.cluster().command("resync", "--no-wait", "t"), 0);
        source.execute("INSERT INTO t VALUES (3, 3)");
        replication.catchUp();
        Wait.sleep(Duration.ofSeconds(5)); // Time for a resync that does not wait for the commit.
        setStandbys(source, "");
        commit.join();

        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aPlannedPromotionWaitsForItBeforeItStopsTheSource() {
    try (Postgres server = start()) {
      Database source = withoutItsStandby(server);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();

        ChildProcess promote = replication.cluster().command("promote", "--yes");
        eventually(
            () -> assertThat(source.rows(WAITING)).containsExactly("tidemark promote steps"));
        replication.assertSameAfter("INSERT INTO t VALUES (2, 2)");

        setStandbys(source, "");
        finish(promote, 0);
        assertThat(isClosed(source)).isTrue();
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void oneThatLosesItAtTheStopGivesTheSourceBack(boolean afterTheStop, boolean interrupted) {
    try (Postgres server = start()) {
      Database source = withoutItsStandby(server);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        ChildProcess promote = replication.cluster().command("promote", "--yes");
        acknowledgeUntil(
            source,
            () ->
                afterTheStop
                    ? isClosed(source)
                    : promote.log().contains("If this command is killed"));

        if (interrupted) {
          promote.signal("TERM");
        }
        promote.awaitExit(Duration.ofSeconds(90));

        assertThat(promote.log()).contains("the source takes writes as it did before");
        assertThat(source.rows(WAITING)).isEmpty();
        setStandbys(source, "");
        assertThat(isClosed(source)).isFalse();
        replication.assertSameAfter("INSERT INTO t VALUES (2, 2)");
        finish(replication.cluster().command("promote", "--yes"), 0);
      }
    }
  }

  @SideBySide
  @Test
  void oneThatIsKilledWhileItWaitsChangesNothingWhenTheStandbyReturns() {
    try (Postgres server = start()) {
      Database source = withoutItsStandby(server);
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        ChildProcess promote = replication.cluster().command("promote", "--yes");
        acknowledgeUntil(source, () -> promote.log().contains("If this command is killed"));
        promote.kill();
        Database other = beside(source);
        if (isClosed(source)) {
          other.execute(
              "SET synchronous_commit = local", "ALTER DATABASE source ALLOW_CONNECTIONS true");
        }

        setStandbys(other, "");
        eventually(() -> assertThat(other.rows(WAITING)).isEmpty());
        eventually(
            () ->
                assertThat(
                        other.rows(
                            "SELECT pid FROM pg_stat_activity WHERE application_name ^@ 'tidemark promote'"))
                    .isEmpty());

        assertThat(isClosed(source)).isFalse();
        finish(replication.cluster().command("promote", "--yes"), 0);
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(strings = {"NOTIFY news", "SELECT lo_unlink(4711)"})
  void aWaitingCommitWithALockThatIsNotDdlsHoldsUpNoOther(String statement) {
    try (Postgres server = start()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1); SELECT lo_create(4711)");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        loseStandby(source);
        CompletableFuture<Void> commit =
            commitSynchronously(source, "INSERT INTO t VALUES (2, 2); " + statement);
        eventually(() -> assertThat(source.rows(WAITING)).isNotEmpty());

        source.execute("INSERT INTO t VALUES (3, 3)");
        replication.catchUp();

        assertThat(replication.replica().rows("SELECT k FROM t")).contains("3");
        setStandbys(source, "");
        commit.join();
        replication.assertSame();
      }
    }
  }

  /** Stands in for the standby, and returns while the first commit after its loss waits. */
  private static void acknowledgeUntil(Database source, BooleanSupplier lost) {
    Database other = beside(source);
    String waiting =
        " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_xid IS NOT NULL";
    Set<String> seen = new HashSet<>();
    while (true) {
      eventually(
          () ->
              assertThat(other.rows("SELECT backend_xid" + waiting))
                  .anyMatch(xid -> !seen.contains(xid)));
      List<String> xids = other.rows("SELECT backend_xid" + waiting);
      if (lost.getAsBoolean()) {
        return;
      }
      seen.addAll(xids);
      other.execute("SELECT pg_cancel_backend(pid)" + waiting);
    }
  }

  private static Postgres start() {
    return Postgres.start(Map.of("synchronous_commit", "local"));
  }

  private static Database withoutItsStandby(Postgres server) {
    Database source = server.createDatabase("source");
    source.execute("CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)");
    loseStandby(source);
    return source;
  }

  /** Returns once the setting is in force, which takes the checkpointer a moment. */
  private static void loseStandby(Database source) {
    setStandbys(source, "absent");
    eventually(
        () -> {
          CompletableFuture<Void> commit = commitSynchronously(source, "UPDATE t SET v = 1");
          eventually(() -> assertThat(commit.isDone() || !source.rows(WAITING).isEmpty()).isTrue());
          assertThat(commit).isNotDone();
          source.execute(
              "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
          commit.join();
        });
  }

  private static CompletableFuture<Void> commitSynchronously(Database source, String statement) {
    return CompletableFuture.runAsync(
        () -> source.execute("SET synchronous_commit = on", statement),
        task -> new Thread(task).start());
  }

  private static void setStandbys(Database source, String names) {
    source.execute(
        "ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names),
        "SELECT pg_reload_conf()");
  }
}
