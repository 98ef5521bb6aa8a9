package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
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
      CREATE TABLE other (id serial PRIMARY KEY); SELECT lo_create(4711);
      CREATE TABLE work (id int PRIMARY KEY, note text)""";

  /** Begins with DDL that fails. The temporary table takes the command id beyond that DDL's. */
  private static final String BEGIN =
      """
      BEGIN; SET LOCAL ROLE app;
      DO $$ BEGIN %s; EXCEPTION WHEN integrity_constraint_violation OR invalid_table_definition THEN NULL; END $$;
      CREATE TEMP TABLE scratch (id int) ON COMMIT DROP;""";

  private static final String FILL =
      "INSERT INTO work SELECT i, repeat('x', 100) FROM generate_series(%d, %d) i";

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
      thoughNothingShowsItsDdl(replication);
      thoughItsRowsAreLeftOut(replication);
      thoughItsStreamingWouldFail(replication, ddl, "UPDATE bulk SET day = 1; " + ddl);
      String rename = "ALTER TYPE state RENAME VALUE 'done' TO 'settled'";
      thoughItsStreamingWouldFail(
          replication,
          rename + "; ALTER TABLE jobs ADD CHECK (id < 0)",
          "CREATE TEMP TABLE wrong ON COMMIT DROP AS SELECT id FROM jobs; UPDATE jobs SET note = note || note WHERE id IN (TABLE wrong); "
              + rename);
      withoutASpareSlot(replication);
    }
  }

  /** Neither savepoint has a row, and a large object leaves no trace in the commit record. */
  private static void thoughNothingShowsItsDdl(Replication replication) throws SQLException {
    try (Connection client = replication.source().connect();
        Statement open = client.createStatement()) {
      stop(replication);
      open.execute(
          """
          BEGIN; SET LOCAL ROLE app;
          DO $$ BEGIN ALTER TABLE postings SET UNLOGGED; EXCEPTION WHEN invalid_table_definition THEN NULL; END $$;
          SELECT lo_put(4711, 0, 'receipt'); INSERT INTO postings VALUES (0); INSERT INTO holds VALUES (0)""");
      open.execute(FILL.formatted(1, 13_000) + "; SAVEPOINT trial; LOCK postings");
      replication.source().execute(FILL.formatted(20_001, 28_000));
      open.execute("DROP TABLE postings CASCADE");
      replication.source().execute("INSERT INTO other DEFAULT VALUES");
      replication.run().restart();
      replication.catchUp();
      open.execute("ROLLBACK TO trial; COMMIT");
    }
    replication.catchUp();
    assertThat(replication.replica().rows("TABLE postings")).containsExactly("0");
    replication.assertSameAfter("TRUNCATE holds, postings");
  }

  /**
   * To a walsender that streams, the drop seems to have taken the table out of the publication
   * already.
   */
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
    replication.assertSame();
  }

  private static void thoughItsStreamingWouldFail(
      Replication replication, String failing, String rest) {
    stop(replication);
    replication.source().execute(BEGIN.formatted(failing) + rest + "; COMMIT");
    replication.run().restart();
    if (rest.contains("RENAME VALUE")) { // That resyncs the type's tables.
      replication.catchUp();
      replication.awaitOpen();
    }
    replication.assertSame();
  }

  /** In a backlog, the catalogs have the later DDL before the walsender comes to the rows. */
  private static void stop(Replication replication) {
    replication.run().kill();
    Replication.awaitUnreadSlot(replication.source());
  }

  /** A new attempt of capture would end every resync. */
  private static void withoutASpareSlot(Replication replication) {
    stop(replication);
    replication
        .source()
        .execute(
            "SELECT pg_create_physical_replication_slot('taken_' || i) FROM generate_series(1,"
                + " current_setting('max_replication_slots')::int - 2) i");
    replication.run().restart();
    replication.assertSameAfter("INSERT INTO other DEFAULT VALUES");
    int logged = replication.run().log().length();
    replication.assertSameAfter("TRUNCATE work; " + FILL.formatted(1, 60_000));
    assertThat(replication.run().log().substring(logged))
        .doesNotContain("following the source's WAL");
  }
}
