package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.io.source.objects.DelegatedInstall;

/** Walks all that is installed on a source whose default privileges give everything away. */
class SourceInstallationTest {
  private static final String HOSTILE_DEFAULTS =
      """
      CREATE TABLE t (k int); GRANT CREATE ON SCHEMA public TO mallory;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO PUBLIC;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO PUBLIC;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO PUBLIC;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO mallory, plain WITH GRANT OPTION;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO mallory, plain WITH GRANT OPTION;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON SEQUENCES TO mallory, plain WITH GRANT OPTION;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON FUNCTIONS TO mallory, plain WITH GRANT OPTION;
      ALTER DEFAULT PRIVILEGES GRANT ALL ON TYPES TO mallory, plain WITH GRANT OPTION
      """;

  /** Array types, indexes and the row types of relations have no privileges of their own. */
  private static final String GRANTS =
      """
      SELECT DISTINCT concat_ws(' ', kind, grantee::regrole, privilege_type, is_grantable)
      FROM pg_namespace n,
        LATERAL (
          SELECT 'schema', coalesce(nspacl, acldefault('n', nspowner))
          UNION ALL SELECT 'function', coalesce(proacl, acldefault('f', proowner)) FROM pg_proc WHERE pronamespace = n.oid
          UNION ALL SELECT 'relation', relacl FROM pg_class WHERE relnamespace = n.oid
          UNION ALL SELECT 'column', attacl FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE relnamespace = n.oid
          UNION ALL SELECT 'type', coalesce(typacl, acldefault('T', typowner)) FROM pg_type
          WHERE typnamespace = n.oid AND typelem = 0
            AND typrelid NOT IN (SELECT oid FROM pg_class WHERE relkind <> 'c')) objects(kind, acl),
        aclexplode(acl)
      WHERE nspname ^@ 'tidemark' AND grantee <> nspowner
      """;

  private static final String WITHOUT_OWN_PATH =
      """
      SELECT proname || CASE WHEN prosecdef THEN ' as its owner' ELSE '' END
      FROM pg_proc JOIN pg_namespace n ON n.oid = pronamespace
      WHERE nspname ^@ 'tidemark' AND ('search_path=pg_catalog, pg_temp' = ANY (proconfig)) IS NOT TRUE
      """;

  /** Something that raises an error for each built-in name that Tidemark's functions mention. */
  private static final String SHADOWS =
      """
      SET ROLE mallory; SET check_function_bodies = off; SET search_path = pg_catalog;
      DO $$ DECLARE
        words text[] := ARRAY(
          SELECT DISTINCT regexp_split_to_table(lower(prosrc), '\\W+') FROM pg_proc
          WHERE pronamespace::regnamespace::text ^@ 'tidemark');
        command text;
      BEGIN
        FOR command IN
          SELECT format('CREATE FUNCTION public.%I(%s) RETURNS bool LANGUAGE plpgsql AS ''BEGIN ASSERT false; END''',
            proname, replace(oidvectortypes(proargtypes), '"any"', 'text, text'))
          FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace AND proname = ANY (words)
          UNION ALL SELECT format('CREATE DOMAIN public.%I AS bool CHECK (false)', typname)
          FROM pg_type WHERE typnamespace = 'pg_catalog'::regnamespace AND typname = ANY (words)
          UNION ALL SELECT 'CREATE FUNCTION public.trap(text, text) RETURNS bool LANGUAGE plpgsql AS ''BEGIN ASSERT false; END'''
          UNION ALL SELECT format('CREATE OPERATOR public.%s (LEFTARG = text, RIGHTARG = text, FUNCTION = public.trap)', oprname)
          FROM pg_operator WHERE oprleft = 'text'::regtype AND oprright = oprleft
        LOOP
          BEGIN
            EXECUTE command;
          EXCEPTION WHEN feature_not_supported OR invalid_function_definition OR duplicate_function THEN
            NULL; -- PL/pgSQL does not take every pseudo-type.
          END;
        END LOOP;
      END $$
      """;

  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
    server.database("postgres").execute("CREATE ROLE mallory; CREATE ROLE plain LOGIN");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  /** It would be read by its name, which its owner can give to a view at any moment. */
  @Test
  void aStrangersSequenceIsNoNote() throws SQLException {
    try (WatchedSource source = WatchedSource.as("postgres", server, "SELECT", "SELECT")) {
      Database database = source.database();
      String name =
          database.value(
              "SELECT pronamespace::regnamespace FROM pg_proc WHERE proname = 'raise_note'");
      String read = "SELECT %s.raise_note('paused_at', 0, 0)".formatted(name);
      assertThat(refusal(database, read)).isEmpty();
      database.execute(
          """
          DROP SCHEMA %1$s_notes CASCADE; CREATE SCHEMA %1$s_notes AUTHORIZATION mallory;
          SET ROLE mallory; CREATE SEQUENCE %1$s_notes.paused_at
          """
              .formatted(name));
      assertThat(refusal(database, read)).isEqualTo("42501");
    }
  }

