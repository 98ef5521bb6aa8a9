package tidemark.lab.product.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.fixture.Commands.finish;
import static tidemark.lab.product.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.lab.product.fixture.Servers;
import tidemark.lab.product.fixture.Tools;
import tidemark.lab.rig.Child;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.node.config.ConfigFile;
import tidemark.node.config.DatabaseUri;
import tidemark.node.postgres.Session;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;

/** The secret that signs notices stays the same, stays private, and is in nobody's way. */
class SigningSecretTest {
  private static final String FOOTPRINT = "tidemark_0123456789ab_1";
  private static final String VIEW = FOOTPRINT + ".signing_secret";
  private static final String READ = "SELECT " + FOOTPRINT + ".secret()";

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

      source.execute("REFRESH MATERIALIZED VIEW " + VIEW + " WITH NO DATA");
      assertThat(refusal(source, "ALTER TABLE t ADD v int")).isEmpty();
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
      DatabaseUri uri = DatabaseUri.parse(source.uri());
      Source.of(ConfigFile.defaults(uri, DatabaseUri.parse("postgresql://nowhere")))
          .snapshot(scope, "0123456789ab", 1);
      // Names are looked up in the latest catalog only once a lock has been taken.
      older.execute("LOCK t IN ACCESS SHARE MODE");
      String secret = older.text(READ);
      assertNoLockOnTheView(older);
      return secret;
    }
  }

  private static void assertNoLockOnTheView(Session session) throws SQLException {
    assertThat(session.texts("SELECT mode FROM pg_locks WHERE relation = ?::regclass", VIEW))
        .isEmpty();
  }

  private static String dump(Database source, String user) {
    try (Scratch scratch = Scratch.create("dump")) {
      String uri = source.uri().replace("postgres@", user + "@");
      List<String> command = List.of(Tools.require("pg_dump").toString(), uri);
      return finish(Child.start(scratch, "pg_dump", command), 0);
    }
  }
}
