package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.reading.RandomQueries.Query;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/**
 * No plan skips a guard or loses a condition. The rows that must not be read are removed from the
 * storage, so that a guard which is skipped gives a wrong answer.
 */
class AnyPlanTest {
  private static final List<String> REFUSED = List.of("40001");

  private static final String LEDGER =
      """
      CREATE TABLE postings (id int PRIMARY KEY, v int);
      INSERT INTO postings SELECT i, i FROM generate_series(1, 30) i;
      CREATE TABLE holds (LIKE postings INCLUDING ALL);
      CREATE TABLE nothing (LIKE postings INCLUDING ALL);
      CREATE TABLE split_postings (LIKE postings INCLUDING ALL);
      CREATE TABLE split_holds (LIKE postings INCLUDING ALL);
      CREATE TABLE keyless_holds (LIKE postings);
      CREATE TABLE parted_holds (LIKE postings INCLUDING ALL) PARTITION BY RANGE (id);
      CREATE TABLE early PARTITION OF parted_holds FOR VALUES FROM (0) TO (20);
      CREATE TABLE late PARTITION OF parted_holds DEFAULT;
      INSERT INTO split_postings TABLE postings;
      INSERT INTO holds SELECT * FROM postings WHERE id < 25;
      INSERT INTO split_holds TABLE holds;
      INSERT INTO keyless_holds TABLE holds;
      INSERT INTO parted_holds TABLE holds
      """;

  /** With two shards, the even channels are on the first. */
  private static final Map<String, String> PLAN =
      Map.of(
          "public.postings", "0",
          "public.holds", "2",
          "public.nothing", "0",
          "public.keyless_holds", "2",
          "public.early", "0",
          "public.late", "1",
          "public.split_postings", "0-3",
          "public.split_holds", "0-3");

  @SideBySide
  @ParameterizedTest
  @CsvSource({"V15, 2", "V18, 2", "V18, 0"})
  void randomQueriesAreRightOrRefused(Postgres.Version version, int shards) throws SQLException {
    List<Query> queries =
        Stream.generate(new RandomQueries(Long.getLong("plans.seed", 1))::next)
            .limit(Integer.getInteger("plans.queries", 250))
            .toList();
    try (Sharded sharded = stoppedLedger(version, shards);
        Connection connection = sharded.head().connect();
        Statement reader = connection.createStatement()) {
      Judge judge = new Judge(sharded.replication().source(), queries, reader);
      IntFunction<String> kept = number -> "EXECUTE q" + number;
      reader.execute("SET plan_cache_mode = force_generic_plan; SET jit = off");
      for (int number = 0; number < queries.size(); number++) {
        reader.execute("PREPARE q" + number + " AS " + queries.get(number).onReplica());
      }
      assertThat(judge.refusals(kept)).as("while healthy").isZero();

      Stream.of("holds", "split_holds", "early", "keyless_holds")
          .forEach(table -> quarantine(sharded, table));
      assertThat(judge.refusals(kept)).isPositive();
      assertThat(judge.refusals(number -> queries.get(number).onReplica())).isPositive();

      sharded
          .site()
          .copies()
          .forEach(copy -> copy.database().execute("DELETE FROM tidemark_data.quarantine"));
      if (shards > 0) {
        String ids =
            sharded
                .replication()
                .source()
                .value("SELECT array_agg(oid) FROM pg_class WHERE relname ~ 'holds$'");
        sharded.head().execute("UPDATE tidemark.consistent SET mismatched = '" + ids + "'");
        assertThat(judge.refusals(kept)).isPositive();
        sharded.head().execute("UPDATE tidemark.consistent SET mismatched = '{}'");
      }

      Stream.of("postings", "split_postings", "late").forEach(table -> empty(sharded, table));
      if (shards > 0) {
        sharded.shard(0).database().execute("UPDATE tidemark.consistent SET lsn = 1");
        sharded.shard(1).database().execute("UPDATE tidemark_data.shard SET fence = fence + 1");
        assertThat(judge.refusals(kept)).isPositive();
      }
      sharded.head().execute("DELETE FROM tidemark.serving");
      assertThat(judge.refusals(kept)).isPositive();
    }
  }

