package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Copies.undoTable;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;

/** The replica as its readers meet it. */
class ReaderTest {
  private static final String SCHEMA =
      """
      CREATE SCHEMA own;
      CREATE FUNCTION own.twice(int) RETURNS int IMMUTABLE RETURN $1 * 2;
      CREATE TABLE t (k int PRIMARY KEY, v int, name text, tags jsonb);
      INSERT INTO t SELECT k, k, 'N' || k, to_jsonb(k) FROM generate_series(1, 20000) k;
      CREATE UNIQUE INDEX ON t (v) NULLS NOT DISTINCT;
      CREATE INDEX ON t (lower(name)) WHERE v > 0;
      CREATE INDEX ON t USING gin (tags);
      """;

  @SideBySide
  @Test
  void aFanOutUnderASnapshotFromBeforeASchemaChangeIsToldToTryAgain() throws SQLException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY, gone int)")) {
      replication.assertSame();
      try (Connection reader = replication.replica().connect();
          Statement old = reader.createStatement()) {
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT tidemark.consistent_lsn()");
        replication.assertSameAfter("ALTER TABLE t DROP gone");
        assertThatThrownBy(
                () ->
                    old.execute(
                        "SELECT * FROM tidemark.fan_out('t', 'SELECT sum(k) FROM shard') AS (s int8)"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo("40001"));
      }
    }
  }

  @SideBySide
  @Test
  void viewsUseTheIndexesRefuseWritesAndServePlainRoles() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.assertSame();
      Database replica = replication.replica();
      for (String condition :
          List.of("k = 5", "v = 5", "lower(name) = 'n5' AND v > 0", "tags @> '5'")) {
        assertThat(replica.rows("SELECT k FROM t WHERE " + condition)).containsExactly("5");
        assertThat(String.join("\n", replica.rows("EXPLAIN SELECT k FROM t WHERE " + condition)))
            .containsPattern("Index Scan (using|on) (key_index_|index_)")
            .doesNotContain("Seq Scan on current_t");
      }
      for (String write :
          List.of(
              "INSERT INTO t VALUES (0)", "UPDATE t SET v = 0", "DELETE FROM t", "TRUNCATE t")) {
        assertThat(refusal(replica, write)).isIn("55000", "42809");
      }
      replica.execute("CREATE ROLE analyst; GRANT SELECT ON t TO analyst");
      String asAnalyst = "SET ROLE analyst; ";
      assertThat(
              refusal(
                  replica,
                  asAnalyst
                      + "SELECT tidemark.consistent_lsn(), * FROM t, tidemark.progress LIMIT 1"))
          .isEmpty();
      assertThat(refusal(replica, asAnalyst + "UPDATE tidemark.consistent SET lsn = 0"))
          .isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void anIndexThatNeedsTheSourcesFunctionIsLeftOut() {
    try (Replication replication = Replication.of(SCHEMA, "CREATE INDEX ON t (own.twice(v))")) {
      replication.assertSame();
      assertThat(replication.run().log()).contains("left out the index", "own.twice");
    }
  }

  @SideBySide
  @Test
  void aRepeatableReadKeepsItsStateWhileOldRowsAreCollected() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA);
        Connection connection = replication.replica().connect();
        Statement reader = connection.createStatement()) {
      replication.catchUp();
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM t LIMIT 1");
      replication.assertSameAfter("DELETE FROM t");
      String undo = undoTable(replication.replica(), "t");
      eventually(
          () ->
              assertThat(replication.replica().value("SELECT count(*) FROM " + undo))
                  .isEqualTo("0"));
      try (ResultSet count = reader.executeQuery("SELECT count(*) FROM t")) {
        count.next();
        assertThat(count.getInt(1)).isEqualTo(20_000);
      }
    }
  }

  @SideBySide
  @Test
  void rowsGetRoomUnderAnOldSnapshotAndUndoShrinksAfterIt() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE wide (k int PRIMARY KEY, v int, pad text)",
        "INSERT INTO wide SELECT k, 0, repeat('x', 1900) FROM generate_series(1, 20000) k");
    // A server of its own: any other test's transaction would be an old snapshot too.
    try (Postgres server = Site.smallServer();
        Replication replication = Replication.between(source, server.createDatabase("replica"));
        Connection connection = replication.replica().connect();
        Statement reader = connection.createStatement()) {
      Database replica = replication.replica();
      replication.catchUp();
      String options = "SELECT reloptions FROM pg_class WHERE relname ~ '^current_wide_\\d+$'";
      String undo =
          "SELECT pg_relation_size(oid) >> 20 FROM pg_class WHERE relname ~ '^undo_wide_\\d+$'";
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM wide LIMIT 1");
      eventually(
          () -> {
            source.execute("UPDATE wide SET v = v + 1");
            replication.catchUp();
            assertThat(replica.value(options)).containsPattern("fillfactor=(10|25|50)");
            assertThat(Integer.parseInt(replica.value(undo))).isGreaterThan(70);
          });
      assertThat(value(reader, "SELECT sum(v) FROM wide")).isEqualTo("0");

      reader.execute("COMMIT");
      eventually(
          () -> {
            assertThat(replica.value(options)).containsPattern("fillfactor=(85|90)");
            assertThat(replica.value(undo)).isEqualTo("0");
          });
      replication.assertSameAfter("UPDATE wide SET v = -1 WHERE k < 10");
    }
  }

  /** A plan skips the versions that were dead when it was made. */
  @SideBySide
  @Test
  void aPlanFromALaterSnapshotNeverHidesRowsFromAnEarlierOne() throws SQLException {
    try (Replication replication = Replication.of(SCHEMA);
        Connection exporting = replication.replica().connect();
        Statement exporter = exporting.createStatement();
        Connection connection = replication.replica().connect();
        Statement reader = connection.createStatement()) {
      replication.catchUp();
      String snapshot =
          value(exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()");
      reader.execute(
          "CREATE FUNCTION total() RETURNS int8 STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM t); END';"
              + " COMMIT; BEGIN; DECLARE early CURSOR FOR SELECT total()");
      replication.assertSameAfter("DELETE FROM t WHERE k > 1");
      assertThat(value(reader, "SELECT total()")).isEqualTo("1");
      assertThat(value(reader, "FETCH early")).isEqualTo("20000");

      reader.execute("COMMIT; DISCARD PLANS; SELECT total()");
      reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      reader.execute("SET TRANSACTION SNAPSHOT '" + snapshot + "'");
      try {
        assertThat(value(reader, "SELECT total()")).as("if planned anew").isEqualTo("20000");
      } catch (SQLException refused) {
        assertThat(refused.getSQLState()).isEqualTo("40001");
      }
    }
  }

  /** Runs the script, and returns the first value of its last statement. */
  private static String value(Statement session, String script) throws SQLException {
    int last = script.lastIndexOf(';');
    session.execute(script.substring(0, last + 1));
    try (ResultSet row = session.executeQuery(script.substring(last + 1))) {
      row.next();
      return row.getString(1);
    }
  }

  @SideBySide
  @Test
  void theReplicaNeedsNoSuperuser() {
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    source.execute(SCHEMA);
    replica.execute(
        "CREATE ROLE keeper LOGIN; ALTER DATABASE " + replica.name() + " OWNER TO keeper");
    String uri = replica.uri().replace("postgres@", "keeper@");
    try (Replication replication =
        Replication.between(
            source, replica, cluster -> cluster.set("replica", uri).accept("plain-role"))) {
      replication.assertSame();
      replication.run().restart();
      replication.assertSameAfter("UPDATE t SET name = 'x' WHERE k < 100");
    }
  }

  @SideBySide
  @Test
  void psqlReadsIt() {
    Path psql = Tools.require("psql");
    try (Replication replication = Replication.of(SCHEMA);
        Scratch scratch = Scratch.create("psql")) {
      replication.catchUp();
      String query = "SELECT count(*), tidemark.consistent_lsn() > '0/0' FROM t";
      ChildProcess client =
          ChildProcess.start(
              scratch,
              "psql",
              List.of(
                  psql.toString(),
                  "-XAtc",
                  query,
                  replication.replica().uri() + "?target_session_attrs=read-only"));
      finish(client, 0);
      assertThat(client.log()).contains("20000|t");
    }
  }
}
