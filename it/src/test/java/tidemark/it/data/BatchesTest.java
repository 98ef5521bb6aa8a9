package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.RealTables;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;

/** What a site of real tables makes of moved rows, missing rows and large transactions. */
class BatchesTest {
  private static final String WIDE =
      "(SELECT string_agg(md5(g::text || %s), '') FROM generate_series(1, 400) g)";

  /** The XIDs of the leaders that have written the table, and wait for the source's commit. */
  private static final String EARLY_LEADERS =
      """
      SELECT backend_xid::text FROM pg_locks JOIN pg_stat_activity USING (pid)
      WHERE relation = '%s'::regclass AND mode = 'RowExclusiveLock' AND state = 'idle in transaction'
        AND application_name ^@ 'tidemark apply' AND state_change < now() - interval '300 ms'
      """;

  private static RealTables site;
  private static Replication replication;
  private static Database source;
  private static Database replica;

  @BeforeAll
  static void start() {
    source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE moved (id int PRIMARY KEY, n int, wide text)",
        "CREATE TABLE loose (n int, note text)",
        "ALTER TABLE loose REPLICA IDENTITY FULL",
        "CREATE TABLE gaps (id int PRIMARY KEY, n int)",
        "CREATE TABLE ticks (id serial PRIMARY KEY)",
        "CREATE TABLE large (id int PRIMARY KEY, note text)",
        "CREATE TABLE second (id int PRIMARY KEY, note text)",
        "INSERT INTO gaps SELECT g, 0 FROM generate_series(1, 100) g");
    site = RealTables.of(source);
    replication = site.replication();
    replica = replication.replica();
  }

  @AfterAll
  static void stop() {
    if (site != null) {
      site.close();
    }
  }

  @BeforeEach
  void emptyTheLargeTables() {
    replication.assertSameAfter("TRUNCATE large, second");
  }

  @Test
  void aChangedKeyKeepsItsValuesWhereTheyAre() {
    String chunks =
        "SELECT count(pg_column_toast_chunk_id(wide)) || ' ' || sum(pg_column_toast_chunk_id(wide)::int8) FROM moved";
    replication.assertSameAfter(
        "ALTER TABLE moved ALTER wide SET STORAGE EXTERNAL",
        "INSERT INTO moved SELECT id, 0, %s FROM generate_series(1, 200) id"
            .formatted(WIDE.formatted("id")));
    List<String> before = replica.rows(chunks);

    replication.assertSameAfter(
        "UPDATE moved SET id = id + 1000",
        // The old key is used again at once, and two rows change places.
        """
        BEGIN;
        UPDATE moved SET id = 1 WHERE id = 1001; UPDATE moved SET id = 1001 WHERE id = 1002;
        UPDATE moved SET id = 1002, n = 7 WHERE id = 1; UPDATE moved SET n = n + 1;
        COMMIT
        """);

    assertThat(replica.rows(chunks))
        .isEqualTo(before)
        .singleElement()
        .asString()
        .startsWith("200 ");
  }

  @Test
  void manyChangedKeysShareAJobAlsoIfEachTakesTheKeyOfTheLast() {
    replication.assertSameAfter(
        "CREATE TABLE shifted (id int PRIMARY KEY, wide text)",
        "ALTER TABLE shifted ALTER wide SET STORAGE EXTERNAL",
        "INSERT INTO shifted SELECT id, repeat(md5(id::text), 70) FROM generate_series(1, 5000) id");

    replication.assertSameAfter("UPDATE shifted SET id = id - 1");

    // Each job is a command.
    assertThat(Integer.parseInt(replica.value("SELECT count(DISTINCT cmin::text) FROM shifted")))
        .isLessThan(100);
  }

  @Test
  void equalRowsAndHugeValuesArriveAndLeaveNoFragments() {
    replication.assertSameAfter(
        "INSERT INTO loose SELECT g % 3, 'same' FROM generate_series(1, 30) g",
        "DELETE FROM loose WHERE ctid IN (SELECT ctid FROM loose WHERE n = 1 LIMIT 4)",
        "UPDATE loose SET n = 5 WHERE n = 2",
        "INSERT INTO loose VALUES (9, repeat('ä\"', 2000000))",
        "INSERT INTO large VALUES (1, repeat('x', 5000000)), (2, repeat('x', 5000000))",
        "UPDATE large SET id = 3 WHERE id = 1",
        "UPDATE loose SET n = 10 WHERE n = 9");

    assertThat(replica.value("SELECT count(*) FROM tidemark_data.fragment")).isEqualTo("0");
  }

  @Test
  void aMissingRowClosesItsTableWhileTheSiteWaits() {
    replica.execute("SET tidemark.writer = on; DELETE FROM gaps WHERE id = 7");
    String ticks = "SELECT count(*) FROM ticks";
    String before = replica.value(ticks);

    source.execute("BEGIN; UPDATE gaps SET n = 1; INSERT INTO ticks DEFAULT VALUES; COMMIT");

    // The first state that has the tick must have the whole table too.
    String both = "SELECT (%s) = %s OR (SELECT sum(n) FROM gaps) = 100".formatted(ticks, before);
    eventually(
        () -> {
          String isWhole = Replication.onceOpen(() -> replica.value(both));
          if (!isWhole.equals("t")) {
            throw new IllegalStateException("half of a transaction was shown");
          }
          assertThat(replica.value(ticks)).isNotEqualTo(before);
        });
    replication.assertSame();
    assertThat(replication.run().log()).contains("closed public.gaps");
  }

  @Test
  void largeTransactionsAreWrittenWhileTheyAreOpenAndCommitOnTheirOwnLeaders() throws SQLException {
    replication.assertSameAfter(insert("large", 1, 60_000));
    try (Open first = new Open();
        Open other = new Open()) {
      first.run(
          "UPDATE large SET note = note || '!' WHERE id % 3 > 0",
          "DELETE FROM large WHERE id % 3 = 0", insert("large", 60_001, 120_000));
      other.run(insert("second", 1, 80_000));
      String writer = awaitEarlyLeaderOf("large");
      awaitEarlyLeaderOf("second");
      assertOthersGoOn();

      first.run("INSERT INTO ticks DEFAULT VALUES", "COMMIT");
      replication.assertSame();
      assertThat(replica.rows("SELECT DISTINCT xmin::text FROM large")).containsExactly(writer);

      // Its schema change is made on the same leader.
      other.run(
          "ALTER TABLE second ADD n int DEFAULT 1", insert("second", 80_001, 80_010), "COMMIT");
    }
    replication.assertSameAfter("ALTER TABLE second DROP n", insert("second", 90_000, 90_001));
    awaitNoTrace();
  }

  @Test
  void whatIsRolledBackAfterItWasWrittenIsNeverSeenAndFreesItsKeys() throws SQLException {
    try (Open open = new Open()) {
      open.run(insert("large", 1, 80_000));
      String writer = awaitEarlyLeaderOf("large");
      for (int from = 100_000; from <= 500_000; from += 100_000) {
        // The index of a table without a key calls a function, in workers whose caches are empty.
        open.run(
            "SAVEPOINT s",
            "WITH keyed AS (%s RETURNING *) INSERT INTO loose SELECT * FROM keyed"
                .formatted(insert("large", from, from + 40_000)));
        awaitEarlyLeaderOf("large");
        open.run("ROLLBACK TO s");
        replication.assertSameAfter(insert("large", from, from + 100));
      }
      open.run(insert("large", 600_000, 640_000));
      assertThat(awaitEarlyLeaderOf("large")).isEqualTo(writer);
      open.run("COMMIT");
      replication.assertSame();
      assertThat(replica.value("SELECT xmin::text FROM large WHERE id = 1")).isEqualTo(writer);

      open.run("BEGIN", insert("second", 1, 80_000));
      awaitEarlyLeaderOf("second");
      open.run("ROLLBACK");
      replication.assertSameAfter(insert("second", 1, 100));
    }
    awaitNoTrace();
  }

  @Test
  void aLargeTransactionGivesWayToABatchThatQueuesBehindAUsersLock() throws Exception {
    try (Open open = new Open()) {
      open.run(insert("large", 1, 80_000));
      awaitEarlyLeaderOf("large");
      CompletableFuture<Void> build =
          CompletableFuture.runAsync(() -> replica.execute("CREATE INDEX own ON large (note)"));
      String waits = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareLock' AND NOT granted";
      eventually(() -> assertThat(replica.value(waits)).isEqualTo("1"));

      replication.assertSameAfter(insert("large", 90_000, 90_001));

      build.get();
      open.run("COMMIT");
    }
    replication.assertSame();
    replica.execute("DROP INDEX own");
  }

  @Test
  void aLargeTransactionOutlivesItsLeaderAndTheServer() throws SQLException {
    try (Open open = new Open()) {
      open.run(insert("large", 1, 80_000));
      String writer = awaitEarlyLeaderOf("large");
      replica.execute(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND backend_xid = '%s'"
              .formatted(writer));
      open.run(insert("large", 80_001, 160_000));
      eventually(() -> assertThat(awaitEarlyLeaderOf("large")).isNotEqualTo(writer));

      site.server().kill();
      site.server().restart();
      open.run(insert("large", 160_001, 200_000), "COMMIT");
    }
    replication.cluster().awaitReadable(Replication.TIMEOUT);
    replication.assertSame();
    awaitNoTrace();
  }

  @Test
  void aPauseHoldsOneLsnUntilItIsResumed() {
    LocalCluster cluster = replication.cluster();
    String at =
        Commands.json(Commands.finish(cluster.command("pause", "--json"), 0)).get("lsn").asText();
    source.execute(insert("large", 1, 10));

    String waited = "CALL tidemark.wait_for_lsn('%s', '500 ms')".formatted(replication.sourceLsn());
    String refusal = Replication.refusal(replica, waited);
    String shown = replica.value("SELECT tidemark.consistent_lsn() || ' ' || count(*) FROM large");
    Commands.finish(cluster.command("resume"), 0);

    assertThat(refusal).isNotEmpty();
    assertThat(shown).isEqualTo(at + " 0");
    replication.assertSame();
  }

  @Test
  void aBatchNeedsItsStartTheLatestGateAndThePermissionOfTheSitesNodes() {
    String publish =
        """
        SET tidemark.writer = on; BEGIN; LOCK tidemark.consistent IN EXCLUSIVE MODE; %s;
        SELECT tidemark_data.publish_batch(lsn + %d, lsn + 1, micros, gate_term + %d, true) FROM tidemark.consistent;
        ROLLBACK
        """;
    String withNode =
        "UPDATE tidemark_data.shard SET site_nodes = '{a}'; INSERT INTO tidemark_data.site_node VALUES ('a', pg_postmaster_start_time(), 0, %b, NULL)";

    assertThat(Replication.refusal(replica, publish.formatted(withNode.formatted(true), 0, 0)))
        .isEmpty();
    assertThat(Replication.refusal(replica, publish.formatted(withNode.formatted(false), 0, 0)))
        .isEqualTo("40001");
    assertThat(Replication.refusal(replica, publish.formatted("SELECT", 0, -1))).isEqualTo("40001");
    assertThat(Replication.refusal(replica, publish.formatted("SELECT", -1, 0))).isEqualTo("TM001");
  }

  private static String insert(String table, int from, int to) {
    return "INSERT INTO %s SELECT g, md5(g::text) || md5((-g)::text) FROM generate_series(%d, %d) g"
        .formatted(table, from, to);
  }

  /** Returns its XID, once it has written all that it was given. */
  private static String awaitEarlyLeaderOf(String table) {
    String query = EARLY_LEADERS.formatted(table);
    List<String> found = new ArrayList<>();
    eventually(
        () -> {
          // The source sends an open transaction's WAL only once something has flushed it.
          source.execute("INSERT INTO ticks DEFAULT VALUES");
          found.addAll(replica.rows(query));
          assertThat(found).isNotEmpty();
        });
    return found.get(0);
  }

  private static void assertOthersGoOn() {
    replication.assertSameAfter("INSERT INTO ticks DEFAULT VALUES");
  }

  private static void awaitNoTrace() {
    eventually(
        () -> {
          assertThat(replica.value("SELECT count(*) FROM tidemark_data.stage")).isEqualTo("0");
          assertThat(replica.rows(EARLY_LEADERS.formatted("large"))).isEmpty();
          assertThat(replica.rows(EARLY_LEADERS.formatted("second"))).isEmpty();
        });
  }

  /** A transaction on the source. */
  private static final class Open implements AutoCloseable {
    private final Connection connection = source.connect();

    Open() throws SQLException {
      run("BEGIN");
    }

    void run(String... statements) throws SQLException {
      try (Statement statement = connection.createStatement()) {
        for (String each : statements) {
          statement.execute(each);
        }
      }
    }

    @Override
    public void close() throws SQLException {
      connection.close();
    }
  }
}
