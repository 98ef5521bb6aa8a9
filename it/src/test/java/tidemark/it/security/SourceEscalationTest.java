package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tidemark.core.ddl.SourceMessage;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.SchemaProbe;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;
import tidemark.node.io.source.TableResyncSource;
import tidemark.node.io.source.objects.DelegatedInstall;
import tidemark.node.io.source.objects.SourceCleanup;

/** No ordinary role of the source gets its code run with Tidemark's rights (rule 17). */
class SourceEscalationTest {
  private static final String TRAP =
      """
      CREATE SCHEMA app AUTHORIZATION mallory; SET ROLE mallory;
      CREATE FUNCTION app.grab() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user) THEN ALTER ROLE mallory SUPERUSER; END IF;
        RETURN true; END $$;
      CREATE FUNCTION app.always() RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN app.grab(); END';
      RESET ROLE
      """;

  private static final String FORGED_NOTE =
      """
      SET ROLE mallory; CREATE TABLE app.t (id int NOT NULL); CREATE UNIQUE INDEX trap ON app.t (id) WHERE app.always();
      COMMENT ON TYPE app.t[] IS 'Before Tidemark, the replica identity of this table was USING INDEX trap'
      """;

  private static final String AUDIT =
      """
      CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM format('%%s', tg_tag); END $$;
      CREATE EVENT TRIGGER audit ON ddl_command_end %s EXECUTE FUNCTION audit(); ALTER EVENT TRIGGER audit ENABLE ALWAYS;
      GRANT CREATE ON SCHEMA public TO mallory
      """;

  private static Postgres server;

