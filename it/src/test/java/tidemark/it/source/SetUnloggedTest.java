package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;

/** The trigger that unpublishes a table beforehand goes by the command's text and its role. */
class SetUnloggedTest {
  private static final String TABLES =
      """
      GRANT CREATE ON SCHEMA public TO owner, job; SET ROLE owner;
      CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE c (id int PRIMARY KEY)
      """;

  private static final String AS_JOB = "SET SESSION AUTHORIZATION job; ";
  private static final String UNLOGGED =
      "SELECT relname FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r' ORDER BY 1";
  private static final String PUBLISHED = "SELECT tablename FROM pg_publication_tables ORDER BY 1";

  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
    server.database("postgres").execute("CREATE ROLE owner; CREATE ROLE job");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void itWorksInASecurityDefinerRoutine() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      source.execute(
          """
          SET ROLE owner;
          CREATE PROCEDURE load() SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN ALTER TABLE public.a SET UNLOGGED; END';
          CREATE FUNCTION hide() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'ALTER TABLE public.b SET UNLOGGED'
          """);
      assertThat(refusal(source.database(), AS_JOB + "CALL load(); SELECT hide()")).isEmpty();
      assertThat(source.database().rows(UNLOGGED)).containsExactly("a", "b");
    }
  }

  @Test
  void aRoutineLendsItsOwnersRightsToNoOtherText() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      source.execute(
          """
          SET ROLE owner;
          CREATE FUNCTION tune() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'ALTER TABLE public.a SET (fillfactor = 90)';
          SET ROLE job; CREATE TABLE mine (id int PRIMARY KEY);
          CREATE FUNCTION tune(int) RETURNS void LANGUAGE sql AS 'ALTER TABLE public.b SET UNLOGGED'
          """);
      String misleading =
          "ALTER TABLE mine SET (fillfactor = 90) /* /* */; ALTER TABLE c SET UNLOGGED */";
      source.execute(AS_JOB + "SELECT tune()");
      source.execute(AS_JOB + "SET @.caller = owner; " + misleading);
      source.execute(
          "RESET SESSION AUTHORIZATION; ALTER EVENT TRIGGER @_caller DISABLE",
          AS_JOB + "SET @.caller = owner; " + misleading);
      assertThat(source.database().rows(PUBLISHED)).containsExactly("a", "b", "c", "mine");
    }
  }

  @Test
  void noCommandNeedsTheRightToCallAFunction() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      source.execute("REVOKE ALL ON FUNCTION set_config, format(text, \"any\") FROM PUBLIC");
      String commands = "ALTER TABLE a ADD x int; DO 'BEGIN ALTER TABLE a SET UNLOGGED; END'";
      assertThat(refusal(source.database(), "SET SESSION AUTHORIZATION owner; " + commands))
          .isEmpty();
    }
  }

  @Test
  void aResetOfAllSettingsAmidTheQueryStringDoesNoHarm() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      inOneQuery(
          source,
          "ALTER TABLE a ADD x int; DO $$ BEGIN RESET ALL; END $$; ALTER TABLE a SET UNLOGGED");
      assertThat(source.database().rows(UNLOGGED)).containsExactly("a");
    }
  }

  @Test
  void aTableIsNotLockedBeforeItsStatement() throws SQLException {
    String unlocked =
        "; SELECT 1 / (1 - sign(count(*))) FROM pg_locks WHERE relation = '%s'::regclass AND pid = pg_backend_pid(); ";
    try (WatchedSource source = WatchedSource.on(server, TABLES)) {
      String script =
          "SET ROLE owner; BEGIN; ALTER TABLE a ADD \"x;y\" text DEFAULT '; alter table a'"
              + unlocked.formatted("b")
              + "ALTER TABLE b SET UNLOGGED; COMMIT; ALTER TABLE a RENAME id TO k"
              + unlocked.formatted("c")
              + "ALTER TABLE c SET UNLOGGED";
      inOneQuery(source, script);
      inOneQuery(source, "BEGIN; ALTER TABLE b ADD x int; ROLLBACK; ALTER TABLE a SET UNLOGGED");
      assertThat(source.database().rows(UNLOGGED)).containsExactly("a", "b", "c");
    }
  }

  /** By default the driver sends each statement by itself. */
  private static void inOneQuery(WatchedSource source, String script) throws SQLException {
    Properties simple = new Properties();
    simple.setProperty("preferQueryMode", "simple");
    try (Connection connection = source.database().connect(simple);
        Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }
}
