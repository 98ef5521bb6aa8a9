package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * The settings that change answers follow the source, whether its server or its database has them.
 */
class DatabaseSettingsTest {
  /** The driver sends a time zone of its own, so the database's is looked up. */
  private static final String ZONE =
      "SELECT substr(setting, 10) FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting"
          + " WHERE datname = current_database() AND setting ^@ 'TimeZone='";

  private static final String ANSWER = "SELECT which, span::text, code::text FROM t";

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void readersGetTheSourcesAnswers(Pairing pairing) {
    Map<String, String> settings =
        Map.of("shared_buffers", "32MB", "timezone", "Asia/Tokyo", "intervalstyle", "iso_8601");
    try (Postgres server = Postgres.start(pairing.from, settings)) {
      Database source = server.createDatabase("source");
      source.execute(
          """
          CREATE SCHEMA "Own, books";
          CREATE TABLE public.t AS SELECT 'public' AS which, interval '1 day' AS span, 'a'::bytea AS code;
          CREATE TABLE "Own, books".t AS SELECT 'own' AS which, span, code FROM t;
          ALTER DATABASE source SET search_path = "Own, books", public;
          ALTER DATABASE source SET bytea_output = escape
          """);
      try (Pairing.Running running =
          pairing.start(source, cluster -> cluster.accept("setting:bytea_output"))) {
        Replication replication = running.replication();
        Database replica = replication.replica();
        replication.catchUp();
        assertThat(replica.rows(ANSWER)).containsExactly("own|P1D|\\x61");
        assertThat(replica.rows(ZONE)).containsExactly("Asia/Tokyo");

        source.execute(
            "ALTER DATABASE source SET timezone = 'America/New_York'",
            "ALTER DATABASE source RESET search_path");
        eventually(() -> assertThat(replica.rows(ZONE)).containsExactly("America/New_York"));
        replication.awaitRows(replica, ANSWER, "public|P1D|\\x61");
      }
    }
  }
}
