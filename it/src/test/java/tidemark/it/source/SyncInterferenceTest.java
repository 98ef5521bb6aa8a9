package tidemark.it.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Table;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;

/** Whoever reads a table for Tidemark gives way to the source's statements, even when frozen. */
class SyncInterferenceTest {
  /** Far more than is needed, and less than any timeout that would end a silent session. */
  private static final String LIMITED = "SET statement_timeout = '20s'";

  /** Only a test that is failing waits this long. */
  private static final String PATIENT = "SET statement_timeout = " + Replication.TIMEOUT.toMillis();

  /** This stands for thousands of tables. */
  private static final String A_SECOND_FOR_EACH_TABLE =
      """
      CREATE FUNCTION dawdle() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_sleep(1) FROM pg_event_trigger_ddl_commands() WHERE object_identity ~ '[.]versions_t\\d+_\\d+$';
      END $$;
      CREATE EVENT TRIGGER dawdle ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION dawdle()
      """;

  private static final String LOCK = LIMITED + "; BEGIN; LOCK t; COMMIT";

  /** The planner calls this function, so a reader of the table waits with its lock held. */
  private static final String GATED_TABLE =
      """
      CREATE FUNCTION gate() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
        IF current_setting('application_name') IN ('tidemark copy', 'tidemark verify') THEN
          PERFORM pg_advisory_lock_shared(1), pg_advisory_unlock_shared(1);
        END IF;
        RETURN 0;
      END $$;
      CREATE TABLE t (k int PRIMARY KEY);
      INSERT INTO t SELECT generate_series(1, 1000);
      CREATE INDEX ON t (k) WHERE k > gate()
      """;

