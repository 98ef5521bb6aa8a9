package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.Tools;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;

/** The secret that signs logical messages stays the same, stays private, and is in nobody's way. */
class SigningSecretTest {
  private static final String OBJECTS_SCHEMA = "tidemark_0123456789ab_1";
  private static final String VIEW = OBJECTS_SCHEMA + ".signing_secret";
  private static final String READ = "SELECT " + OBJECTS_SCHEMA + ".secret()";

  /** On 15, because {@code pg_dump} refuses a server that is newer than itself. */
  @Test
  void theSecretSurvivesRefreshesAndACrashAndReachesNoDumpOrPublication() throws Exception {
    try (Postgres server = Servers.small(Postgres.Version.V15)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int PRIMARY KEY)",
          "CREATE ROLE analyst LOGIN",
          "GRANT SELECT ON t TO analyst",
          "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO analyst, PUBLIC",
          "ALTER DEFAULT PRIVILEGES GRANT EXECUTE ON FUNCTIONS TO analyst",
          "CREATE PUBLICATION others FOR ALL TABLES");
      String secret = installUnderAnOlderSnapshot(source);
      assertThat(secret).matches("[0-9a-f]{32}");

      assertThat(refusal(source, "SET ROLE analyst; TABLE " + VIEW)).isEqualTo("42501");
      assertThat(refusal(source, "SET ROLE analyst; " + READ)).isEqualTo("42501");
      assertThat(source.rows("SELECT relid::regclass FROM pg_get_publication_tables('others')"))
          .containsExactly("t");
      for (String user : List.of("analyst", "postgres")) {
        assertThat(dump(source, user)).contains("COPY public.t").doesNotContain(secret);
      }

      source.execute(
          "REFRESH MATERIALIZED VIEW " + VIEW,
          "REFRESH MATERIALIZED VIEW CONCURRENTLY " + VIEW,
          "VACUUM FULL " + VIEW);
      server.halt();
      server.restart();
      assertThat(source.value(READ)).isEqualTo(secret);