  @SideBySide
  @Test
  void aJoinWithALimitKeepsItsConditions() {
    try (Sharded sharded = stoppedLedger(Postgres.Version.DEFAULT, 2)) {
      Database head = sharded.head();
      String page =
          "SELECT p.id, h.id FROM %s p LEFT JOIN %s h ON h.id = p.id WHERE NOT EXISTS (TABLE split_holds) ORDER BY p.id LIMIT 2";
      String fanOut = "SELECT * FROM tidemark.fan_out('postings', $$%s$$) AS (p int, h int)";
      assertThat(head.rows(page.formatted("postings", "holds"))).isEmpty();
      assertThat(head.rows(fanOut.formatted(page.formatted("shard", "shard")))).isEmpty();

      // The only ways that are left to have a join sent to a shard.
      for (String join :
          List.of(
              "SET cpu_operator_cost = 1;"
                  + page.formatted(portion(head, "postings"), portion(head, "holds")),
              fanOut.formatted(
                  "WITH s AS NOT MATERIALIZED (TABLE shard) " + page.formatted("s", "s")))) {
        assertThat(refusal(head, join)).as(join).isEqualTo("0A000");
        assertThat(refusal(head, "SET quote_all_identifiers = on;" + join))
            .as("with quotes: " + join)
            .isEqualTo("0A000");
      }
    }
  }

  @SideBySide
  @Test
  void anOuterJoinIsRefusedWhileItsInnerTableIsClosed() {
    try (Sharded sharded = stoppedLedger(Postgres.Version.DEFAULT, 2)) {
      quarantine(sharded, "holds");
      quarantine(sharded, "split_holds");
      for (String join :
          List.of(
              "SELECT p.id, h.v FROM postings p LEFT JOIN holds h USING (id)",
              "SELECT count(p.id) FROM postings p LEFT JOIN holds h USING (id) WHERE h.v IS NULL",
              "SET enable_partitionwise_join = on;"
                  + " SELECT p.id, h.v FROM split_postings p LEFT JOIN split_holds h USING (id)")) {
        assertThat(refusal(sharded.head(), join)).as(join).isEqualTo("40001");
      }
    }
  }

  private static Sharded stoppedLedger(Postgres.Version version, int shards) {
    Database source = Servers.newDatabase();
    source.execute(LEDGER);
    Site site =
        Site.start(
            shards == 0 ? Site.Layout.ONE_SERVER : new Site.Layout(shards, 1, 1, false),
            () -> Servers.small(version));
    Sharded sharded =
        new Sharded(
            site,
            shards == 0
                ? Replication.between(source, site.copies().get(0).database())
                : Replication.between(source, site, cluster -> cluster.channels(4).plan(PLAN)));
    sharded.replication().assertSame();
    sharded.replication().run().kill();
    site.copies().forEach(copy -> copy.database().execute("ANALYZE"));
    return sharded;
  }

  private static String portion(Database head, String table) {
    return head.value(
        "SELECT oid::regclass FROM pg_class WHERE relnamespace = 'tidemark_portions'::regnamespace AND relname ~ '^versions_%s_'"
            .formatted(table));
  }

  private static void empty(Sharded sharded, String table) {
    for (Site.Server copy : sharded.site().copies()) {
      copy.database().execute("DELETE FROM " + currentTable(copy.database(), table));
    }
  }

  private static void quarantine(Sharded sharded, String table) {
    empty(sharded, table);
    for (Site.Server copy : sharded.site().copies()) {
      String id = currentTable(copy.database(), table).replaceAll(".*_", "");
      copy.database()
          .execute(
              "INSERT INTO tidemark_data.quarantine (relation, _tm_from, form, error) VALUES (%s, 1, '', '')"
                  .formatted(id));
    }
  }

  /** Compares a reader's answers with the source's. */
  private static final class Judge {
    private final List<Query> queries;
    private final Statement reader;
    private final List<List<String>> right = new ArrayList<>();

    Judge(Database source, List<Query> queries, Statement reader) throws SQLException {
      this.queries = queries;
      this.reader = reader;
      try (Connection connection = source.connect();
          Statement statement = connection.createStatement()) {
        for (Query query : queries) {
          right.add(answer(statement, "", query.onSource()));
        }
      }
    }

    /** Fails on a wrong answer, and returns how many queries were refused. */
    int refusals(IntFunction<String> statement) throws SQLException {
      int refused = 0;
      for (int number = 0; number < queries.size(); number++) {
        List<String> got = answer(reader, queries.get(number).settings(), statement.apply(number));
        if (got.equals(REFUSED)) {
          refused++;
        } else {
          assertThat(got).as("%s", queries.get(number)).isEqualTo(right.get(number));
        }
      }
      return refused;
    }

    private static List<String> answer(Statement statement, String settings, String query)
        throws SQLException {
      statement.execute("BEGIN; " + settings);
      List<String> answer = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery(query)) {
        while (rows.next()) {
          answer.add(rows.getString(1) + "," + rows.getString(2));
        }
      } catch (SQLException e) {
        if (!REFUSED.contains(e.getSQLState())) {
          throw new AssertionError(settings + query, e);
        }
        return REFUSED;
      } finally {
        statement.execute("ROLLBACK");
      }
      return answer.stream().sorted().toList();
    }
  }
}
