package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** Schema changes that overlap with what takes no lock against them. */
class SchemaChangeRacesTest {
  /** Each pair overlaps. The second begins and commits while the first is open. */
  private static final List<List<String>> RACES =
      List.of(
          List.of(
              "CREATE TABLE n1 (k int PRIMARY KEY, m used); INSERT INTO n1 VALUES (1, 'a')",
              "ALTER TYPE used RENAME VALUE 'a' TO 'c'"),
          List.of(
              "CREATE TABLE n2 (m unused[]); INSERT INTO n2 VALUES ('{a}')",
              "ALTER TYPE unused RENAME VALUE 'a' TO 'x'; ALTER TYPE unused RENAME VALUE 'b' TO 'a'; ALTER TYPE unused RENAME VALUE 'x' TO 'b'"),
          List.of(
              "ALTER TYPE used RENAME VALUE 'b' TO 'd'",
              "CREATE TABLE n3 (k int PRIMARY KEY, m used); INSERT INTO n3 VALUES (1, 'b')"),
          List.of(
              "ALTER TABLE plain ADD m used; UPDATE plain SET m = 'c'",
              "ALTER TYPE used RENAME TO worn"),
          List.of(
              "CREATE TABLE one.n4 (k int PRIMARY KEY); INSERT INTO one.n4 VALUES (1); CREATE TYPE one.e AS ENUM ('e'); CREATE TABLE n5 (e one.e); INSERT INTO n5 VALUES ('e')",
              "ALTER SCHEMA one RENAME TO two; CREATE SCHEMA one; ALTER TABLE t SET SCHEMA one; ALTER TABLE one.t RENAME TO n4"),
          List.of(
              "ALTER SCHEMA two RENAME TO \"Three\"",
              "CREATE TYPE two.f AS ENUM ('f'); CREATE TABLE two.n6 (k int) PARTITION BY LIST (k); CREATE TABLE two.n7 PARTITION OF two.n6 DEFAULT;"
                  + " INSERT INTO two.n6 VALUES (1); CREATE TABLE n8 (f two.f); INSERT INTO n8 VALUES ('f')"));

  @SideBySide
  @Test
  void renamesReachTheTablesOfOverlappingTransactions() throws SQLException {
    try (Postgres server = Servers.small(Postgres.Version.OLDEST)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TYPE used AS ENUM ('a', 'b'); CREATE TYPE unused AS ENUM ('a', 'b'); CREATE SCHEMA one",
          "CREATE TABLE t (k int PRIMARY KEY, m used); INSERT INTO t VALUES (1, 'a')",
          "CREATE TABLE plain (k int PRIMARY KEY); INSERT INTO plain VALUES (1)");
      boolean locksSchemas = locksSchemas(source);
      try (Replication replication = Replication.between(source, Servers.newDatabase());
          Connection connection = source.connect();
          Statement open = connection.createStatement()) {
        replication.catchUp();
        for (List<String> race : RACES) {
          open.execute("BEGIN; " + race.get(0));
          if (locksSchemas && race.toString().contains("ALTER SCHEMA")) {
            commitAheadOf(race.get(1), open, source);
          } else {
            source.execute(race.get(1));
            open.execute("COMMIT");
          }
          replication.awaitOpen();
          SchemaChanges.assertAlike(replication, race.toString());
        }
      }
    }
  }

  /** The statements wait for the open transaction. They fail if that takes their schema's name. */
  private static void commitAheadOf(String statements, Statement open, Database source)
      throws SQLException {
    CompletableFuture<String> waiting =
        CompletableFuture.supplyAsync(
            () -> Replication.refusal(source, statements), task -> new Thread(task).start());
    String waitsForASchema =
        "SELECT FROM pg_locks WHERE classid = 'pg_namespace'::regclass AND NOT granted";
    eventually(() -> assertThat(source.rows(waitsForASchema)).isNotEmpty());
    open.execute("COMMIT");
    assertThat(waiting.join()).isEqualTo(statements.startsWith("ALTER SCHEMA") ? "" : "3F000");
  }

  /** Recent releases make a schema's renaming wait for transactions that create something in it. */
  private static boolean locksSchemas(Database source) throws SQLException {
    try (Connection connection = source.connect();
        Statement open = connection.createStatement()) {
      open.execute("BEGIN; CREATE TABLE one.probe ()");
      String rename =
          "BEGIN; SET lock_timeout = '100ms'; ALTER SCHEMA one RENAME TO probe; ROLLBACK";
      boolean waits = Replication.refusal(source, rename).equals("55P03");
      open.execute("ROLLBACK");
      return waits;
    }
  }

  @SideBySide
  @Test
  void aDroppedColumnIsDestroyedWithoutFailingABatch() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, v int, c1 int, c2 int, c3 int); INSERT INTO t VALUES (1, 0)");
    // A failure is logged only when a channel is alone in its batch.
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), cluster -> cluster.channels(1))) {
      replication.catchUp();
      Database replica = replication.replica();
      // Keeps the table locked for long enough that a batch comes to wait for it.
      replica.execute(
          "CREATE FUNCTION linger() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN"
              + " PERFORM pg_sleep(0.2) FROM pg_event_trigger_dropped_objects() WHERE object_identity ~ 'versions_.*_tm_dropped'; END $$",
          "CREATE EVENT TRIGGER linger ON sql_drop EXECUTE FUNCTION linger()",
          "ALTER EVENT TRIGGER linger ENABLE ALWAYS");
      for (String column : List.of("c1", "c2", "c3")) {
        replication.assertSameAfter("ALTER TABLE t DROP " + column);
        eventually(
            () -> {
              replication.source().execute("UPDATE t SET v = v + 1");
              assertThat(replica.rows("SELECT FROM pg_attribute WHERE attname ~ '^_tm_dropped'"))
                  .isEmpty();
            });
      }
      replication.assertSame();
      assertThat(replication.run().log()).doesNotContain("does not exist");
    }
  }

  @SideBySide
  @Test
  void autovacuumGivesWayToASchemaChange() {
    try (Postgres server =
        Postgres.start(Map.of("shared_buffers", "32MB", "autovacuum_naptime", "1s"))) {
      Database source = Servers.newDatabase();
      source.execute("CREATE TABLE t (k int PRIMARY KEY, v char(1000))");
      Database replica = server.createDatabase("replica");
      try (Replication replication = Replication.between(source, replica)) {
        replication.catchUp();
        String storage = currentTable(replica, "t");
        // At a tenth of a second for each page, it would take five minutes.
        replica.execute(
            "ALTER TABLE %s SET (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1)"
                .formatted(storage));
        replication.assertSameAfter("INSERT INTO t SELECT generate_series(1, 20000), ''");
        String held =
            "SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE backend_type = 'autovacuum worker' AND relation = '%s'::regclass";
        eventually(() -> assertThat(replica.rows(held.formatted(storage))).isNotEmpty());
        replication.assertSameAfter("ALTER TABLE t ADD c int");
      }
    }
  }
}
