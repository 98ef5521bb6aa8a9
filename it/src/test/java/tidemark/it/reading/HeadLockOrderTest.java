package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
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

  /** A comment locks the view alone, as a read does just before it locks the tables under it. */
  @Test
  void nothingUnderAViewIsLockedBeforeIt() throws SQLException {
    Pairing pairing = Pairing.OLD_TO_NEW_SHARDS;
    Database source = Servers.newDatabase(pairing.from);
    source.execute("CREATE TABLE teams (id int PRIMARY KEY)");
    source.execute("CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1)");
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
    }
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
