package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.WatchedSource;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Session;

/** The event trigger runs under the user's lock, and so has smaller queries for usual tables. */
class QuickReportsTest {
  private static final String LEDGER =
      """
      CREATE TYPE state AS ENUM ('open'); CREATE TABLE branches (id serial PRIMARY KEY);
      CREATE TABLE ledger (id int PRIMARY KEY, state state, branch int REFERENCES branches, amount int CHECK (amount > 0))""";

  /** The objects that the smaller query prints, but not as the larger does. */
  private static final String PRINTED_OTHERWISE =
      """
      SELECT id FROM (
        SELECT oid FROM pg_class UNION SELECT oid FROM pg_type UNION SELECT oid FROM pg_proc
        UNION SELECT oid FROM pg_namespace WHERE nspname <> '@') objects(id),
        LATERAL (SELECT CASE WHEN id >= (SELECT min(oid) FROM pg_class WHERE relname = 'ledger') OR id = 2200
          THEN @.print_plain_tables(ARRAY[id])::jsonb END OFFSET 0) plain(body)
      WHERE CASE WHEN body IS NOT NULL THEN body || '{"bindings": []}' <> @.print_definitions(ARRAY[id])::jsonb END""";

  private static final String DESCRIBED_OTHERWISE =
      """
      SELECT relname FROM pg_class, @.describe_common(ARRAY[oid], '{}') common
      WHERE relkind IN ('r', 'p') AND oid >= 16384
        AND CASE WHEN _complete THEN common::text <> @.describe_thoroughly(ARRAY[oid], '{}')::text END""";

  private static Postgres server;

  @BeforeAll
  static void start() {
    server = Servers.small(Postgres.Version.DEFAULT);
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void theSmallerQueriesAnswerAsTheLargerOrNotAtAll() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server)) {
      source.execute(LEDGER);
      source.session().execute("SET plan_cache_mode = force_generic_plan");
      List<String> steps = List.of(Schemas.script("definition-changes.sql").split("\n\n"));
      for (String step : steps) {
        source.execute("BEGIN; " + step + "; COMMIT");
        for (String query : List.of(PRINTED_OTHERWISE, DESCRIBED_OTHERWISE)) {
          assertThat(source.session().texts(query.replace("@", source.name()))).as(step).isEmpty();
        }
      }
    }
  }

  @Test
  void aUsualTableNeedsOnlyTheSmallerQueries() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, LEDGER);
        Connection connection = source.database().connect()) {
      Session user = new Session(connection);
      user.execute("SET track_functions = pl; BEGIN");
      user.execute("CREATE TABLE statements (LIKE ledger INCLUDING ALL)");
      assertThat(calls(user, source, "print_plain_tables")).isEqualTo(1);
      assertThat(calls(user, source, "describe_common")).isEqualTo(1);
      user.execute("CREATE INDEX ON ledger (branch)");
      assertThat(calls(user, source, "print_plain_tables")).isEqualTo(2);
      assertThat(calls(user, source, "print_definitions")).isZero();
      assertThat(calls(user, source, "describe_thoroughly")).isZero();
    }
  }

  /** Autovacuum may have invalidated the plans meanwhile. */
  @Test
  void aSessionThatHasRestedPlansAgainBeforeItLocksTheTable() throws SQLException {
    try (WatchedSource source = WatchedSource.on(server, LEDGER);
        Connection connection = source.database().connect()) {
      Session user = new Session(connection);
      user.execute("ALTER TABLE ledger ADD noon int");
      user.execute("SELECT pg_sleep(1); SET track_functions = pl; BEGIN");
      user.execute("ALTER TABLE ledger ADD midnight int");
      assertThat(calls(user, source, "plan_reports")).isEqualTo(1);
    }
  }

  private static long calls(Session user, WatchedSource source, String function)
      throws SQLException {
    return user.number(
        "SELECT coalesce(pg_stat_get_xact_function_calls(?::regproc), 0)",
        source.name() + "." + function);
  }
}