  @SideBySide
  @Test
  void aFrozenSyncOrVerifyHoldsUpNoStatement() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.OLDEST)) {
      Database source = server.createDatabase("source");
      source.execute(GATED_TABLE);
      try (OpenTransaction gate = OpenTransaction.on(source, "SELECT pg_advisory_lock(1)");
          Replication replication = Replication.between(source, Servers.newDatabase())) {
        freezeAtTheGate(source, gate, replication.run());
        source.execute(LIMITED, "ALTER TABLE t ADD v int", "CREATE INDEX CONCURRENTLY ON t (v)");
        replication.run().resume();
        replication.awaitOpen();
        replication.assertSame();

        gate.execute("SELECT pg_advisory_lock(1)");
        ChildProcess verify = replication.cluster().command("verify");
        awaitReaderAtTheGate(source);
        source.execute(LOCK);
        gate.execute("SELECT pg_advisory_unlock(1)");
        assertThat(finish(verify, 0)).contains("No difference");

        gate.execute("SELECT pg_advisory_lock(1)");
        ChildProcess frozen = replication.cluster().command("verify");
        freezeAtTheGate(source, gate, frozen);
        source.execute(LIMITED, "TRUNCATE t", "CREATE INDEX CONCURRENTLY ON t (v)");
        frozen.kill();
      }
    }
  }

  @SideBySide
  @Test
  void aSyncThatTheReplicaHoldsUpGivesWayToAnIndexBuild() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.NEWEST);
        Scope scope = new Scope()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int, pad text); CREATE TABLE other (k int)",
          "INSERT INTO t SELECT generate_series(1, 25000), repeat('x', 1000)");
      Source.Snapshot snapshot = snapshot(scope, source);
      Table table =
          snapshot.catalog().tables().stream()
              .filter(t -> t.name().equals("t"))
              .findAny()
              .orElseThrow();
      CompletableFuture<Void> reading = new CompletableFuture<>();
      CompletableFuture<Void> replica = new CompletableFuture<>();
      scope.own(() -> replica.cancel(true));
      scope.spawn(
          "sync",
          () ->
              snapshot.read(
                  table,
                  0,
                  Source.Snapshot.NO_HORIZON,
                  (place, bytes, from, to) -> {
                    reading.complete(null);
                    replica.join();
                  }));
      reading.get();

      source.execute(PATIENT, "CREATE INDEX CONCURRENTLY ON other (k)");

      assertThatThrownBy(scope::join).hasMessageContaining("no rows were being read");
    }
  }

  @SideBySide
  @Test
  void aSyncThatIsSlowToCreateItsTablesEndsAmidIndexBuilds() {
    try (Postgres server = Servers.small(Postgres.Version.NEWEST)) {
      Database source = server.createDatabase("source");
      for (int i = 0; i < 12; i++) {
        source.execute("CREATE TABLE t%d (k int PRIMARY KEY)".formatted(i));
      }
      Database replica = Servers.newDatabase();
      replica.execute(A_SECOND_FOR_EACH_TABLE);
      try (Replication replication = Replication.between(source, replica)) {
        eventually(
            () ->
                assertThat(replica.rows("SELECT FROM pg_class WHERE relname ~ '^versions_t'"))
                    .isNotEmpty());

        eventually(
            () -> {
              source.execute(PATIENT, "REINDEX TABLE CONCURRENTLY t0");
              assertThat(refusal(replica, "TABLE t11"))
                  .as(replication.cluster()::logTails)
                  .isEmpty();
            });
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aVerifyThatWaitsForTheReplicaGivesWayToAnIndexBuildAndStartsAgain() {
    try (Postgres server = Servers.small(Postgres.Version.NEWEST)) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE t (k int PRIMARY KEY, v int)");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        replication.catchUp();
        finish(replication.cluster().command("pause"), 0);
        source.execute("INSERT INTO t VALUES (1, 1)");
        ChildProcess verify = replication.cluster().command("verify", "--stall-timeout", "600");
        eventually(
            () ->
                assertThat(
                        source.rows(
                            "SELECT FROM pg_stat_activity WHERE application_name = 'tidemark verify'"))
                    .isNotEmpty());

        source.execute(PATIENT, "CREATE INDEX CONCURRENTLY ON t (v)");

        finish(replication.cluster().command("resume"), 0);
        assertThat(finish(verify, 0)).contains("No difference");
      }
    }
  }

  private static Source.Snapshot snapshot(Scope scope, Database source) throws Exception {
    DatabaseUri uri = DatabaseUri.parse(source.uri());
    return Source.of(ConfigFile.defaults(uri, DatabaseUri.parse("postgresql://nowhere")))
        .snapshot(scope, "0123456789ab", 1);
  }

  private static void freezeAtTheGate(Database source, OpenTransaction gate, ChildProcess process)
      throws SQLException {
    awaitReaderAtTheGate(source);
    process.pause();
    gate.execute("SELECT pg_advisory_unlock(1)");
  }

  private static void awaitReaderAtTheGate(Database source) {
    eventually(
        () ->
            assertThat(source.rows("SELECT FROM pg_stat_activity WHERE wait_event = 'advisory'"))
                .isNotEmpty());
  }

  /**
   * The piece is larger than the sockets' buffers, so the server is in the middle of sending it.
   */
  @SideBySide
  @Test
  void aPieceThatGaveWayIsCompletedWithEachRowOnce() throws Exception {
    int rows = 25_000;
    try (Postgres server = Servers.small(Postgres.Version.NEWEST);
        Scope scope = new Scope()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int, pad text)",
          "INSERT INTO t SELECT generate_series(1, %d), repeat('x', 1000)".formatted(rows));
      Source.Snapshot snapshot = snapshot(scope, source);
      Table table = snapshot.catalog().tables().get(0);
      assertThat(snapshot.pieces(table)).isOne();

      List<String> keys = new ArrayList<>();
      snapshot.read(
          table,
          0,
          Source.Snapshot.NO_HORIZON,
          (place, bytes, from, to) -> {
            keys.add(new String(bytes, from, to - from, UTF_8).split("\t", -1)[0]);
            if (keys.size() % 10_000 == 100) {
              assertThat(refusal(source, LOCK)).isEmpty();
            }
          });
      assertThat(keys).hasSize(rows).doesNotHaveDuplicates();
    }
  }
}
