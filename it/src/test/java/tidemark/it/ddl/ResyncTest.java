package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.ddl.AuditedTransfers.AUDITS;
import static tidemark.it.ddl.AuditedTransfers.SCHEMA;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** A table is resynced on request, and neither the other tables nor the source wait for it. */
class ResyncTest {

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void resyncRepairsATableWhileTheOthersGoOn(Pairing pairing) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Pairing.Running running = pairing.start(source);
          Connection open = source.connect()) {
        Replication replication = running.replication();
        replication.catchUp();
        Database copy = running.copies().get(0);
        copy.execute(
            "UPDATE %s SET paper = paper || 'damaged'".formatted(currentTable(copy, "accounts")));
        finish(replication.cluster().command("resync", "nothing"), 2);

        try (AuditedTransfers books = new AuditedTransfers(replication);
            Statement statement = open.createStatement()) {
          // An open writer keeps the snapshot from being taken, and so the table closed.
          statement.execute("BEGIN; DELETE FROM accounts WHERE id = 0");
          ChildProcess resync = replication.cluster().command("resync", "public.accounts");
          eventually(
              () ->
                  assertThat(refusal(replication.replica(), "SELECT FROM accounts WHERE id = 0"))
                      .isEqualTo("40001"));
          books.awaitProgress(AUDITS.get(1));
          awaitWaitingFor(replication, "public.accounts", open);
          assertThat(resync.isAlive()).isTrue();
          statement.execute("COMMIT");
          finish(resync, 0);
          AUDITS.forEach(books::awaitProgress);
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aResyncThatIsHeldUpDoesNotHoldUpTheSource() throws SQLException {
    try (Postgres server = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t AS SELECT k, repeat('x', 500) AS v FROM generate_series(1, 50000) k",
          "CREATE TABLE other (k int PRIMARY KEY, v int)");
      try (Replication replication =
              Replication.between(
                  source, Servers.newDatabase(), cluster -> cluster.set("queue.cap", "\"1MB\""));
          Connection first = source.connect();
          Statement tokenWaits = first.createStatement();
          Connection second = source.connect();
          Statement snapshotWaits = second.createStatement();
          Connection locking = replication.replica().connect();
          Statement replicaWaits = locking.createStatement()) {
        replication.catchUp();
        tokenWaits.execute("BEGIN; DELETE FROM t WHERE k = 1");
        finish(replication.cluster().command("resync", "t", "--no-wait"), 0);
        awaitWaitingFor(replication, "public.t", first);
        snapshotWaits.execute("BEGIN; DELETE FROM t WHERE k = 2");
        tokenWaits.execute("COMMIT");
        awaitWaitingFor(replication, "public.t", second);
        replication.catchUp();
        replicaWaits.execute(
            "BEGIN; LOCK %s IN SHARE MODE".formatted(currentTable(replication.replica(), "t")));
        snapshotWaits.execute("COMMIT");
        eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
        assertThat(source.rows("SELECT mode FROM pg_locks WHERE relation = 't'::regclass"))
            .contains("AccessShareLock");

        source.execute("SET lock_timeout = '25s'; ALTER TABLE t ADD c int DEFAULT 1");
        source.execute("SET lock_timeout = '25s'", "CREATE INDEX CONCURRENTLY ON other (v)");

        replicaWaits.execute("COMMIT");
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void onlyATablesOwnWritersAndFailuresKeepItClosed() throws SQLException {
    try (Postgres server = Postgres.start(Map.of("max_prepared_transactions", "2"))) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE a (k int PRIMARY KEY); INSERT INTO a VALUES (1)",
          "CREATE TABLE busy (k int, pad text); CREATE TABLE unrelated (k int PRIMARY KEY)",
          "CREATE TABLE unreadable (k int PRIMARY KEY); INSERT INTO unreadable VALUES (1)",
          "CREATE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1'",
          "CREATE INDEX ON unreadable ((k + one()))");
      try (Replication replication =
              Replication.between(source, Servers.newDatabase(), Replication::continuing);
          Connection elsewhere = server.database("postgres").connect();
          Statement inAnotherDatabase = elsewhere.createStatement();
          Connection beside = source.connect();
          Statement onAnotherTable = beside.createStatement();
          Connection writing = source.connect();
          Statement onBusy = writing.createStatement()) {
        replication.catchUp();
        inAnotherDatabase.execute("BEGIN; SELECT pg_current_xact_id()");
        onAnotherTable.execute("BEGIN; INSERT INTO unrelated VALUES (1)");

        // Large enough to be streamed while the table is closed, so that capture drops these rows.
        onBusy.execute("BEGIN; INSERT INTO busy VALUES (0)");
        finish(replication.cluster().command("resync", "busy", "--no-wait"), 0);
        awaitWaitingFor(replication, "public.busy", writing);
        onBusy.execute(
            "INSERT INTO busy SELECT k, repeat('x', 500) FROM generate_series(1, 10000) k");
        onBusy.execute("PREPARE TRANSACTION 'busy'");
        eventually(() -> assertThat(warnings(replication)).contains("pg_prepared_xacts"));

        // The planner calls this function for any query of the table.
        String one = "CREATE OR REPLACE FUNCTION one() RETURNS int LANGUAGE sql IMMUTABLE AS ";
        source.execute(one + "'SELECT 1 / 0'");
        assertThat(finish(replication.cluster().command("resync", "unreadable"), 1))
            .contains("cannot resync public.unreadable", "division by zero");

        source.execute("ALTER TABLE a ADD u uuid DEFAULT gen_random_uuid()");
        replication.catchUp();
        eventually(() -> assertThat(refusal(replication.replica(), "TABLE a")).isEmpty());
        assertThat(replication.replica().rows("TABLE a")).isEqualTo(source.rows("TABLE a"));
        assertThat(refusal(replication.replica(), "TABLE busy")).isEqualTo("40001");
        assertThat(refusal(replication.replica(), "TABLE unreadable")).isEqualTo("40001");

        source.execute("COMMIT PREPARED 'busy'", one + "'SELECT 1'");
        finish(replication.cluster().command("resync", "unreadable"), 0);
        replication.awaitOpen();
        onAnotherTable.execute("COMMIT");
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void partitionsAreResyncedInGroupsAndReopenWithTheirIndexes() throws SQLException {
    try (Postgres server = Site.smallServer();
        Postgres other = Site.smallServer()) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE p (k int PRIMARY KEY, v int) PARTITION BY HASH (k); CREATE INDEX ON p (v)",
          "DO $$ BEGIN FOR n IN 0..39 LOOP EXECUTE format('CREATE TABLE p%s PARTITION OF p"
              + " FOR VALUES WITH (MODULUS 40, REMAINDER %1$s)', n); END LOOP; END $$",
          "INSERT INTO p SELECT k, k FROM generate_series(1, 4000) k");
      Database replica = other.createDatabase("replica");
      try (Replication replication = Replication.between(source, replica)) {
        replication.catchUp();
        // No index is built in the background while this snapshot lasts.
        try (OpenTransaction report =
            OpenTransaction.on(replica, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")) {
          source.execute("ALTER TABLE p ALTER v TYPE int8 USING v + 1");
          eventually(
              () -> {
                source.execute("UPDATE p SET v = v + 1 WHERE k <= 200");
                assertThat(
                        replication
                            .run()
                            .log()
                            .lines()
                            .filter(line -> line.contains("INFO: resynced ")))
                    .hasSizeGreaterThanOrEqualTo(40);
              });
          replication.awaitOpen();
          assertThat(
                  replica.value(
                      "SELECT count(*) FROM pg_index WHERE indisvalid AND NOT indisunique"
                          + " AND indrelid::regclass::text ~ '^tidemark_data.current_p'"))
              .isEqualTo("40");
          report.execute("COMMIT");
        }
        replication.assertSame();
      }
    }
  }

  private static void awaitWaitingFor(Replication replication, String table, Connection writer)
      throws SQLException {
    int pid = writer.unwrap(PGConnection.class).getBackendPID();
    eventually(
        () -> assertThat(warnings(replication)).contains(table, "open transactions", "pid " + pid));
  }

  private static String warnings(Replication replication) {
    return replication.cluster().status().path("warnings").toString();
  }
}
