package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Database;

/** No setting of a user's session makes its DDL fail in Tidemark's triggers. */
class SessionSettingsTest {
  @Test
  void theErrorsThatTidemarkCatchesEndNoSessionWithExitOnError() throws SQLException {
    Database database = Servers.newDatabase();
    database.execute(
        "CREATE TABLE old (k int)",
        "ALTER DATABASE %s SET exit_on_error = on".formatted(database.name()));
    try (WatchedSource source = WatchedSource.in(database, "postgres")) {
      source.execute("CREATE TABLE made (k int PRIMARY KEY)");
      assertThat(source.catalog().table(source.oid("made"))).isPresent();
      source.execute("CREATE TABLE more (k int); ALTER TABLE made SET UNLOGGED");
      source.remove();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_temp, public", "absent, pg_temp", "", " "})
  void anIndexIsDroppedConcurrentlyUnderAnySearchPath(String path) throws SQLException {
    Database database = Servers.newDatabase();
    database.execute("CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX by_v ON t (v)");
    try (WatchedSource source = WatchedSource.in(database, "postgres")) {
      source.execute(
          "SELECT set_config('search_path', '%s', false)".formatted(path),
          "DROP INDEX CONCURRENTLY public.by_v");
      assertThat(database.rows("SELECT FROM pg_class WHERE relname = 'by_v'")).isEmpty();
    }
  }

  @Test
  void aNameIsStillFoundOnAPathThatBeginsWithPgTempAndThePathStays() throws SQLException {
    Database database = Servers.newDatabase();
    database.execute(
        "CREATE TABLE t (k int PRIMARY KEY); CREATE SCHEMA other; CREATE TABLE other.t (k int PRIMARY KEY)");
    try (WatchedSource source = WatchedSource.in(database, "postgres")) {
      source.execute(
          "SET search_path = pg_temp, other, public",
          "ALTER TABLE t SET UNLOGGED; CREATE TABLE public.seen AS SELECT current_setting('search_path')");
      assertThat(database.value("TABLE seen")).isEqualTo("pg_temp, other, public");
      assertThat(source.isClosed("public.t")).isFalse();
    }
  }
}
