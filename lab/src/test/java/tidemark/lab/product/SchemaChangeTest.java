package tidemark.lab.product;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.Replication.eventually;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What cannot be followed holds the consistent LSN, says so, and does the source no harm. */
class SchemaChangeTest {
  private static final String SCHEMA =
      """
      CREATE TYPE mood AS ENUM ('good', 'bad');
      CREATE TABLE t (k int PRIMARY KEY, v int, m mood DEFAULT 'good');
      INSERT INTO t VALUES (1, 1), (2, 2);
      CREATE TABLE witness (k int PRIMARY KEY)
      """;

  @SideBySide
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      ALTER TABLE t ADD c int                              | ALTER TABLE on public.t   | t
      ALTER TABLE t DROP m                                 | public.t                  | t
      ALTER TABLE t RENAME m TO n                          | ALTER TABLE on public.t   | t
      ALTER TABLE t RENAME TO u                            | ALTER TABLE on public.u   | u
      ALTER TABLE t ALTER v TYPE int USING v * 100         | ALTER TABLE on public.t   | t
      ALTER TABLE t ADD c float8 DEFAULT random()          | ALTER TABLE on public.t   | t
      ALTER TYPE mood RENAME VALUE 'good' TO 'fine'        | ALTER TYPE on public.mood | t
      CREATE TABLE u AS SELECT 1 AS k, 1 AS v              | on public.u               | u
      ALTER TABLE t DROP CONSTRAINT t_pkey                 | public.t                  | t
      DROP TABLE t                                         | DROP TABLE on public.t    | witness
      TRUNCATE t                                           | truncated public.t        | t
      ALTER TABLE t REPLICA IDENTITY FULL, ADD g int GENERATED ALWAYS AS (v) STORED | ALTER TABLE on public.t | t
      """)
  void aChangeHoldsTheReplicaJustBeforeIt(String change, String reason, String writable) {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication
          .source()
          .execute(
              "INSERT INTO witness VALUES (1)",
              "INSERT INTO witness VALUES (2); " + change,
              "INSERT INTO witness VALUES (3)",
              "UPDATE %1$s SET k = k + 10; DELETE FROM %1$s".formatted(writable));
      assertHeld(replication, reason);
    }
  }

  @SideBySide
  @Test
  void aChangeMadeWhileTidemarkIsDownHoldsItAfterEveryRestart() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication.run().kill();
      replication
          .source()
          .execute(
              "INSERT INTO witness VALUES (1)",
              "SET session_replication_role = replica; ALTER TABLE t ALTER v TYPE int USING -v",
              "INSERT INTO witness VALUES (2)");
      for (int start = 1; start <= 2; start++) {
        replication.run().restart();
        int times = start;
        eventually(
            () ->
                assertThat(
                        replication
                            .run()
                            .log()
                            .lines()
                            .filter(line -> line.contains("cannot replicate")))
                    .hasSize(times));
        assertHeld(replication, "ALTER TABLE on public.t");
      }
    }
  }

  @SideBySide
  @Test
  void commandsThatChangeNoRowsDoNotHoldIt() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication.assertSameAfter(
          "CREATE INDEX by_v ON t (v)",
          "CREATE UNIQUE INDEX CONCURRENTLY ON t (v, k)",
          "DROP INDEX CONCURRENTLY by_v",
          "REINDEX TABLE CONCURRENTLY t",
          "COMMENT ON TABLE t IS 'hello'",
          "GRANT SELECT ON t TO PUBLIC",
          "CREATE VIEW v AS TABLE t",
          "DROP VIEW v",
          "CREATE SEQUENCE s",
          "CREATE SCHEMA empty",
          "CREATE FUNCTION f() RETURNS int RETURN 1",
          "CREATE TYPE unused AS ENUM ('a')",
          "CREATE TEMP TABLE scratch (k int); TRUNCATE scratch; ALTER TABLE scratch ALTER k TYPE int8; DROP TABLE scratch",
          "ALTER TABLE t ALTER v SET DEFAULT 7, ALTER v SET NOT NULL, ADD CHECK (v > 0), SET (fillfactor = 50)",
          "ALTER TABLE t REPLICA IDENTITY NOTHING; UPDATE t SET v = v + 1",
          "ALTER TABLE t REPLICA IDENTITY FULL",
          "VACUUM FULL t",
          "CLUSTER t USING t_pkey",
          "ANALYZE",
          "BEGIN; ALTER TABLE t ADD c int; UPDATE t SET c = 1; TRUNCATE witness; ROLLBACK",
          "BEGIN; UPDATE t SET v = v + 1; SAVEPOINT s; DROP TABLE witness; ROLLBACK TO s; COMMIT",
          "SELECT pg_logical_emit_message(false, 'other', '\\xff00'::bytea)",
          "CREATE ROLE developer",
          "GRANT CREATE ON SCHEMA public TO developer",
          "SET ROLE developer; CREATE VIEW mine AS SELECT 1; RESET ROLE",
          "INSERT INTO t VALUES (3); DELETE FROM t WHERE k = 1");
    }
  }

  @SideBySide
  @Test
  void aRowRemovedFromTheReplicaStopsItLoudly() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      String storage =
          replication
              .replica()
              .value(
                  "SELECT oid::regclass FROM pg_class WHERE relname ~ '^current_t_' AND relkind = 'r'");
      replication.replica().execute("DELETE FROM " + storage + " WHERE k = 2");
      replication.source().execute("UPDATE t SET v = 0; INSERT INTO witness VALUES (1)");
      replication.assertStoppedBecause("missing from table public.t");
      assertThat(replication.replica().rows("TABLE witness")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aLostSlotStopsItLoudly() {
    try (Replication replication = Replication.of(SCHEMA)) {
      replication.catchUp();
      replication.run().kill();
      String drop =
          "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database = current_database()";
      eventually(() -> assertThat(Replication.refusal(replication.source(), drop)).isEmpty());
      replication.source().execute("INSERT INTO witness VALUES (1)");
      replication.run().restart();
      replication.assertStoppedBecause("is gone from the source", "tidemark destroy");
      assertThat(replication.replica().rows("TABLE witness")).isEmpty();
    }
  }

  private static void assertHeld(Replication replication, String reason) {
    eventually(() -> assertThat(replication.replica().rows("TABLE witness")).isNotEmpty());
    replication.assertStoppedBecause("cannot replicate", reason, "HINT:");
    assertThat(replication.replica().rows("TABLE witness")).containsExactly("1");
    assertThat(replication.replica().rows("TABLE t"))
        .containsExactlyInAnyOrder("1|1|good", "2|2|good");
  }
}
