package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.OwnRoles;
import tidemark.lab.rig.Postgres.Version;

/** What the replica's users have built on the source's objects, or are reading, as those change. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReplacedObjectsTest {
  private static final String PARENT =
      """
      CREATE TABLE %1$s (id int PRIMARY KEY) PARTITION BY RANGE (id);
      CREATE TABLE %1$s_0 PARTITION OF %1$s FOR VALUES FROM (MINVALUE) TO (1);
      INSERT INTO %1$s SELECT generate_series(-19999, 0);
      CREATE VIEW all_%1$s AS TABLE %1$s; GRANT SELECT ON %1$s, all_%1$s TO analyst
      """;
  private static final String PARTITION =
      "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES FROM (%2$d) TO (%2$d + 1)";

  private OwnRoles bank;

  @BeforeAll
  void start() {
    bank = OwnRoles.start(Version.OLDEST, Version.NEWEST, 0);
    bank.onBoth("CREATE ROLE analyst LOGIN");
    bank.replica().execute("CREATE SCHEMA AUTHORIZATION analyst");
  }

  @AfterAll
  void stop() {
    bank.close();
  }

  @Test
  void aNewLabelKeepsTheTypeAndCanBeUsedAtOnce() {
    bank.migrate("CREATE TYPE grade AS ENUM ('a', 'c')");
    build("CREATE TABLE grades AS SELECT 'c'::grade");

    bank.source()
        .execute(
            "ALTER TYPE grade ADD VALUE 'b''' BEFORE 'c'; CREATE VIEW best AS SELECT 'a'::grade",
            "CREATE OR REPLACE VIEW best AS SELECT 'b'''::grade; GRANT SELECT ON best TO analyst");
    bank.replication().catchUp();

    assertThat(bank.as("analyst", "SELECT b.grade FROM best b JOIN grades g ON b.grade < g.grade"))
        .isEqualTo("b'");
    assertThat(bank.as("analyst", "SELECT enum_range(grade) FROM grades")).isEqualTo("{a,b',c}");
  }

  @Test
  void aViewFollowsAFunctionWhoseArgumentsTypeWasReplaced() {
    String function =
        "CREATE OR REPLACE FUNCTION stressed(int, scenario DEFAULT 'mild') RETURNS int LANGUAGE sql AS 'SELECT $1 * %d'";
    bank.migrate("CREATE TYPE scenario AS ENUM ('mild', 'bad'); " + function.formatted(2));
    build("CREATE VIEW stress AS SELECT stressed(100)");

    bank.migrate("ALTER TYPE scenario RENAME VALUE 'bad' TO 'severe'");
    assertThat(bank.as("analyst", "TABLE stress")).isEqualTo("200");
    bank.migrate(function.formatted(3) + "; ALTER FUNCTION stressed RENAME TO shocked");
    assertThat(bank.as("analyst", "TABLE stress")).isEqualTo("300");
    bank.migrate("REVOKE EXECUTE ON FUNCTION shocked FROM PUBLIC");
    assertThat(bank.as("analyst", "TABLE stress")).isEqualTo("42501");
    bank.migrate("DROP FUNCTION shocked");
    assertThat(bank.as("analyst", "TABLE stress")).isEqualTo("42883");
  }

  @Test
  void aCheckKeepsItsFunctionAndNoViewGetsOtherArguments() {
    String net = "CREATE FUNCTION net(%s) RETURNS int RETURN gross - tax";
    bank.migrate(
        "CREATE FUNCTION is_valid(int) RETURNS bool RETURN true; "
            + net.formatted("gross int, tax int"));
    build(
        "CREATE TABLE checked (n int CHECK (is_valid(n))); CREATE VIEW pay AS SELECT net(gross => 100, tax => 1)");

    bank.migrate(
        "ALTER FUNCTION is_valid PARALLEL SAFE; DROP FUNCTION net; "
            + net.formatted("tax int, gross int"));

    assertThat(bank.as("postgres", "BEGIN READ WRITE; INSERT INTO analyst.checked VALUES (1)"))
        .isEmpty();
    assertThat(bank.as("analyst", "TABLE pay")).isEqualTo("42883");
  }

  @Test
  void aViewGetsNoAnswerFromTheBodyThatACheckKeeps() {
    String function = "CREATE OR REPLACE FUNCTION cap(n int, OUT most int) IMMUTABLE RETURN n * ";
    bank.migrate(function + 2);
    build(
        "CREATE TABLE capped (n int CHECK ((cap(n) = 2) IS TRUE)); CREATE VIEW caps AS SELECT cap(100)");

    bank.migrate(function + 3);

    assertThat(bank.as("postgres", "TABLE analyst.caps")).isEqualTo("42883");
    String asInARestore = "SET check_function_bodies = off; BEGIN READ WRITE; ";
    assertThat(bank.as("postgres", asInARestore + "INSERT INTO analyst.capped VALUES (1)"))
        .isEmpty();
  }

  @Test
  void aViewGetsNoAnswerFromAnAggregateThatTheSourceHasDropped() {
    Map<String, String> calls =
        Map.of(
            "(int) (SFUNC = int4pl, STYPE = int)", "(n)",
            "(*) (SFUNC = int8inc, STYPE = int8, INITCOND = 0)", "(*) OVER ()",
            "(\"any\") (SFUNC = int8inc_any, STYPE = int8, INITCOND = 0)",
                "(n) FILTER (WHERE false)",
            "(anynonarray) (SFUNC = array_agg_transfn, STYPE = internal, FINALFUNC = array_agg_finalfn, FINALFUNC_EXTRA)",
                "(n)",
            "(float8 ORDER BY float8) (SFUNC = ordered_set_transition, STYPE = internal, FINALFUNC = percentile_cont_float8_final)",
                "(0.5) WITHIN GROUP (ORDER BY n)",
            "(VARIADIC \"any\" ORDER BY VARIADIC \"any\") (SFUNC = ordered_set_transition_multi, STYPE = internal, FINALFUNC = rank_final, FINALFUNC_EXTRA, HYPOTHETICAL)",
                "(1) WITHIN GROUP (ORDER BY n)");
    calls.forEach(
        (aggregate, call) -> {
          bank.migrate("RESET ROLE; CREATE AGGREGATE total" + aggregate);
          build("CREATE VIEW totals AS SELECT total%s FROM (VALUES (5)) fees(n)".formatted(call));

          bank.migrate("RESET ROLE; DROP ROUTINE total");

          assertThat(bank.as("postgres", "TABLE analyst.totals"))
              .as(aggregate)
              .isEqualTo(aggregate.contains("\"any\"") ? "0A000" : "42883");
          build("DROP VIEW totals");
        });
  }

  @Test
  void aViewFollowsAnAggregateThatWasMadeAgain() {
    String aggregate =
        "CREATE OR REPLACE AGGREGATE tally(int) (SFUNC = int4pl, STYPE = int, INITCOND = %d)";
    bank.migrate(
        """
        CREATE FUNCTION add_up(a int, b int) RETURNS int RETURN a + b; CREATE AGGREGATE tally(int) (SFUNC = add_up, STYPE = int)
        """);
    build("CREATE VIEW tallies AS SELECT tally(5)");

    bank.migrate(aggregate.formatted(100) + "; DROP FUNCTION add_up");
    assertThat(bank.as("postgres", "TABLE analyst.tallies")).isEqualTo("105");
    bank.migrate(aggregate.formatted(200));
    assertThat(bank.as("postgres", "TABLE analyst.tallies")).isEqualTo("205");
  }

  @Test
  void aTableThatLosesItsRowSecurityIsReadThoughItsFamilyKeepsSome() {
    bank.migrate(
        PARENT.formatted("claims")
            + "; GRANT SELECT ON claims_0 TO analyst; ALTER TABLE claims ENABLE ROW LEVEL SECURITY; ALTER TABLE claims_0 ENABLE ROW LEVEL SECURITY");
    String counts = "SELECT concat((SELECT count(*) FROM claims), ' ', count(*)) FROM claims_0";
    assertThat(bank.as("analyst", counts)).isEqualTo("0 0");

    bank.migrate("ALTER TABLE claims_0 DISABLE ROW LEVEL SECURITY");
    assertThat(bank.as("analyst", counts)).isEqualTo("0 20000");
    bank.migrate(
        "ALTER TABLE claims_0 ENABLE ROW LEVEL SECURITY; ALTER TABLE claims DISABLE ROW LEVEL SECURITY");
    assertThat(bank.as("analyst", counts)).isEqualTo("20000 0");
  }

  @Test
  void aPolicyOnAColumnWithACatalogsNameIsCarried() {
    bank.migrate(
        """
        CREATE TABLE kinds AS SELECT 1 AS pg_type, 2 AS pg_id; GRANT SELECT ON kinds TO analyst;
        ALTER TABLE kinds ENABLE ROW LEVEL SECURITY; CREATE POLICY first ON kinds USING (coalesce(pg_type, pg_id) = 1)
        """);
    assertThat(bank.as("analyst", "SELECT pg_type FROM kinds")).isEqualTo("1");
  }

  @Test
  void anIndexKeepsNoViewOnAnOldBody() {
    String function =
        "CREATE OR REPLACE FUNCTION weight(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT $1 * %d'";
    bank.migrate(function.formatted(2));
    build(
        "CREATE VIEW weighted AS SELECT weight(100); CREATE TABLE amounts (n int); CREATE INDEX ON amounts (weight(n))");

    bank.source().execute("ALTER FUNCTION weight OWNER TO postgres");
    bank.replication().catchUp();
    assertThat(bank.as("analyst", "TABLE weighted")).isEqualTo("200");

    bank.migrate("RESET ROLE; " + function.formatted(3));
    assertThat(bank.as("postgres", "TABLE analyst.weighted")).isEqualTo("42883");
    assertThat(bank.as("analyst", "SELECT weight(100)")).isEqualTo("300");
  }

  @Test
  void aViewAndAGrantKeepTheirColumnsWhenTheSourceRenamesThose() {
    bank.migrate(
        "CREATE VIEW quotes AS SELECT 10 AS bid, 12 AS ask; GRANT SELECT ON quotes TO analyst");
    build("CREATE VIEW spread AS SELECT ask - bid FROM quotes");
    bank.replica().execute("CREATE ROLE buyer LOGIN; GRANT SELECT (ask) ON quotes TO buyer");
    String exchange =
        "ALTER VIEW quotes RENAME bid TO x; ALTER VIEW quotes RENAME ask TO bid; ALTER VIEW quotes RENAME x TO ask";

    bank.migrate(exchange);
    assertThat(bank.as("analyst", "TABLE spread")).isEqualTo("2");
    assertThat(bank.as("buyer", "SELECT bid FROM quotes")).isEqualTo("12");
    assertThat(bank.as("buyer", "SELECT ask FROM quotes")).isEqualTo("42501");

    // Another view of that name is matched by names. The user's view then rests on a former one.
    bank.migrate(
        "DROP VIEW quotes; CREATE VIEW quotes AS SELECT true AS firm, 13 AS bid, 10 AS ask; GRANT SELECT ON quotes TO analyst");
    assertThat(bank.as("analyst", "TABLE spread")).isEqualTo("3");
    bank.migrate(exchange);
    assertThat(bank.as("analyst", "TABLE spread")).isEqualTo("3");
  }

  @Test
  void aRevokeStopsOnlyThatRolesViewOnAFormerView() {
    bank.migrate(
        "CREATE TABLE cards (id int PRIMARY KEY, old int); INSERT INTO cards VALUES (1); GRANT SELECT ON cards TO analyst");
    build("CREATE VIEW own_cards AS SELECT id FROM cards");
    bank.replica()
        .execute(
            """
            CREATE ROLE clerk LOGIN; CREATE SCHEMA AUTHORIZATION clerk; GRANT SELECT ON cards TO clerk;
            SET ROLE clerk; CREATE VIEW own_cards AS SELECT id FROM cards
            """);
    bank.migrate("ALTER TABLE cards DROP old");

    bank.replica().execute("REVOKE SELECT ON cards FROM clerk");
    assertThat(ownCards()).containsExactly("1", "42501");
    bank.replica().execute("GRANT SELECT (id) ON cards TO clerk");
    bank.migrate("REVOKE SELECT ON cards FROM analyst");
    assertThat(ownCards()).containsExactly("42501", "1");
  }

  @Test
  void noOneCanNameAViewThatWasLeftToItsReader() throws SQLException {
    bank.migrate(PARENT.formatted("trades"));
    try (OpenTransaction report =
        OpenTransaction.on(
            bank.replica(), "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE all_trades")) {
      bank.migrate(PARTITION.formatted("trades", 1));
      bank.migrate("REVOKE SELECT ON trades, all_trades FROM analyst");

      assertThat(bank.replica().rows("SELECT view FROM tidemark.replaced_views"))
          .extracting(view -> bank.as("analyst", "SELECT count(*) FROM " + view))
          .containsOnly("42501");
      report.execute("TABLE all_trades");
    }
  }

  @Test
  void newPartitionsDenyNoReaderOfAViewOnTheirParent() throws SQLException {
    bank.migrate(PARENT.formatted("postings"));
    assertThat(
            answersBeside(
                day -> PARTITION.formatted("postings", day), "SELECT count(*) FROM all_postings"))
        .contains("20000")
        .isSubsetOf("20000", "40001");
  }

  @Test
  void aTableThatIsMadeAgainDeniesOnlyThoseThatItIsNotGranted() throws SQLException {
    String table =
        "DROP TABLE IF EXISTS rates; CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1)";
    String granted = table + "; GRANT SELECT ON rates TO analyst";
    bank.migrate(granted);
    assertThat(answersBeside(unused -> granted, "TABLE rates"))
        .contains("1")
        .doesNotContain("42501");

    bank.migrate(table);
    assertThat(bank.as("analyst", "TABLE rates")).isEqualTo("42501");
  }

  @Test
  void copiesThatWereMadeByHandAreTakenOverAndGivenBack() {
    String copied =
        """
        CREATE DOMAIN percent AS int CHECK (VALUE <= 100); CREATE DOMAIN cents AS int; CREATE TYPE side AS ENUM ('buy');
        CREATE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 10';
        CREATE FUNCTION ratio(cents, cents) RETURNS int RETURN 7; CREATE OPERATOR / (LEFTARG = cents, RIGHTARG = cents, FUNCTION = ratio);
        CREATE FUNCTION sign_of(side) RETURNS int RETURN 1; CREATE CAST (side AS int) WITH FUNCTION sign_of AS ASSIGNMENT
        """;
    bank.replica().execute(copied);
    build("CREATE VIEW fees AS SELECT fee(100) + 1::cents / 2::cents + 'buy'::side::int");

    bank.migrate(copied);
    assertThat(bank.replica().rows("TABLE tidemark.not_carried")).isEmpty();
    assertThat(bank.as("analyst", "TABLE fees")).isEqualTo("18");

    bank.migrate("RESET ROLE; CREATE CAST (uuid AS inet) WITH INOUT AS IMPLICIT");
    List<String> listed = bank.replica().rows("SELECT name FROM tidemark.not_carried");
    String meanwhile = bank.as("analyst", "SELECT fee(100); TABLE fees");
    bank.migrate("RESET ROLE; DROP CAST (uuid AS inet)");
    assertThat(listed).contains("public.fee(integer)");
    assertThat(meanwhile).isEqualTo("10,18");

    bank.migrate("CREATE OR REPLACE FUNCTION fee(int) RETURNS int LANGUAGE sql AS 'SELECT $1 / 5'");
    bank.await("analyst", "TABLE fees", "28");
  }

  @Test
  void whatIsAlteredByHandIsMadeAgain() {
    String objects =
        "CREATE OR REPLACE FUNCTION tax() RETURNS int RETURN %1$d; CREATE OR REPLACE VIEW taxes AS SELECT %1$d";
    bank.migrate(objects.formatted(20));

    bank.replica().execute(objects.formatted(10));

    bank.await("app", "SELECT tax(); TABLE taxes", "20,20");
  }

  @Test
  void aPolicyThatLooksANameUpIsNotCarriedAndIsTriedAgainWithoutAGrant() {
    bank.migrate(
        """
        CREATE TABLE news AS SELECT 1 AS id; CREATE SEQUENCE embargo; GRANT SELECT ON news TO analyst;
        ALTER TABLE news ENABLE ROW LEVEL SECURITY; CREATE POLICY released ON news USING (to_regclass('public.embargo') IS NULL)
        """);
    try {
      // A user's GRANT fails beside any other change of the same catalog row.
      String catalogRow = "SELECT xmin FROM pg_class WHERE oid = 'news'::regclass";
      String lastTry = "SELECT xmin FROM tidemark_data.followed WHERE relation = 'news'::regclass";
      assertThat(bank.as("analyst", "TABLE news")).isEqualTo("42501");
      String row = bank.replica().value(catalogRow);
      String tried = bank.replica().value(lastTry);

      bank.replica().execute("CREATE ROLE latecomer");

      eventually(() -> assertThat(bank.replica().value(lastTry)).isNotEqualTo(tried));
      assertThat(bank.replica().value(catalogRow)).isEqualTo(row);
    } finally {
      bank.migrate("DROP TABLE news");
    }
  }

  @Test
  void norIsAPolicyWhoseFunctionsComeToLookAtTheCatalogs() {
    String define = "CREATE OR REPLACE FUNCTION is_open() RETURNS bool STABLE RETURN ";
    bank.migrate(
        define
            + """
            true; CREATE TABLE notices AS SELECT 1 AS id; GRANT SELECT ON notices TO analyst;
            CREATE VIEW opening AS SELECT is_open(); GRANT SELECT ON opening TO analyst;
            CREATE FUNCTION is_released() RETURNS bool STABLE LANGUAGE sql AS 'select * from public.opening';
            ALTER TABLE notices ENABLE ROW LEVEL SECURITY; CREATE POLICY released ON notices USING (is_released())
            """);
    try {
      assertThat(bank.as("analyst", "TABLE notices")).isEqualTo("1");

      bank.migrate("CREATE SEQUENCE closure; " + define + "to_regclass('public.closure') IS NULL");
      assertThat(bank.as("analyst", "TABLE notices")).isEqualTo("42501");

      bank.migrate(define + "true");
      assertThat(bank.as("analyst", "TABLE notices")).isEqualTo("1");
    } finally {
      bank.migrate("DROP TABLE notices; DROP FUNCTION is_released, is_open CASCADE");
    }
  }

  @Test
  void neitherACommentNorANamesakeThatReadsTheCatalogsStopsAPolicy() {
    bank.migrate(
        """
        CREATE TABLE permits AS SELECT 1 AS id; CREATE TABLE vaults AS SELECT generate_series(1, 2) AS id;
        GRANT SELECT ON permits, vaults TO analyst; CREATE FUNCTION lowest() RETURNS int RETURN 1;
        CREATE SCHEMA dba; CREATE VIEW dba.permits AS SELECT 1 AS id FROM pg_class;
        CREATE FUNCTION dba.lowest() RETURNS int STABLE RETURN (SELECT min(1) FROM pg_class);
        CREATE FUNCTION permit() RETURNS int STABLE LANGUAGE sql AS $$
          -- It's no longer read from pg_class,
          SELECT id /* nor from pg_proc. */ FROM public.permits WHERE id = public.lowest()$$;
        ALTER TABLE vaults ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON vaults USING (id = permit())
        """);
    try {
      assertThat(bank.as("analyst", "TABLE vaults")).isEqualTo("1");

      for (String body :
          List.of(
              "id FROM dba.permits",
              "id FROM \"dba\" . \"permits\"",
              "DBA.\"lowest\"()",
              "length('--') FROM pg_class",
              "length($a$--$a$) FROM pg_class")) {
        bank.migrate(
            "CREATE OR REPLACE FUNCTION permit() RETURNS int STABLE LANGUAGE sql AS $$SELECT %s$$"
                .formatted(body));
        assertThat(
                bank.replica()
                    .value(
                        "SELECT count(*) FROM tidemark_data.catalog_reader WHERE name = 'public.permit'"))
            .as(body)
            .isEqualTo("1");
        assertThat(bank.as("analyst", "TABLE vaults")).as(body).isEqualTo("42501");
      }
    } finally {
      bank.migrate(
          "DROP TABLE vaults, permits; DROP FUNCTION permit, lowest; DROP SCHEMA dba CASCADE");
    }
  }

  @Test
  void aPolicyIsNotCarriedHoweverItsFunctionNamesTheCatalogs() {
    String define =
        "CREATE OR REPLACE FUNCTION is_listed() RETURNS bool STABLE LANGUAGE sql AS $$SELECT %s$$";
    bank.migrate(
        define.formatted("'a'::information_schema.sql_identifier IS NOT NULL")
            + """
            ; CREATE TABLE listings AS SELECT 1 AS id; GRANT SELECT ON listings TO analyst;
            ALTER TABLE listings ENABLE ROW LEVEL SECURITY; CREATE POLICY listed ON listings USING (is_listed())
            """);
    try {
      assertThat(bank.as("analyst", "TABLE listings")).isEqualTo("1");

      for (String from :
          List.of(
              "information_schema.tables",
              "pg_roles r, pg_class c",
              "\"pg_class\"",
              "pg_indexes",
              "pg_roles",
              "pg_catalog.pg_stat_activity",
              "query_to_xml('TABLE pg_' || 'class', true, true, '')",
              "obj_description(1, 'pg_class')")) {
        bank.migrate(define.formatted("EXISTS (SELECT FROM " + from + ")"));
        assertThat(bank.as("analyst", "TABLE listings")).as(from).isEqualTo("42501");
      }
    } finally {
      bank.migrate("DROP TABLE listings; DROP FUNCTION is_listed");
    }
  }

  @Test
  void aPolicyIsCarriedOnlyIfItsDynamicSqlCanBeRead() {
    String define =
        "CREATE OR REPLACE FUNCTION is_due(OUT due bool) STABLE LANGUAGE plpgsql AS $$BEGIN EXECUTE %s INTO due; END$$";
    bank.migrate(
        define.formatted("'SELECT ''a'' IS NOT NULL'")
            + """
            ; CREATE TABLE bills AS SELECT 1 AS id; GRANT SELECT ON bills TO analyst;
            ALTER TABLE bills ENABLE ROW LEVEL SECURITY; CREATE POLICY due ON bills USING (is_due())
            """);
    try {
      assertThat(bank.as("analyst", "TABLE bills")).isEqualTo("1");

      bank.migrate(define.formatted("'SELECT true FROM ' || 'pg' || '_class'"));
      assertThat(bank.as("analyst", "TABLE bills")).isEqualTo("42501");
    } finally {
      bank.migrate("DROP TABLE bills; DROP FUNCTION is_due");
    }
  }

  @Test
  void aViewThatSearchesTextWaitsForTheSourcesDictionary() {
    String alter = "ALTER TEXT SEARCH DICTIONARY german_stem (StopWords)";
    bank.migrate("CREATE VIEW words AS SELECT length(to_tsvector('german', 'der Kredit'))");

    bank.migrate("RESET ROLE; " + alter);
    String meanwhile = bank.as("app", "TABLE words");
    bank.replica().execute(alter);

    assertThat(meanwhile).isEqualTo("42P01");
    bank.await("app", "TABLE words", "2");
  }

  @Test
  void aViewThatSearchesTextWaitsForTheSourcesConfiguration() {
    String alter =
        "ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple";
    bank.migrate(
        "CREATE VIEW found AS SELECT to_tsvector('english', 'loans') @@ to_tsquery('english', 'loan')");

    bank.migrate("RESET ROLE; " + alter);
    String meanwhile = bank.as("app", "TABLE found");
    bank.replica().execute(alter);

    assertThat(meanwhile).isEqualTo("42P01");
    bank.await("app", "TABLE found", "f");
  }

  @Test
  void aReadersOwnSearchIsRefusedUntilTheReplicaHasTheSourcesDictionary() {
    String alter = "ALTER TEXT SEARCH DICTIONARY spanish_stem (StopWords)";
    String search = "SELECT length(to_tsvector('spanish', body)) FROM letters";
    bank.migrate(
        "CREATE TABLE letters AS SELECT 'el banco' AS body; GRANT SELECT ON letters TO analyst");
    build(
        """
        CREATE FUNCTION terms(text) RETURNS int RETURN length(to_tsvector('spanish', $1));
        CREATE VIEW "Letter's terms" AS SELECT terms(body) FROM letters
        """);

    bank.migrate("RESET ROLE; " + alter);
    try {
      for (String query :
          List.of(search, "TABLE \"Letter's terms\"", "PREPARE p AS " + search + "; EXECUTE p")) {
        assertThat(bank.as("analyst", query)).as(query).isEqualTo("55000");
      }
      assertThat(bank.as("analyst", "TABLE letters")).isEqualTo("el banco");
      assertThat(finish(bank.replication().cluster().command("check"), 0))
          .contains("searches text otherwise than the source", "spanish_stem");
      bank.replication()
          .awaitRows(
              bank.replica(), "SELECT warnings::text ~ 'spanish_stem' FROM tidemark.status", "t");
    } finally {
      bank.replica().execute(alter);
    }

    bank.await("analyst", search, "2");
  }

  @Test
  void aParentRefusesACutoffAfterItsFormerPartitionIsWidened() {
    bank.migrate(
        """
        CREATE TABLE orders (id int PRIMARY KEY, code varchar(10)) PARTITION BY LIST (id);
        CREATE TABLE early PARTITION OF orders FOR VALUES IN (1); CREATE TABLE late PARTITION OF orders FOR VALUES IN (2);
        INSERT INTO orders VALUES (1, 'x'), (2, 'x')
        """);
    bank.migrate("RESET ROLE; SELECT tidemark_cutoff.create('day')");
    bank.migrate("ALTER TABLE orders DETACH PARTITION early");
    String report =
        "SET tidemark.as_of = day; DO 'BEGIN PERFORM tidemark.consistent_lsn(); END'; SELECT count(*) FROM orders";
    assertThat(bank.as("app", report)).isEqualTo("2");

    bank.migrate("ALTER TABLE early ALTER code TYPE varchar(20)");

    String answer = bank.as("app", report);
    bank.migrate("RESET ROLE; SELECT tidemark_cutoff.drop('day')");
    assertThat(answer).isIn("2", "55000");
  }

  /** What the analyst gets, again and again, during twenty migrations. */
  private Set<String> answersBeside(IntFunction<String> migration, String query)
      throws SQLException {
    CompletableFuture<Void> migrating =
        CompletableFuture.runAsync(
            () -> IntStream.rangeClosed(1, 20).mapToObj(migration).forEach(bank::migrate),
            task -> new Thread(task).start());
    Set<String> answers = new HashSet<>();
    try (Connection dashboard = Logins.connect("analyst", bank.replica())) {
      while (!migrating.isDone()) {
        answers.add(Logins.answer(dashboard, query));
      }
    }
    migrating.join();
    return answers;
  }

  private List<String> ownCards() {
    return List.of(bank.as("analyst", "TABLE own_cards"), bank.as("clerk", "TABLE own_cards"));
  }

  private void build(String statements) {
    bank.replica().execute("SET ROLE analyst; " + statements);
  }
}