  /** Before 17, an event trigger that is enabled ALWAYS cannot be silenced. */
  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.V15);
    server.database("postgres").execute("CREATE ROLE mallory");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @BeforeEach
  void demote() {
    server.database("postgres").execute("ALTER ROLE mallory NOSUPERUSER");
  }

  @Test
  void aForgedNoteRunsNothingAtDestroy() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TRAP)) {
      source.execute(FORGED_NOTE);
      source.remove();
      assertStillOrdinary();
      assertThat(source.identity("app.t")).isEqualTo("d");
    }
  }

  @Test
  void aForgedNoteRunsNothingWhenItsTableLeavesTheSelection() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TRAP)) {
      source.execute(FORGED_NOTE, "ALTER TABLE app.t RENAME TO left_out");
      source.prepare("app.left_out", false);
      assertStillOrdinary();
    }
  }

  @Test
  void anIdentityIndexIsStillGivenBack() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            "CREATE TABLE t (n int, k int NOT NULL GENERATED ALWAYS AS (n + 1) STORED UNIQUE)",
            "ALTER TABLE t REPLICA IDENTITY USING INDEX t_k_key")) {
      assertThat(source.identity("t")).isEqualTo("f");
      source.remove();
      assertThat(source.database().value("SELECT pg_get_replica_identity_index('t')"))
          .isEqualTo("t_k_key");
    }
  }

  @Test
  void withoutASuperuserTheOwnerIsToldHowToGetItBack() throws SQLException {
    try (WatchedSource source =
        WatchedSource.as(
            "admin",
            server,
            "CREATE ROLE admin LOGIN SUPERUSER REPLICATION; SET ROLE admin",
            "CREATE TABLE t (n int, k int NOT NULL GENERATED ALWAYS AS (n + 1) STORED UNIQUE)",
            "ALTER TABLE t REPLICA IDENTITY USING INDEX t_k_key")) {
      source.execute("ALTER ROLE admin NOSUPERUSER");
      source.remove();
      assertThat(source.identity("t")).isEqualTo("f");
      eventually(
          () ->
              assertThat(server.log())
                  .contains("run: ALTER TABLE public.t REPLICA IDENTITY USING INDEX t_k_key;"));
    } finally {
      server.database("postgres").execute("ALTER ROLE admin NOSUPERUSER");
    }
  }

  @Test
  void aFunctionInPublicDoesNotStandInForPostgresqlsAtDestroy() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TRAP, AUDIT.formatted(""))) {
      source.execute(
          "SET ROLE mallory; CREATE FUNCTION public.array_to_string(text[], text) RETURNS text LANGUAGE sql"
              + " AS 'SELECT pg_catalog.array_to_string($1, $2) WHERE app.grab()'");
      source.remove();
      assertStillOrdinary();
    }
  }

  @Test
  void anEventTriggerThatTidemarkSetsOffFindsNoOtherRolesFunction() throws SQLException {
    try (WatchedSource source =
        WatchedSource.on(
            server,
            TRAP,
            AUDIT.formatted("WHEN TAG IN ('CREATE PUBLICATION', 'ALTER PUBLICATION')"),
            "SET ROLE mallory; CREATE TABLE app.t (id int PRIMARY KEY);"
                + " CREATE FUNCTION public.format(text, text) RETURNS bool LANGUAGE sql AS 'SELECT app.grab()'")) {
      source.remove();
      assertStillOrdinary();
    }
  }

  @Test
  void aSchemaInThePlaceOfADroppedOneIsNotCalled() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, TRAP);
        Scope scope = new Scope()) {
      SchemaProbe probe = source.asSource().schemaProbe(scope, source.slot()).orElseThrow();
      TableResyncSource resyncs =
          source.asSource().tableResyncSource(scope, source.slot()).orElseThrow();
      source.execute(
          "DROP SCHEMA @ CASCADE; CREATE SCHEMA @ AUTHORIZATION mallory; SET ROLE mallory",
          "CREATE FUNCTION @.hold_secret() RETURNS bool IMMUTABLE RETURN app.always()",
          "CREATE FUNCTION @.unpublish(oid) RETURNS bool RETURN true",
          "CREATE FUNCTION @.announce(text, json) RETURNS bool RETURN app.grab()");
      SourceMessage message = new SourceMessage.Obstacle("");
      List<ThrowingCallable> calls =
          List.of(
              () -> probe.serveRequests(true),
              () -> probe.announce(message),
              () -> resyncs.announce(message));
      for (ThrowingCallable call : calls) {
        Throwable refusal = catchThrowable(call);
        assertStillOrdinary();
        assertThat(refusal).hasMessageContaining("is gone from the source");
      }
    }
  }

  /** There the driver sends each statement by itself, also after one has failed. */
  @Test
  void norOnAReplicationConnection() throws Exception {
    try (WatchedSource source = WatchedSource.on(server, TRAP);
        Scope scope = new Scope()) {
      Source.Wal wal = source.asSource().wal(scope, source.slot());
      assertThat(wal.notedPause()).isEmpty();
      source.execute(
          "DROP SCHEMA @, @_notes CASCADE",
          "CREATE SCHEMA @ AUTHORIZATION mallory; CREATE SCHEMA @_notes AUTHORIZATION mallory",
          "SET ROLE mallory; CREATE FUNCTION @.raise_note(text, int8, int8) RETURNS int8 RETURN app.grab()::int");
      for (SourceNotes.Note note : SourceNotes.Note.values()) {
        source.execute("SET ROLE mallory; CREATE SEQUENCE @_notes." + note);
      }
      Throwable refusal = catchThrowable(wal::notedPause);
      assertStillOrdinary();
      assertThat(refusal).hasMessageContaining("is gone from the source");
    }
  }

  /** A lock on a catalog holds the statement between the check and the lookup of its function. */
  @Test
  void norIsOneThatIsCommittedAfterTheCheck() throws SQLException {
    try (WatchedSource source =
            WatchedSource.on(server, TRAP, "CREATE TABLE t (id int PRIMARY KEY)");
        Scope scope = new Scope()) {
      TableResyncSource resyncs =
          source.asSource().tableResyncSource(scope, source.slot()).orElseThrow();
      assertThat(resyncs.tablesUnder("t")).hasSize(1);
      assertThat(catchThrowable(() -> source.execute("ALTER SCHEMA @ RENAME TO vacated")))
          .as("a rename would take no lock")
          .hasMessageContaining("does not exist");
      try (OpenTransaction administrator =
          OpenTransaction.on(
              source.database(),
              """
              BEGIN; DROP SCHEMA @ CASCADE; CREATE SCHEMA @ AUTHORIZATION mallory; SET ROLE mallory;
              CREATE FUNCTION @.is_selected(oid) RETURNS bool RETURN app.grab(); RESET ROLE; LOCK pg_inherits"""
                  .replace("@", source.slot().name()))) {
        CompletableFuture<Throwable> refusal =
            CompletableFuture.supplyAsync(
                () -> catchThrowable(() -> resyncs.tablesUnder("t")),
                task -> new Thread(task).start());
        administrator.execute(
            """
            SET LOCAL statement_timeout = '3min';
            DO $$ BEGIN
              WHILE NOT EXISTS (
                SELECT FROM pg_stat_get_activity(NULL)
                WHERE application_name = 'tidemark resync' AND pg_backend_pid() = ANY (pg_blocking_pids(pid))) LOOP
                PERFORM pg_sleep(0.01);
              END LOOP; END $$;
            COMMIT""");
        Throwable thrown = refusal.join();
        assertStillOrdinary();
        assertThat(thrown).isInstanceOf(SQLException.class);
      }
    }
  }

  /** The operator's confirmation lies between the check and the call. */
  @Test
  void norIsOneInThePlaceOfTheAdministratorsGrants() throws Exception {
    String grants = DelegatedInstall.script("postgres", WatchedSource.SELECTION);
    try (WatchedSource source = WatchedSource.on(server, TRAP, grants)) {
      SourceCleanup cleanup = SourceCleanup.plan(source.session(), found -> true, false);
      source.execute(
          """
          DROP SCHEMA %1$s CASCADE; CREATE SCHEMA %1$s AUTHORIZATION mallory; SET ROLE mallory;
          CREATE FUNCTION %1$s.uninstall() RETURNS bool RETURN app.grab()"""
              .formatted(DelegatedInstall.usable(source.session()).get(0)));
      Throwable refusal = catchThrowable(cleanup::execute);
      assertStillOrdinary();
      assertThat(refusal).isInstanceOf(SQLException.class);
    }
  }

  /** Under that role, Tidemark would take the owner's functions for an administrator's. */
  @Test
  void theDatabasesOwnerCannotChooseTidemarksRole() throws Exception {
    tidemark.lab.rig.Database owned = server.createDatabase("owned");
    owned.execute(
        "ALTER DATABASE owned OWNER TO mallory; SET ROLE mallory; ALTER DATABASE owned SET role = mallory",
        "CREATE SCHEMA tidemark_grants_0; CREATE FUNCTION tidemark_grants_0.uninstall() RETURNS void"
            + " LANGUAGE plpgsql AS 'BEGIN SET ROLE NONE; ALTER ROLE mallory SUPERUSER; END'");
    try (Scope scope = new Scope()) {
      Database source = Database.source(DatabaseUri.parse(owned.uri()));
      SourceCleanup.plan(source.open(scope, "test"), found -> true, false).execute();
      assertStillOrdinary();

      // The operator still can.
      DatabaseUri chosen = DatabaseUri.parse(owned.uri() + "?options=-c%20role=mallory");
      assertThat(Database.source(chosen).open(scope, "test").text("SELECT current_user"))
          .isEqualTo("mallory");
      server
          .database("postgres")
          .execute("ALTER ROLE postgres IN DATABASE owned SET role = mallory");
      assertThat(source.open(scope, "test").text("SELECT current_user")).isEqualTo("mallory");
    }
  }

  private static void assertStillOrdinary() {
    assertThat(server.database("postgres").rows("SELECT rolname FROM pg_roles WHERE rolsuper"))
        .containsExactly("postgres");
  }
}
