package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** A walsender that starts inside a large savepoint would stream its rows, and not its rollback. */
class SilentRollbackTest {
  private static final String LARGE =
      "UPDATE t SET v = 'gone', pad = repeat('x', 300) WHERE k BETWEEN 2 AND 30000";

  @SideBySide
  @ParameterizedTest
  @CsvSource({"V15, false", "V18, false", "V15, true", "V18, true"})
  void itsRowsNeverReachTheReplica(Postgres.Version version, boolean goesOn) throws SQLException {
    try (Postgres server = Servers.small(version)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int PRIMARY KEY, v text, pad text); INSERT INTO t SELECT generate_series(1, 60000); CREATE TABLE other (k serial PRIMARY KEY)");
      try (Replication replication =
              Replication.between(source, Servers.newDatabase(), Replication::logical);
          Connection client = source.connect();
          Statement open = client.createStatement()) {
        replication.catchUp();
        open.execute(
            "BEGIN; UPDATE t SET v = 'kept' WHERE k = 1; SAVEPOINT kept; UPDATE t SET v = 'kept' WHERE k = 2; SAVEPOINT gone");
        open.execute(LARGE);
        pass(replication);
        replication.run().kill();
        replication.run().restart();
        pass(replication);
        open.execute("UPDATE t SET v = 'gone' WHERE k BETWEEN 30001 AND 30010");
        pass(replication);
        open.execute("ROLLBACK TO gone");
        if (goesOn) {
          open.execute("UPDATE t SET v = 'later', pad = repeat('y', 300) WHERE k > 29000");
        }
        open.execute("COMMIT");

        pass(replication);
        assertThat(replication.replica().value("SELECT count(*) FROM t WHERE v = 'gone'"))
            .isEqualTo("0");
        replication.assertSame();
      }
    }
  }

  /** Rows with large values make the walsender spill without any restart. */
  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"V15", "V18"})
  void norDoItsSchemaChangesAndLargeValues(Postgres.Version version) throws SQLException {
    try (Postgres server = Servers.small(version)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int PRIMARY KEY, v text); ALTER TABLE t ALTER v SET STORAGE EXTERNAL",
          "INSERT INTO t VALUES (1, 'kept'); CREATE TABLE other (k serial PRIMARY KEY)");
      try (Replication replication =
              Replication.between(source, Servers.newDatabase(), Replication::logical);
          Connection client = source.connect();
          Statement open = client.createStatement()) {
        replication.catchUp();
        open.execute("BEGIN; SAVEPOINT gone; TRUNCATE t; ALTER TABLE t ALTER k TYPE text");
        open.execute("INSERT INTO t VALUES ('large', repeat('x', 6000000))");
        pass(replication);

        replication.run().pause();
        open.execute(
            "INSERT INTO t SELECT 'k' || k, repeat('x', 1000) FROM generate_series(1, 15000) k");
        source.execute("INSERT INTO other DEFAULT VALUES");
        open.execute("ROLLBACK TO gone; COMMIT");
        replication.run().resume();
        replication.assertSame();

        // Nothing has come of that transaction, so the next reading must not expect it.
        replication.run().kill();
        replication.run().restart();
        replication.assertSameAfter("INSERT INTO t VALUES (2, 'later')");
        assertThat(replication.run().log()).doesNotContain("ERROR");
      }
    }
  }

  /** Spilling each of them would take quadratic time. */
  @SideBySide
  @Test
  void veryManySavepointsGetMemoryUntilTheirCommit() throws SQLException {
    Map<String, String> settings =
        Map.of("shared_buffers", "32MB", "logical_decoding_work_mem", "1MB");
    String savepoints =
        """
        DO $$ BEGIN FOR i IN 1..%d LOOP
          BEGIN INSERT INTO t DEFAULT VALUES; EXCEPTION WHEN unique_violation THEN END;
        END LOOP; END $$""";
    String walsender = "SELECT max(active_pid) FROM pg_replication_slots WHERE NOT temporary";
    String spilled =
        "SELECT spill_txns FROM pg_stat_replication_slots JOIN pg_replication_slots USING (slot_name) WHERE NOT temporary";
    try (Postgres server = Postgres.start(Postgres.Version.V15, settings)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k serial PRIMARY KEY); CREATE TABLE other (k serial PRIMARY KEY)");
      try (Replication replication =
              Replication.between(source, Servers.newDatabase(), Replication::logical);
          Connection client = source.connect();
          Statement open = client.createStatement()) {
        replication.catchUp();
        pass(replication);
        pass(replication); // Capture has now seen what this walsender had spilled before.
        String first = source.value(walsender);
        open.execute("BEGIN; " + savepoints.formatted(12_000));
        eventually(() -> assertThat(source.value(walsender)).isNotIn(first, null, ""));
        pass(replication);
        String before = source.value(spilled);
        open.execute(savepoints.formatted(5000) + "; COMMIT");
        replication.assertSame();
        assertThat(source.value(spilled)).isEqualTo(before);
        assertThat(replication.run().log()).containsOnlyOnce("following the source's WAL");
      }
    }
  }

  /**
   * Makes capture pass a commit and release the WAL up to it, so that the next attempt begins no
   * earlier.
   */
  private static void pass(Replication replication) {
    Database source = replication.source();
    source.execute("INSERT INTO other DEFAULT VALUES");
    String released =
        "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE NOT temporary"
            .formatted(replication.sourceLsn());
    eventually(() -> assertThat(source.value(released)).startsWith("t"));
    replication.catchUp();
  }
}