      source.execute(
          "ALTER EVENT TRIGGER " + OBJECTS_SCHEMA + "_end DISABLE",
          "REFRESH MATERIALIZED VIEW " + VIEW + " WITH NO DATA",
          "ALTER EVENT TRIGGER " + OBJECTS_SCHEMA + "_end ENABLE ALWAYS");
      assertThat(refusal(source, "ALTER TABLE t ADD v int")).isEmpty();
    }
  }

  /** The view's defences rest on how the planner and COPY behave, so each release is tried. */
  @ParameterizedTest
  @EnumSource(Postgres.Version.class)
  void aRoleThatMayReadAllDataLearnsNothingOfTheSecret(Postgres.Version version) throws Exception {
    try (Postgres server = Servers.small(version)) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE t (k int PRIMARY KEY)",
          "CREATE ROLE backup BYPASSRLS IN ROLE pg_read_all_data, pg_write_all_data, pg_monitor");
      String secret = installUnderAnOlderSnapshot(source);
      source.execute("REFRESH MATERIALIZED VIEW " + VIEW, "ANALYZE " + VIEW);
      assertThat(source.value(READ)).isEqualTo(secret);
      assertThat(source.rows("SELECT DISTINCT pg_column_size(digit) FROM " + VIEW))
          .hasSizeGreaterThan(8);
      assertThat(source.rows("SELECT attname FROM pg_stats WHERE tablename = 'signing_secret'"))
          .containsExactly("place");

      // Our trigger has read the view in the same session, so whatever can be cached is cached.
      String asBackup = "SET ROLE backup; CREATE TEMP TABLE warm (k int); ";
      for (String probe :
          List.of(
              "SELECT pg_column_size(digit) FROM %s",
              "COPY (TABLE %s) TO STDOUT",
              "EXPLAIN ANALYZE SELECT FROM %s WHERE ctid = '(0,1)'",
              "CREATE TEMP VIEW mine AS TABLE %s; TABLE mine",
              "SELECT table_to_xml('%s', true, true, '')",
              "SELECT " + OBJECTS_SCHEMA + ".secret_digits()")) {
        assertThat(refusal(source, READ + "; " + asBackup + probe.formatted(VIEW)))
            .as(probe)
            .isEqualTo("42501");
      }
      assertCopyShowsEqualDigits(source, "text");
      assertCopyShowsEqualDigits(source, "binary");
    }
  }

  private static void assertCopyShowsEqualDigits(Database source, String format) throws Exception {
    try (Connection connection = source.connect()) {
      Session session = new Session(connection);
      session.execute("SET ROLE backup");
      List<String> rows = new ArrayList<>();
      try {
        session.copyOut(
            "COPY %s (digit) TO STDOUT (FORMAT %s)".formatted(VIEW, format),
            row -> rows.add(HexFormat.of().formatHex(row)));
        // The binary format's header comes with the first row, and its trailer after the last.
        assertThat(rows.subList(1, 24)).containsOnly(rows.get(1));
        assertThat(rows.get(0)).endsWith(rows.get(1));
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("before 18, COPY reads no such view").isEqualTo("42809");
      }
    }
  }

  /**
   * Returns the secret as a serializable transaction that began before the installation sees it.
   */
  private static String installUnderAnOlderSnapshot(Database source) throws Exception {
    try (Connection connection = source.connect();
        Scope scope = new Scope()) {
      Session older = new Session(connection);
      older.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1");
      install(scope, source);
      // Names are looked up in the latest catalog only once a lock has been taken.
      older.execute("LOCK t IN ACCESS SHARE MODE");
      String secret = older.text(READ);
      assertNoLockOnTheView(older);
      return secret;
    }
  }

  private static void install(Scope scope, Database source) throws Exception {
    DatabaseUri uri = DatabaseUri.parse(source.uri());
    Source.of(ConfigFile.defaults(uri, DatabaseUri.parse("postgresql://nowhere")))
        .snapshot(scope, "0123456789ab", 1);
  }

  private static void assertNoLockOnTheView(Session session) throws SQLException {
    // From 16 on, a serializable read of such a view leaves a predicate lock. Nobody waits for one.
    String locks =
        """
        SELECT mode FROM pg_locks WHERE relation = ?::regclass
          AND (mode <> 'SIReadLock' OR current_setting('server_version_num')::int < 160000)
        """;
    assertThat(session.texts(locks, VIEW)).isEmpty();
  }

  /** The restore makes the view anew, and refreshes it while the slot is still there. */
  @Test
  void aDumpCanBeRestoredOverTheSourceInOneTransaction() {
    try (Postgres server = Servers.small(Postgres.Version.V15);
        Postgres replica = Servers.small(Postgres.Version.DEFAULT);
        Scratch scratch = Scratch.create("dump")) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
      try (Replication replication =
          Replication.between(source, replica.createDatabase("replica"))) {
        replication.assertSame();
        String file = scratch.folder().resolve("source.dump").toString();
        run(scratch, "pg_dump", "--format=custom", "--file", file, source.uri());
        replication.assertSameAfter("INSERT INTO t VALUES (2)");

        run(scratch, "pg_restore", "--clean", "--single-transaction", "-d", source.uri(), file);

        assertThat(source.rows("TABLE t")).containsExactly("1");
        replication.assertStoppedBecause("tidemark resync --all");
      }
    }
  }

  private static void run(Scratch scratch, String tool, String... arguments) {
    List<String> command = new ArrayList<>(List.of(Tools.require(tool).toString()));
    command.addAll(List.of(arguments));
    finish(ChildProcess.start(scratch, tool, command), 0);
  }

  private static String dump(Database source, String user) {
    try (Scratch scratch = Scratch.create("dump")) {
      String uri = source.uri().replace("postgres@", user + "@");
      List<String> command = List.of(Tools.require("pg_dump").toString(), uri);
      return finish(ChildProcess.start(scratch, "pg_dump", command), 0);
    }
  }
}
