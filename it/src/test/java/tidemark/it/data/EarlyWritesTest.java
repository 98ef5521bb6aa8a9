package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitWrittenEarly;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Copies.undoTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;

/** A large transaction is written while it is open, and no reader can tell. */
class EarlyWritesTest {
  private static final String SCHEMA =
      """
      CREATE TYPE side AS ENUM ('debit', 'credit');
      CREATE TABLE big (k int, s side, v int, note text, PRIMARY KEY (k, s));
      INSERT INTO big SELECT k, 'debit', k, repeat('n', 200) FROM generate_series(1, 40000) k;
      CREATE TABLE log (k int, note text);
      INSERT INTO log SELECT k, repeat('l', 200) FROM generate_series(1, 100) k;
      CREATE TABLE other (k int PRIMARY KEY)
      """;

  private static final String UPDATE = "BEGIN; UPDATE big SET v = 0";

  private record Rig(Replication replication, List<Database> copies) {
    OpenTransaction begin(String statements) throws SQLException {
      OpenTransaction open = OpenTransaction.on(replication.source(), statements);
      copies.forEach(copy -> awaitWrittenEarly(copy, "big"));
      return open;
    }

    /** No table has needed a resync to become right. */
    void assertNoTrace() {
      replication.assertSame();
      for (Database copy : copies) {
        String traces =
            "SELECT state FROM tidemark_data.tag_range UNION SELECT 'slice' FROM tidemark_data.slice"
                + " UNION SELECT 'chunk' FROM tidemark_data.stage UNION SELECT 'undo' FROM "
                + undoTable(copy, "big");
        eventually(
            () -> assertThat(copy.rows(traces)).as(replication.cluster()::logTails).isEmpty());
      }
      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("resync", "cannot go on", "\tat ");
    }
  }

  @FunctionalInterface
  private interface Play {
    void on(Rig rig) throws SQLException;
  }

  private static LocalCluster.Builder planned(LocalCluster.Builder cluster) {
    return cluster
        .set("decoding", "auto")
        .channels(4)
        .plan(Map.of("public.big", "0-3", "public.log", "0"))
        .set("apply.retention", "3s");
  }

