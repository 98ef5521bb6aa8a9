package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Copies;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** What a reader's long transaction costs itself and the others. Work is counted, never timed. */
class LongTransactionTest {
  private static final String BEGIN =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t LIMIT 1";

  @SideBySide
  @Test
  void itFindsItsVersionInUndoWithoutFetchingTheNewerOnes() throws SQLException {
    try (Replication replication =
            Replication.of(
                "CREATE TABLE t (k int PRIMARY KEY, v int)",
                "INSERT INTO t SELECT k, 0 FROM generate_series(1, 1000) k");
        Connection connection = replication.replica().connect();
        Statement reader = connection.createStatement()) {
      replication.catchUp();
      String undo = Copies.undoTable(replication.replica(), "t");
      try (Connection stalling = replication.replica().connect();
          Statement stall = stalling.createStatement()) {
        stall.execute("BEGIN; SELECT FROM tidemark_data.channel WHERE channel = 0 FOR UPDATE");
        replication.source().execute("UPDATE t SET v = 1");
        eventually(() -> assertThat(replication.replica().rows("TABLE " + undo)).isNotEmpty());
        reader.execute(BEGIN);
      }
      String key = value(reader, "SELECT min(k) FROM " + undo);
      replication.assertSameAfter(
          "DO $$ BEGIN FOR i IN 2..1000 LOOP UPDATE t SET v = i WHERE k = %s; COMMIT; END LOOP; END $$"
              .formatted(key));
      eventually(
          () -> assertThat(value(reader, "SELECT tidemark.is_long_transaction()")).isEqualTo("t"));

      reader.execute("SET enable_seqscan = off; PREPARE one AS SELECT v FROM t WHERE k = " + key);
      String entries =
          "SELECT sum(pg_stat_get_xact_tuples_returned(indexrelid)) FROM pg_index WHERE indrelid = '%s'::regclass"
              .formatted(undo);
      assertThat(value(reader, "EXECUTE one")).isEqualTo("0");
      int before = Integer.parseInt(value(reader, entries));
      assertThat(value(reader, "EXECUTE one")).isEqualTo("0");
      assertThat(Integer.parseInt(value(reader, entries)) - before).isEqualTo(1);

      reader.execute("COMMIT");
      assertThat(value(reader, "EXECUTE one")).as("with the same plan").isEqualTo("1000");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"V15", "V19"})
  void aJoinProbesUndoByKeyThoughVacuumFoundItEmpty(Postgres.Version version) {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int8 PRIMARY KEY, other int8)",
        "INSERT INTO t SELECT k, k FROM generate_series(1, 20000) k");
    try (Postgres server = Servers.small(version);
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      Database replica = replication.replica();
      replication.catchUp();
      replication.assertSameAfter("UPDATE t SET other = other + 1");
      String undo = Copies.undoTable(replica, "t");
      eventually(() -> assertThat(replica.rows("TABLE " + undo + " LIMIT 1")).isEmpty());
      replica.execute("VACUUM " + undo);
      String join = "EXPLAIN SELECT FROM t a JOIN t b ON b.k = a.other % 20000 WHERE a.k = 5";
      eventually(
          () ->
              assertThat(String.join("\n", replica.rows(join)))
                  .containsPattern("on undo_t_.*\n *Index Cond: \\(\\(k = \\("));
    }
  }

  /** The statistics are those that an old snapshot leaves: few rows, and many pages. */
  @SideBySide
  @Test
  void aCommitLooksUpItsChannelOnceHoweverBloatedTheirTableIs() throws SQLException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)");
        Connection connection = replication.replica().connect();
        Statement worker = connection.createStatement()) {
      replication.catchUp();
      worker.execute(
          """
          BEGIN; LOCK tidemark_data.channel;
          INSERT INTO tidemark_data.channel (channel, epoch, commits, applied_lsn)
          SELECT -k, 1, 1, 1 FROM generate_series(1, 100000) k;
          UPDATE pg_class SET reltuples = 5, relpages = pg_relation_size(oid) / 8192
          WHERE relname IN ('channel', 'channel_pkey');
          SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off; SET enable_bitmapscan = off;
          SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_material = off
          """);
      String pages =
          "SELECT pg_stat_get_xact_blocks_fetched('tidemark_data.channel_pkey'::regclass)";
      int before = Integer.parseInt(value(worker, pages));
      worker.execute(
          "SELECT tidemark_data.advance(ARRAY['(-7,1,2,2,,,,,,,,,,,,,,,,)'], '{1}', '1s')");
      assertThat(Integer.parseInt(value(worker, pages)) - before).isLessThan(20);
    }
  }

  @SideBySide
  @Test
  void whatItBloatedIsCompactedThoughReadersLeaveNoGap() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, pad text)",
        "INSERT INTO t SELECT k, repeat('x', 1900) FROM generate_series(1, 8000) k");
    // A server of its own: any other test's transaction would be an old snapshot too.
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source, server.createDatabase("replica"));
        Connection first = replication.replica().connect();
        Statement one = first.createStatement();
        Connection second = replication.replica().connect();
        Statement other = second.createStatement()) {
      Database replica = replication.replica();
      replication.catchUp();
      String megabytes =
          "SELECT %s(pg_relation_size('"
              + Copies.currentTable(replica, "t")
              + "'), pg_relation_size('"
              + Copies.undoTable(replica, "t")
              + "')) >> 20";
      one.execute(BEGIN);
      for (int round = 0; round < 9; round++) {
        source.execute("DELETE FROM t");
        source.execute("INSERT INTO t SELECT k, repeat('y', 1900) FROM generate_series(1, 8000) k");
        replication.catchUp();
      }
      assertThat(Integer.parseInt(replica.value(megabytes.formatted("least")))).isGreaterThan(128);

      // Each keeps its lock until the other has one again, or has had to queue for it.
      other.execute(BEGIN);
      eventually(
          () -> {
            for (Statement reader : List.of(one, other)) {
              takeTurn(reader, reader == one ? other : one);
            }
            assertThat(Integer.parseInt(value(other, megabytes.formatted("greatest"))))
                .isLessThan(30);
          });
      one.execute("COMMIT");
      other.execute("COMMIT");
      replication.assertSameAfter("UPDATE t SET pad = 'z' WHERE k < 10");
    }
  }

  /** Each file is far below the size at which a compaction would insist. */
  @SideBySide
  @Test
  void aSmallTableThatHasCooledDownShrinksAndAPinKeepsItsRows() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, round int, pad text)",
        "INSERT INTO t SELECT k, 0, repeat('x', 1900) FROM generate_series(1, 50) k");
    try (Postgres server = Servers.small(Postgres.Version.V15);
        Replication replication = Replication.between(source, server.createDatabase("replica"));
        Connection first = replication.replica().connect();
        Statement old = first.createStatement();
        Connection second = replication.replica().connect();
        Statement pinned = second.createStatement()) {
      Database replica = replication.replica();
      replication.catchUp();
      String current = Copies.currentTable(replica, "t");
      String kilobytes =
          "SELECT %s(pg_relation_size('"
              + current
              + "'), pg_relation_size('"
              + Copies.undoTable(replica, "t")
              + "')) >> 10";
      pinned.execute("SELECT tidemark.pin()");
      old.execute(BEGIN);
      for (int round = 1; round <= 2; round++) {
        replication.assertSameAfter(
            "INSERT INTO t SELECT k, 0, repeat('y', 1900) FROM generate_series(51, 2000) k");
        replication.assertSameAfter("DELETE FROM t WHERE k > 50; UPDATE t SET round = " + round);
      }
      assertThat(Integer.parseInt(replica.value(kilobytes.formatted("least")))).isGreaterThan(4000);
      old.execute("COMMIT");

      // A table has to stay sparse for most of a minute, and a try that is too slow is put off.
      await()
          .atMost(Duration.ofMinutes(10))
          .pollInterval(Duration.ofMillis(1700))
          .until(
              () -> {
                replica.execute("VACUUM " + current); // Sooner than autovacuum would.
                return Integer.parseInt(replica.value(kilobytes.formatted("greatest"))) < 1000;
              });
      assertThat(value(pinned, "SELECT count(*) || ' ' || sum(round) FROM t")).isEqualTo("50 0");
      replication.assertSameAfter("UPDATE t SET round = 3");
    }
  }

  private static void takeTurn(Statement reader, Statement holder) throws SQLException {
    reader.execute("COMMIT");
    try {
      reader.execute("BEGIN; SET LOCAL lock_timeout = '200ms'; SELECT FROM t LIMIT 1");
    } catch (SQLException queued) {
      assertThat(queued.getSQLState()).isEqualTo("55P03");
      holder.execute("COMMIT");
      reader.execute("ROLLBACK; BEGIN");
    }
    assertThat(value(reader, "SELECT count(*) FROM t WHERE pad ~ '^y'")).isEqualTo("8000");
  }

  private static String value(Statement session, String query) throws SQLException {
    try (ResultSet row = session.executeQuery(query)) {
      row.next();
      return row.getString(1);
    }
  }
}
