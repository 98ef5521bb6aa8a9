package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import tidemark.core.ProblemException;
import tidemark.lab.rig.Database;

/** Holds an initial sync between two of its pieces, so that a test can crash it there. */
final class InitialSyncBlocker {
  /**
   * Few rows to a page, so that the first two tables have several pieces. The tables are copied in
   * the order of their names.
   */
  static final String TABLES =
      """
      CREATE TABLE a_keyless (n int, v int, pad text DEFAULT repeat('x', 200)) WITH (fillfactor = 10);
      CREATE TABLE b_keyed (k int PRIMARY KEY, u int UNIQUE, v int, pad text DEFAULT repeat('x', 200), large text) WITH (fillfactor = 10);
      ALTER TABLE b_keyed ALTER large SET STORAGE EXTERNAL;
      CREATE INDEX ON a_keyless (n);
      CREATE TABLE z_last (k int PRIMARY KEY);
      INSERT INTO a_keyless SELECT n / 2, 0 FROM generate_series(1, 40000) n;
      INSERT INTO b_keyed (k, u, v, large) SELECT k, k, 0, CASE WHEN k % 100 = 0 THEN repeat(k::text, 2000) END FROM generate_series(1, 40000) k;
      INSERT INTO z_last VALUES (1)
      """;

  /** Has every piece and index wait, just before it commits, until {@link #allow} lets it. */
  static final String BLOCKER =
      """
      CREATE SCHEMA turnstile;
      CREATE FUNCTION turnstile.pass() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        WHILE NOT (SELECT (shobj_description(oid, 'pg_database')::int[])[1] > NEW.piece
                      AND (shobj_description(oid, 'pg_database')::int[])[2] <= NEW.piece
                   FROM pg_database WHERE datname = current_database()) LOOP
          PERFORM pg_sleep(0.05);
        END LOOP;
        RETURN NEW;
      END $$;
      CREATE FUNCTION turnstile.install() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
        IF to_regclass('tidemark_data.piece') IS NOT NULL THEN
          CREATE OR REPLACE TRIGGER pass BEFORE INSERT ON tidemark_data.piece FOR EACH ROW EXECUTE FUNCTION turnstile.pass();
        END IF;
      END $$;
      CREATE EVENT TRIGGER install ON ddl_command_end WHEN TAG IN ('CREATE TEXT SEARCH CONFIGURATION') EXECUTE FUNCTION turnstile.install()
      """;

  private InitialSyncBlocker() {}

  /** Lets the pieces in this range commit. Pieces count from 0 up, and indexes from -1 down. */
  static void allow(Database copy, int from, int below) {
    copy.execute("COMMENT ON DATABASE %s IS '{%d, %d}'".formatted(copy.name(), below, from));
  }

  /** Some pieces of the keyed table are done, and another is held up. */
  static void awaitStopped(Database copy) {
    eventuallyOnTheCopy(
        () -> {
          assertThat(
                  copy.rows(
                      "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()"))
              .isNotEmpty();
          assertThat(
                  copy.value(
                      "SELECT count(DISTINCT source_table) >= 2 FROM tidemark_data.piece WHERE rows > 1 OR piece = 0"))
              .isEqualTo("t");
          assertThat(firstRow(copy, "b_keyed")).isNotEmpty();
        });
  }

  /** Where the copy holds some rows that the traffic leaves alone, and who wrote them there. */
  static String firstRow(Database copy, String table) {
    String stored = currentTable(copy, table);
    return copy.value(
        "SELECT string_agg(concat(tableoid, ctid, xmin), ' ' ORDER BY ctid) FROM %s WHERE %s < 20"
            .formatted(stored, table.equals("b_keyed") ? "u" : "n"));
  }

  /**
   * Repeats the statements until their assertions hold. Each new attempt at the initial sync ends
   * all sessions that hold a snapshot, as it must, and so now and then one of the test's own. Only
   * that failure is passed over.
   */
  static void eventuallyOnTheCopy(Runnable statements) {
    eventually(
        () -> {
          try {
            statements.run();
          } catch (ProblemException failure) {
            if (!(failure.getCause() instanceof SQLException cause
                && "57P01".equals(cause.getSQLState()))) {
              throw failure;
            }
            throw new AssertionError(failure);
          }
        });
  }
}
