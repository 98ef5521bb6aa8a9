package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** The rows that follow a schema change are written while it is made, and commit only after it. */
class RowsBesideDdlTest {
  private static final String SCHEMA =
      """
      CREATE TABLE altered (id serial PRIMARY KEY, old text);
      CREATE TABLE other (id int PRIMARY KEY, n int);
      INSERT INTO altered (old) SELECT 'first' FROM generate_series(1, 200);
      INSERT INTO other SELECT generate_series(1, 200), 0
      """;

  private static final int GO_ON = 1;
  private static final int HOLD = 2;
  private static final int FAIL_ONCE = 3;

  private static final String HOLD_DDL =
      """
      CREATE SEQUENCE verdict;
      CREATE FUNCTION hold() RETURNS event_trigger LANGUAGE plpgsql AS $$
      BEGIN
        WHILE (SELECT last_value FROM public.verdict) = 2 LOOP
          PERFORM pg_sleep(0.01);
        END LOOP;
        IF (SELECT last_value FROM public.verdict) = 3 AND current_setting('application_name') ^@ 'tidemark apply' THEN
          PERFORM setval('public.verdict', 1);
          RAISE lock_not_available;
        END IF;
      END $$;
      CREATE EVENT TRIGGER hold ON ddl_command_start WHEN TAG IN ('CREATE VIEW') EXECUTE FUNCTION hold();
      ALTER EVENT TRIGGER hold ENABLE ALWAYS
      """;

  private static final String IS_BEING_WRITTEN =
      """
      SELECT DISTINCT 1 FROM pg_locks JOIN pg_class ON oid = relation JOIN pg_stat_activity USING (pid)
      WHERE relname ^@ 'current_other_' AND mode = 'RowExclusiveLock' AND datname = current_database()
        AND application_name ^@ 'tidemark apply'
      """;

  @Test
  void theyArriveOnceWhetherTheChangeCommitsOrFails() {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    // A server of its own: no other test could create a slot beside the change that is held open.
    try (Postgres server = Servers.small(Postgres.Version.DEFAULT);
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      replication.assertSame();
      replication.assertSameAfter("UPDATE altered SET old = 'second'");
      replication.replica().execute(HOLD_DDL);

      writeBeside(
          replication, "DROP old, ADD a int DEFAULT 3", "UPDATE altered SET a = a + id", GO_ON);
      writeBeside(replication, "ADD c int", "INSERT INTO altered (c) VALUES (2)", FAIL_ONCE);

      assertThat(replication.run().log()).doesNotContain("cannot go on", "are missing from");
    }
  }

  private static void writeBeside(
      Replication replication, String change, String rows, int verdict) {
    String published = "SELECT sum(n) FROM other";
    String before = replication.replica().rows(published).get(0);
    replication.replica().execute("SELECT setval('verdict', " + HOLD + ")");

    replication
        .source()
        .execute("ALTER TABLE altered " + change, rows, "UPDATE other SET n = n + 1");

    replication.awaitRows(replication.replica(), IS_BEING_WRITTEN, "1");
    assertThat(replication.replica().rows(published)).containsExactly(before);
    replication.replica().execute("SELECT setval('verdict', " + verdict + ")");
    replication.assertSame();
  }
}
