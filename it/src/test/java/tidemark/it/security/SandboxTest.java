package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.base.task.Scope;
import tidemark.node.io.sequence.SequenceReader;
import tidemark.node.io.sequence.SequenceReading;
import tidemark.node.io.source.objects.DelegatedInstall;

/** Reading another role's table runs none of its code with our rights, and leaves no trace. */
class SandboxTest {
  private static final String ROLES =
      """
      CREATE ROLE granted LOGIN BYPASSRLS;
      CREATE ROLE member LOGIN BYPASSRLS IN ROLE mallory;
      CREATE ROLE creator LOGIN BYPASSRLS CREATEROLE IN ROLE pg_read_all_data;
      CREATE ROLE helpless LOGIN IN ROLE pg_read_all_data;
      GRANT SET ON PARAMETER session_replication_role TO member, creator;
      CREATE TABLE raced AS SELECT generate_series(1, 3) AS k; ALTER TABLE raced OWNER TO mallory
      """;

  /** A sequence counts even what is rolled back. */
  private static final String AUDIT =
      """
      CREATE SEQUENCE audited;
      CREATE FUNCTION audit() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
      BEGIN PERFORM nextval('public.audited') WHERE current_setting('application_name') LIKE 'tidemark %'; END $$;
      CREATE EVENT TRIGGER audit ON ddl_command_start EXECUTE FUNCTION audit()
      """;

  @ParameterizedTest
  @EnumSource(names = {"V15", "V18"})
  void everyKindOfRoleReadsSafelyOrIsRefused(Postgres.Version version) throws Exception {
    try (Postgres server = Servers.small(version);
        Scope scope = new Scope()) {
      Database source = server.createDatabase("source");
      source.execute(Schemas.script("hostile-owner.sql"));
      source.execute(
          ROLES,
          DelegatedInstall.script("granted", new TableSelection(List.of(), List.of())),
          AUDIT);

      for (String rowSecurity : List.of("DISABLE", "ENABLE ROW LEVEL SECURITY, FORCE")) {
        source.execute("ALTER TABLE raced " + rowSecurity + " ROW LEVEL SECURITY");
        for (String role : List.of("postgres", "granted", "member", "creator")) {
          assertThat(sumWhileATrapIsAdded(open(scope, source, role), source)).as(role).isEqualTo(6);
        }
      }

      assertThat(TableAccess.of(open(scope, source, "helpless"), "public.raced").refusal())
          .hasValueSatisfying(problem -> assertThat(problem.hint()).contains("tidemark grants"));
      checkSequences(open(scope, source, "postgres"), source);
      assertThat(source.value("SELECT is_called FROM audited")).isEqualTo("f");
      // The sessions that have read the user's table are still there.
      source.execute(
          "REASSIGN OWNED BY mallory TO postgres; REVOKE ALL ON SCHEMA public FROM mallory");
      assertThat(source.rows("SELECT FROM pg_proc WHERE proname ~ '^tidemark_read'")).isEmpty();
      source.execute("DROP OWNED BY mallory; DROP ROLE mallory");
      assertThat(source.rows("SELECT rolname FROM pg_roles WHERE rolname ~ 'sandbox'"))
          .containsExactly("granted_sandbox");
    }
  }

  /** The owner keeps replacing the sequences with a view while they are being read. */
  private static void checkSequences(Session session, Database source) throws SQLException {
    source.execute(
        """
        SET ROLE mallory; CREATE SEQUENCE used; SELECT setval('used', 70); CREATE SEQUENCE unused; ALTER SEQUENCE unused RESTART 80;
        CREATE VIEW bait AS SELECT 1::int8 AS last_value, spring() AS is_called
        """);
    assertThat(new SequenceReader(session).next().values().values())
        .contains(
            new SequenceReading.Value(70, true, 0, 0), new SequenceReading.Value(80, false, 0, 0));
    CompletableFuture<Void> swapping =
        CompletableFuture.runAsync(
            () ->
                source.execute(
                    """
                    DO $$ DECLARE name text; BEGIN FOR i IN 0..999 LOOP
                      name := (ARRAY['used', 'unused'])[i / 2 % 2 + 1];
                      PERFORM set_config('synchronous_commit', 'off', true);
                      EXECUTE format('ALTER TABLE %1$s RENAME TO aside; ALTER TABLE bait RENAME TO %1$s; ALTER TABLE aside RENAME TO bait', name);
                      COMMIT; PERFORM pg_sleep(0.001);
                    END LOOP; END $$
                    """));
    session.execute("SET lock_timeout = '10ms'");
    while (!swapping.isDone()) {
      try {
        new SequenceReader(session).next();
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as(e.getMessage()).isIn("40001", "55P03", "42P01");
        session.execute("ROLLBACK");
      }
    }
    swapping.join();
  }

  /** The index is committed after every check, and before the query is planned. */
  private static long sumWhileATrapIsAdded(Session session, Database source)
      throws IOException, SQLException {
    session.execute("BEGIN; LOCK public.raced IN ACCESS SHARE MODE");
    RestrictedTableReader tableReader =
        RestrictedTableReader.enter(session, TableAccess.of(session, "public.raced"));
    source.execute("SET ROLE mallory; CREATE INDEX late ON raced (k) WHERE trap() OR k > 0");
    // A new lock makes the session take note of the index.
    session.execute("SELECT FROM pg_am, pg_language");
    long sum =
        tableReader.run(
            "SELECT sum(k) FROM ONLY " + tableReader.relation(), List.of("int8"), session::number);
    tableReader.endTransaction();
    source.execute("DROP INDEX late");
    return sum;
  }

  private static Session open(Scope scope, Database source, String role) throws SQLException {
    DatabaseUri uri = DatabaseUri.parse(source.uri().replace("//postgres@", "//" + role + "@"));
    return tidemark.node.base.postgres.Database.source(uri).open(scope, "copy");
  }
}