  private static void play(Pairing pairing, Play play) throws SQLException {
    try (Postgres server = Servers.small(pairing.from)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);

      try (Pairing.Running running = pairing.start(source, EarlyWritesTest::planned)) {
        running.replication().catchUp();
        Rig rig = new Rig(running.replication(), running.copies());
        play.on(rig);
        rig.assertNoTrace();
      }
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void itsRowsAppearWithItsCommitAndNeverOtherwise(Pairing pairing) throws SQLException {
    play(
        pairing,
        rig -> {
          Replication replication = rig.replication();
          try (OpenTransaction first =
                  rig.begin(
                      "BEGIN; UPDATE big SET k = -k WHERE k % 10 = 1; DELETE FROM big WHERE k % 10 = 2;"
                          + " UPDATE big SET v = 0 WHERE k <> 5; UPDATE big SET v = 0 WHERE k <> 5");
              OpenTransaction second =
                  OpenTransaction.on(
                      replication.source(),
                      "BEGIN; INSERT INTO log SELECT k % 200, repeat('l', 200) FROM generate_series(1, 60000) k")) {
            awaitWrittenEarly(rig.copies().get(0), "log");
            replication.assertSameAfter("UPDATE big SET v = 55 WHERE k = 5");
            assertThat(refusal(replication.replica(), "SELECT FROM big WHERE 100 / v < 0"))
                .isEmpty();
            // The open transaction has written rows that are just like this one.
            replication.assertSameAfter("DELETE FROM log WHERE k = 7");
            first.execute("COMMIT");
            replication.assertSameAfter("UPDATE big SET v = 3 WHERE k IN (-1, 3)");
            second.execute("COMMIT");
          }
          replication.assertSameAfter("DELETE FROM log WHERE k = 8");
          Database copy = rig.copies().get(0);
          String tagged = "SELECT FROM %s WHERE _tm_from <= -(1::int8 << 62) LIMIT 1";
          assertThat(copy.rows(tagged.formatted(currentTable(copy, "big")))).isNotEmpty();

          try (OpenTransaction aborted =
              rig.begin(
                  "BEGIN; DELETE FROM big WHERE k = 4; INSERT INTO big VALUES (0, 'debit');"
                      + " INSERT INTO log VALUES (0); UPDATE big SET v = 9")) {
            aborted.execute("ROLLBACK");
          }
          replication.assertSameAfter(
              "UPDATE big SET v = v + 1 WHERE k IN (3, 4); INSERT INTO big VALUES (0, 'debit', 1)");
        });
  }

  /** The ranges die after the worker has read them for the commit, and before it commits them. */
  @SideBySide
  @Test
  void stagedRowsGoOnlyIfTheirRangesAreStillLive() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Postgres other = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      Database replica = other.createDatabase("replica");
      source.execute(SCHEMA);
      try (Replication replication =
          Replication.between(source, replica, EarlyWritesTest::planned)) {
        replication.catchUp();
        try (OpenTransaction load =
            OpenTransaction.on(
                source,
                "BEGIN; INSERT INTO log SELECT k, repeat('l', 200) FROM generate_series(1, 60000) k")) {
          awaitWrittenEarly(replica, "log");
          replication.catchUp();
          replication.awaitRows(
              replica,
              "SELECT max(number) = (SELECT max(chunk) FROM tidemark_data.slice) FROM tidemark_data.stage",
              "t");
          try (OpenTransaction kill =
              OpenTransaction.on(
                  replica,
                  "BEGIN; SELECT tidemark_data.kill_streams(array_agg(first_tag)) FROM tidemark_data.tag_range")) {
            load.execute("COMMIT");
            kill.execute(
                """
       SET statement_timeout = %d;
       DO $$ BEGIN
         WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND transactionid = pg_current_xact_id()::xid) LOOP
           PERFORM pg_sleep(0.001);
         END LOOP;
       END $$;
       COMMIT"""
                    .formatted(Replication.TIMEOUT.toMillis()));
          }
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void anOrdinaryRoleScansItsRowsInParallel() throws SQLException {
    play(
        Pairing.OLD_TO_NEW,
        rig -> {
          try (OpenTransaction open = rig.begin(UPDATE);
              Connection reader = rig.replication().replica().connectAsReader();
              Statement statement = reader.createStatement()) {
            statement.execute("SET parallel_setup_cost = 0; SET min_parallel_table_scan_size = 0");
            String count = "SELECT count(*) FROM big WHERE v = 0";
            assertThat(value(statement, "EXPLAIN (FORMAT json) " + count)).contains("Gather");
            assertThat(value(statement, count)).isEqualTo("0");
            open.execute("COMMIT");
            rig.replication().catchUp();
            assertThat(value(statement, count)).isEqualTo("40000");
          }
        });
  }

  private static String value(Statement statement, String query) throws SQLException {
    try (ResultSet result = statement.executeQuery(query)) {
      result.next();
      return result.getString(1);
    }
  }

  @SideBySide
  @Test
  void aSavepointTakesBackItsOwnRowsAndANewCaptureNone() throws SQLException {
    play(
        Pairing.NEW_TO_OLD,
        rig -> {
          Replication replication = rig.replication();
          Database replica = replication.replica();
          String written =
              "SELECT true FROM " + currentTable(replica, "big") + " WHERE v = -1 LIMIT 1";
          try (OpenTransaction open = rig.begin(UPDATE + " WHERE k > 100")) {
            open.execute("SAVEPOINT s; UPDATE big SET v = -1");
            replication.awaitRows(replica, written, "t");
            open.execute("ROLLBACK TO s");
            replication.assertSameAfter("UPDATE big SET v = v + 7 WHERE k <= 100");
            open.execute("UPDATE big SET v = v + 2 WHERE k % 3 = 0; COMMIT");
          }
          // A change of decoder would send the open transaction again.
          eventually(
              () -> assertThat(replication.run().log()).contains("physical decoder takes over"));
          replication.assertSameAfter("UPDATE big SET v = v + 1 WHERE k = 1");
          try (OpenTransaction open =
              rig.begin(
                  "BEGIN; INSERT INTO big VALUES (0, 'debit'); UPDATE big SET v = v + 1 WHERE k > 0")) {
            String tag = "SELECT _tm_from FROM " + currentTable(replica, "big") + " WHERE k = 0";
            eventually(() -> assertThat(replica.rows(tag)).isNotEmpty());
            String row = tag + " AND _tm_from = " + replica.value(tag);
            replication
                .source()
                .execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
            replication.assertSameAfter("INSERT INTO other VALUES (1)");
            open.execute("UPDATE big SET v = v * 2 WHERE k > 20000; COMMIT");
            replication.assertSame();
            assertThat(replica.rows(row))
                .as(() -> "a row from before the new capture\n" + replication.cluster().logTails())
                .isNotEmpty();
          }
        });
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"NEW_TO_OLD", "OLD_TO_NEW_SHARDS"})
  void aSchemaChangeMayComeAtAnyTime(Pairing pairing) throws SQLException {
    play(
        pairing,
        rig -> {
          for (String ending :
              List.of(
                  "ALTER TABLE big ADD extra int DEFAULT 4; UPDATE big SET extra = k WHERE k < 9; COMMIT",
                  "ROLLBACK; ALTER TABLE big DROP extra",
                  "ROLLBACK; ALTER TYPE side ADD VALUE 'charge'",
                  "ROLLBACK; ALTER TABLE big RENAME TO large; COMMIT; ALTER TABLE large RENAME TO big",
                  "ROLLBACK; TRUNCATE big; INSERT INTO big VALUES (1, 'charge', 1)")) {
            try (OpenTransaction open = rig.begin("BEGIN; UPDATE big SET v = v + 1")) {
              rig.replication().assertSameAfter("TRUNCATE other");
              open.execute(ending);
            }
            rig.replication().assertSameAfter("UPDATE big SET v = v + 1 WHERE k < 50");
          }
        });
  }

  @SideBySide
  @Test
  void aPreparedTransactionEndsEitherWayUnderAPlainRole() throws SQLException {
    try (Postgres server = Postgres.start(Map.of("max_prepared_transactions", "1"));
        Postgres other = Servers.small(Postgres.Version.DEFAULT)) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      Database replica = other.createDatabase("replica");
      replica.execute(
          "CREATE ROLE keeper LOGIN IN ROLE pg_signal_backend; ALTER DATABASE replica OWNER TO keeper");
      String uri = replica.uri().replace("postgres@", "keeper@");
      try (Replication replication =
          Replication.between(
              source,
              replica,
              cluster -> planned(cluster).set("replica", uri).accept("plain-role"))) {
        replication.catchUp();
        Rig rig = new Rig(replication, List.of(replica));
        try (OpenTransaction open = rig.begin("BEGIN; UPDATE big SET v = -v")) {
          open.execute("PREPARE TRANSACTION 'kept'");
        }
        replication.assertSameAfter("INSERT INTO other VALUES (1)");
        replication.assertSameAfter("COMMIT PREPARED 'kept'");

        try (OpenTransaction open = rig.begin(UPDATE)) {
          open.execute("PREPARE TRANSACTION 'undone'");
        }
        replication.assertSameAfter("INSERT INTO other VALUES (2)");
        assertThat(refusal(replica, "SELECT FROM big WHERE 100 / v > 0")).isEmpty();
        // The expression fails on the rows that are yet to be revoked.
        source.execute("ROLLBACK PREPARED 'undone'", "CREATE INDEX ON big ((100 / v))");
        replication.awaitRows(
            replica,
            "SELECT indisvalid FROM pg_index WHERE indexprs IS NOT NULL AND indrelid = '%s'::regclass"
                .formatted(currentTable(replica, "big")),
            "t");
        rig.assertNoTrace();
      }
    }
  }

  /** An upgrade leaves such a view if the server refuses to replace it. */
  @SideBySide
  @Test
  void aTableIsStagedWhileAViewThatKnowsNoTagsReadsIt() throws SQLException {
    play(
        Pairing.OLD_TO_NEW,
        rig -> {
          Database replica = rig.replication().replica();
          replica.execute(
              "CREATE VIEW tidemark_data.old_log AS SELECT k FROM %s WHERE _tm_from <= tidemark.lsn()"
                  .formatted(currentTable(replica, "log").replace("current_", "versions_")));
          try (OpenTransaction staged =
                  OpenTransaction.on(
                      rig.replication().source(),
                      "BEGIN; INSERT INTO log SELECT k, repeat('l', 200) FROM generate_series(1, 60000) k");
              OpenTransaction early = rig.begin(UPDATE)) {
            assertThat(replica.rows("TABLE tidemark_data.old_log")).hasSize(100);
            staged.execute("COMMIT");
            early.execute("COMMIT");
          }
        });
  }
}
