package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;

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

  /** Such a role cannot read the server's files. */
  @SideBySide
  @Test
  void theServersSettingsFollowThoughTidemarksRoleIsNoSuperuser() {
    Map<String, String> settings =
        Map.of(
            "shared_buffers", "32MB",
            "timezone", "Asia/Tokyo",
            "pg_trgm.similarity_threshold", "0.6");
    try (Postgres server = Postgres.start(settings);
        Scratch scratch = Scratch.create("settings")) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE plain LOGIN");
      String uri = source.uri().replace("postgres@", "plain@");
      source.execute(
          finish(Commands.start(scratch, "grants", List.of("grants", "--source=" + uri)), 0));
      Database replica = Servers.newDatabase();
      try (Replication replication =
          Replication.between(source, replica, cluster -> cluster.set("source", uri))) {
        replication.catchUp();
        assertThat(replica.rows(ZONE)).containsExactly("Asia/Tokyo");
        assertThat(replica.value("SHOW pg_trgm.similarity_threshold")).isEqualTo("0.6");

        source.execute("ALTER DATABASE source SET timezone = 'America/New_York'");
        replication.awaitRows(replica, ZONE, "America/New_York");
        source.execute(
            "ALTER SYSTEM SET timezone = 'Europe/Oslo'",
            "SELECT pg_reload_conf()",
            "ALTER DATABASE source RESET timezone");
        replication.awaitRows(replica, ZONE, "Europe/Oslo");
      }
    }
  }

  /** A new session would only warn of it, and then search with the server's. */
  @SideBySide
  @Test
  void aTextSearchConfigurationThatTheReplicaLacksIsRefused() {
    String create = "CREATE TEXT SEARCH CONFIGURATION own (COPY = simple)";
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    source.execute(
        create,
        "CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER DATABASE %s SET default_text_search_config = own".formatted(source.name()));
    try (Scratch scratch = Scratch.create("settings")) {
      List<String> check = List.of("check", "--source", source.uri(), "--replica", replica.uri());
      assertThat(finish(Commands.start(scratch, "check", check), 2))
          .contains("accept = [\"setting:default_text_search_config\"]");

      replica.execute(create);
      finish(Commands.start(scratch, "again", check), 0);
    }
  }

  @SideBySide
  @Test
  void aPlannedPromotionLeavesNoneOfThemOut() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (id int PRIMARY KEY)",
        "ALTER DATABASE %s SET search_path = \"it's, $$ 100%%\", public".formatted(source.name()),
        "ALTER DATABASE %s SET timezone = 'Asia/Tokyo'".formatted(source.name()));
    String path = source.value("SHOW search_path");
    Database replica = Servers.newDatabase();
    try (Replication replication =
        Replication.between(
            source,
            replica,
            cluster -> cluster.accept("setting:search_path", "setting:timezone"))) {
      replication.catchUp();

      finish(replication.cluster().command("promote", "--yes"), 0);

      assertThat(replica.rows(ZONE)).containsExactly("Asia/Tokyo");
      assertThat(replica.value("SHOW search_path")).isEqualTo(path);
    }
  }
}