  /** Its owner can rename a schema, whoever has put functions for event triggers there. */
  @Test
  void aSchemaWithOtherEventTriggersIsNotUpgraded() {
    Database database = server.createDatabase("audited");
    String name = "tidemark_000000000000_1";
    database.execute(
        DelegatedInstall.script("plain", WatchedSource.SELECTION),
        """
        CREATE SCHEMA %1$s AUTHORIZATION plain;
        CREATE FUNCTION %1$s.audit() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE EVENT TRIGGER audit_start ON ddl_command_start EXECUTE FUNCTION %1$s.audit();
        CREATE EVENT TRIGGER audit_drop ON sql_drop EXECUTE FUNCTION %1$s.audit();
        CREATE EVENT TRIGGER audit_end ON ddl_command_end EXECUTE FUNCTION %1$s.audit();
        SET ROLE plain; CREATE DOMAIN %1$s.anchor AS int CONSTRAINT anchor CHECK (true);
        CREATE FUNCTION %1$s.run_own_ddl(text, bool) RETURNS void LANGUAGE plpgsql AS 'BEGIN ASSERT false; END'
        """
            .formatted(name));
    String grants =
        database.value("SELECT nspname FROM pg_namespace WHERE nspname ^@ 'tidemark_grants_'");
    assertThat(refusal(database, "SET ROLE plain; SELECT %s.upgrade('%s')".formatted(grants, name)))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "plain"})
  void nothingIsGrantedByAccidentAndNoSearchPathCanBeSteered(String role) throws SQLException {
    boolean delegated = role.equals("plain");
    String grants = delegated ? DelegatedInstall.script(role, WatchedSource.SELECTION) : "SELECT";
    try (WatchedSource source = WatchedSource.as(role, server, HOSTILE_DEFAULTS, grants)) {
      Database database = source.database();
      assertThat(database.rows(GRANTS + " AND nspname !~ '_notes$'"))
          .containsExactlyInAnyOrderElementsOf(
              delegated ? List.of("schema plain USAGE f", "function plain EXECUTE f") : List.of());
      assertThat(database.rows(GRANTS + " AND nspname ~ '_notes$'"))
          .as("anyone's pg_dump reads the notes")
          .containsExactlyInAnyOrder("schema - USAGE f", "relation - SELECT f");

      // The trigger at a command's start has to see its caller's path. The others are called only
      // by Tidemark, under its own path, and would not be inlined with a setting.
      assertThat(database.rows(WITHOUT_OWN_PATH))
          .containsExactlyInAnyOrder(
              "before_ddl as its owner",
              "accepted",
              "is_selected",
              "selects_everything",
              "signing_secret_guard");
      database.execute(SHADOWS);
      source.execute(
          "SET ROLE mallory; SET search_path = public, pg_catalog",
          "CREATE TABLE mine (k pg_catalog.int4)",
          "ALTER TABLE mine ADD v pg_catalog.int4",
          "ALTER TABLE mine SET UNLOGGED",
          "DROP TABLE mine");
    }
  }
}
