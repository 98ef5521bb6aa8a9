package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;

/** A head's schema change takes its locks in the order in which a reader does. */
class HeadLockOrderTest {
  /** For a session that waits for the view: how many relations it has locked against readers. */
  private static final String HELD =
      """
      SELECT (SELECT count(*) FROM locks l WHERE l.pid = waiting.pid AND l.granted)
      FROM locks waiting WHERE relation = 'users'::regclass AND NOT granted
      """;

  private static final String LOCKS =
      """
      WITH locks AS MATERIALIZED (
        SELECT * FROM pg_locks WHERE locktype = 'relation' AND mode = 'AccessExclusiveLock'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database()))
      """;

  private static final String SPENT_VIEWS =
      "SELECT count(*) FROM tidemark_data.spent JOIN pg_class ON oid = relation WHERE relkind = 'v'";

  /** A comment locks the view alone, as a read does just before it locks the tables under it. */
  @Test
  void nothingUnderAViewIsLockedBeforeIt() throws Exception {
    Pairing pairing = Pairing.OLD_TO_NEW_SHARDS;
    Database source = Servers.newDatabase(pairing.from);
    source.execute("CREATE TABLE teams (id int PRIMARY KEY)");
    source.execute("CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)");
    source.execute(
        "CREATE TABLE events (day int PRIMARY KEY) PARTITION BY LIST (day);"
            + " CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);"
            + " CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)");
    try (Pairing.Running running =
        pairing.start(source, cluster -> cluster.set("apply.evict-after", "\"600s\""))) {
      Replication replication = running.replication();
      replication.catchUp();
      try (Connection reader = replication.replica().connect();
          Statement reading = reader.createStatement()) {
        reading.execute("BEGIN; COMMENT ON VIEW users IS NULL");
        source.execute("ALTER TABLE users ADD note text");
        List<String> held = new ArrayList<>();
        eventually(
            () -> {
              held.addAll(replication.replica().rows(LOCKS + HELD));
              assertThat(held).isNotEmpty();
            });
        assertThat(held).containsExactly("0");
      }
      replication.assertSame();
      noViewIsKeptWhileAnotherIsWaitedFor(replication);
      noSpentViewIsWaitedFor(replication);
    }
  }

  /**
   * A reader keeps a parent's former view, and waits for another view that a schema change holds.
   * It would get 40P01 if that change were waiting for the former view when it looks for a
   * deadlock.
   */
  private static void noSpentViewIsWaitedFor(Replication replication) throws Exception {
    Database head = replication.replica();
    try (Connection reader = head.connect();
        Statement reading = reader.createStatement();
        Connection change = head.connect();
        Statement changing = change.createStatement()) {
      reading.execute("SET deadlock_timeout = '20ms'; BEGIN; LOCK events IN ACCESS SHARE MODE");
      replication.source().execute("DROP TABLE events_1");
      replication.awaitRows(head, SPENT_VIEWS, "1");
      for (int round = 0; round < 20; round++) {
        changing.execute("BEGIN READ WRITE; ALTER VIEW teams RESET (check_option)");
        FutureTask<Boolean> waiting =
            new FutureTask<>(
                () ->
                    reading.execute(
                        "SAVEPOINT s; LOCK teams IN ACCESS SHARE MODE; ROLLBACK TO SAVEPOINT s"));
        new Thread(waiting).start();
        while (!waiting.isDone() && !hasWaitedPastItsCheck(changing)) {
          changing.execute("SELECT tidemark_data.drop_spent() FROM generate_series(1, 20)");
        }
        changing.execute("ROLLBACK");
        waiting.get();
      }
    }
    replication.awaitRows(head, SPENT_VIEWS, "0");
  }

  private static boolean hasWaitedPastItsCheck(Statement asking) throws SQLException {
    return asking
        .executeQuery(
            "SELECT FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))"
                + " AND relation = 'teams'::regclass AND waitstart < clock_timestamp() - interval '60ms'")
        .next();
  }

  /** The reader of the second view may want the first next, and both would then wait. */
  private static void noViewIsKeptWhileAnotherIsWaitedFor(Replication replication)
      throws SQLException {
    try (Connection reader = replication.replica().connect();
        Statement reading = reader.createStatement()) {
      reading.execute("BEGIN; COMMENT ON VIEW users IS NULL");
      replication
          .source()
          .execute("ALTER TABLE teams ADD city text; ALTER TABLE users ADD age int");
      eventually(() -> assertThat(replication.replica().rows(LOCKS + HELD)).containsExactly("0"));
    }
    replication.assertSame();
  }
}
