package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** PostgreSQL misreads its catalogs when it streams a transaction that has rolled back DDL. */
class RetriedDdlTest {
  private static final String SCHEMA =
      """
      CREATE ROLE app; ALTER DATABASE source OWNER TO app; SET ROLE app;
      CREATE TABLE postings (id int PRIMARY KEY); CREATE TABLE holds (id int PRIMARY KEY REFERENCES postings);
      CREATE TABLE bulk (id int PRIMARY KEY, day int, note text);
      INSERT INTO bulk SELECT i, NULL, repeat('x', 100) FROM generate_series(1, 30000) i;
      CREATE TYPE state AS ENUM ('open', 'done'); CREATE TABLE jobs (id int PRIMARY KEY, state state, note text);
      INSERT INTO jobs SELECT id, 'done', note FROM bulk;
      CREATE TABLE other (id serial PRIMARY KEY)""";

  /** Begins with DDL that fails. The temporary table takes the command id beyond that DDL's. */
  private static final String BEGIN =
      """
      BEGIN; SET LOCAL ROLE app;
      DO $$ BEGIN %s; EXCEPTION WHEN integrity_constraint_violation OR invalid_table_definition THEN NULL; END $$;
      CREATE TEMP TABLE scratch (id int) ON COMMIT DROP;""";

  private static final String STREAMING =
      "SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND query ~ 'streaming ''on'''";

  @SideBySide
  @ParameterizedTest
  @CsvSource({
    "V15, off, ALTER TABLE bulk ALTER day SET NOT NULL",
    "V18, on, ALTER TABLE bulk ADD CHECK (day IS NOT NULL)"
  })
  void itsTransactionArrivesWhole(Postgres.Version version, String keepsCommitTimes, String ddl)
      throws SQLException {
    try (Postgres server =
            Postgres.start(
                version,
                Map.of("shared_buffers", "32MB", "track_commit_timestamp", keepsCommitTimes));
        Replication replication =
            Replication.between(
                Sources.createSource(server, SCHEMA),
                Servers.newDatabase(),
                Replication::logical)) {
      replication.catchUp();
      thoughItsRowsAreLeftOut(replication);
      thoughTheWalsenderFails(replication, ddl, "UPDATE bulk SET day = 1; " + ddl);
      String rename = "ALTER TYPE state RENAME VALUE 'done' TO 'settled'";
      thoughTheWalsenderFails(
          replication,
          rename + "; ALTER TABLE jobs ADD CHECK (id < 0)",
          "CREATE TEMP TABLE wrong ON COMMIT DROP AS SELECT id FROM jobs; UPDATE jobs SET note = note || note WHERE id IN (TABLE wrong); "
              + rename);
    }
  }

  /** To the walsender, the drop seems to have taken the table out of the publication already. */
  private static void thoughItsRowsAreLeftOut(Replication replication) throws SQLException {
    try (Connection client = replication.source().connect();
        Statement open = client.createStatement()) {
      stop(replication);
      open.execute(BEGIN.formatted("ALTER TABLE postings SET UNLOGGED"));
      open.execute("INSERT INTO postings VALUES (1); INSERT INTO holds VALUES (1)");
      open.execute("SAVEPOINT trial; UPDATE bulk SET day = 0; DROP TABLE postings CASCADE");
      replication.source().execute("INSERT INTO other DEFAULT VALUES");
      replication.run().restart();
      replication.catchUp();
      open.execute("ROLLBACK TO trial; COMMIT");
    }
    replication.catchUp();
    assertThat(replication.replica().rows("TABLE postings")).containsExactly("1");
    assertSameAndStreaming(replication);
  }

  private static void thoughTheWalsenderFails(
      Replication replication, String failing, String rest) {
    stop(replication);
    replication.source().execute(BEGIN.formatted(failing) + rest + "; COMMIT");
    replication.run().restart();
    if (rest.contains("RENAME VALUE")) { // That resyncs the type's tables.
      replication.catchUp();
      replication.awaitOpen();
    }
    assertSameAndStreaming(replication);
  }

  /** In a backlog, the catalogs have the later DDL before the walsender comes to the rows. */
  private static void stop(Replication replication) {
    replication.run().kill();
    Replication.awaitUnreadSlot(replication.source());
  }

  private static void assertSameAndStreaming(Replication replication) {
    Database source = replication.source();
    replication.assertSame();
    eventually(() -> assertThat(source.rows(STREAMING)).hasSize(1));
  }
}
