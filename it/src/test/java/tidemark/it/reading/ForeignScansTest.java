package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static tidemark.it.reading.Sharded.snapshotOf;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;

/** Queries that {@code postgres_fdw}, left to itself, answers wrongly. */
class ForeignScansTest {
  private static final String POSTINGS =
      """
      CREATE TABLE accounts (id int PRIMARY KEY);
      CREATE TABLE holds (id int PRIMARY KEY, amount int);
      CREATE TABLE postings (id int PRIMARY KEY, account int, hold int) PARTITION BY RANGE (id);
      CREATE TABLE postings_1 PARTITION OF postings FOR VALUES FROM (0) TO (200);
      CREATE TABLE postings_2 PARTITION OF postings FOR VALUES FROM (200) TO (400);
      CREATE TABLE postings_3 PARTITION OF postings FOR VALUES FROM (400) TO (600);
      CREATE INDEX ON postings (account);
      SELECT setseed(0.5);
      INSERT INTO accounts SELECT generate_series(1, 300);
      INSERT INTO holds SELECT i, i % 7 FROM generate_series(0, 49999) i;
      INSERT INTO postings SELECT i, 1 + (random() * 299)::int, i FROM generate_series(0, 599) i
      """;

  private static final String WITH_A_HOLD =
      """
      SELECT a.id, l.found FROM %s a LEFT JOIN LATERAL (
        SELECT true AS found FROM postings p JOIN holds h ON h.id = p.hold WHERE p.account = a.id LIMIT 1) l ON true
      """;

  private static final String HOLDS =
      """
      CREATE TABLE holds (id int PRIMARY KEY, placed timestamptz, released timestamptz, zone text DEFAULT 'IST', kind text DEFAULT 'card');
      INSERT INTO holds SELECT i, t, t + interval '720 hours'
      FROM generate_series(0, 2400) i, LATERAL (SELECT timestamptz '2026-01-01 00:00Z' + i * interval '1 hour') placed(t)
      """;

  private static final List<String> CONDITIONS =
      List.of(
          "age(released, placed) > '30 days'",
          "placed AT TIME ZONE zone < '2026-02-01'",
          "timezone(zone, placed AT TIME ZONE INTERVAL '0') < '2026-02-01 00:00Z'",
          "date_trunc('day', placed, zone) < '2026-02-01 20:00Z'",
          "quote_ident(kind) = kind");

  private static final String LOANS =
      """
      CREATE TABLE loans (id int PRIMARY KEY, branch varchar(8), code char(8), held int, balance int, amount numeric,
        owner text COLLATE "und-x-icu", plain text, due date, slack interval, rate float8);
      INSERT INTO loans SELECT g, 'B' || g % 9, 'B' || g % 9, g % 100, 100, g, o, 'a', date '2026-01-01' + g % 100,
        g * interval '-1 min', g % 3 / 3::float8
      FROM generate_series(1, 3000) g, concat(chr(65 + g % 3 + 32 * (g % 2)), g) o
      """;

  private static final List<String> COERCING =
      List.of(
          "SELECT count(*) FROM loans WHERE branch = 'B1'::char(8)",
          "SELECT count(*) FROM loans WHERE ratio(held, balance) > 0.5",
          "SELECT count(*) FROM loans WHERE is_retail(code)",
          "SELECT count(*) FROM loans WHERE (amount / 3000)::cents = 0.33",
          "SELECT count(*) FROM loans WHERE owner COLLATE \"default\" < plain",
          "SELECT md5(string_agg(owner, ',')) FROM (SELECT owner FROM loans ORDER BY owner COLLATE \"default\") s");

  @SideBySide
  @Test
  void aSubqueryThatStopsEarlyLosesNoRowsWhenItIsRunAgain() {
    try (Sharded sharded = Sharded.of(POSTINGS, "plan.public.holds", "\"0-11\"")) {
      sharded.replication().assertSame();
      String plain = WITH_A_HOLD.formatted("accounts");
      List<String> truth = sharded.replication().source().rows(plain);
      String fannedOut =
          "SELECT * FROM tidemark.fan_out('accounts', $$%s$$) AS (id int, found bool)"
              .formatted(WITH_A_HOLD.formatted("shard"));
      for (String query : List.of(plain, fannedOut)) {
        assertThat(sharded.head().rows(query)).containsExactlyInAnyOrderElementsOf(truth);
      }
    }
  }

  @SideBySide
  @Test
  void aCursorGoesOnAfterASavepointThatReadAnotherTable() throws SQLException {
    try (Sharded sharded = Sharded.of(POSTINGS, "plan.public.holds", "\"0-11\"");
        Connection reader = snapshotOf(sharded);
        Statement batch = reader.createStatement()) {
      batch.execute("SET enable_async_append = on");
      batch.execute(
          "DECLARE c CURSOR FOR SELECT h.id FROM holds h LEFT JOIN generate_series(0, 6) k ON k = h.amount");
      int rows = batch.executeUpdate("MOVE 1 IN c");
      for (int moved = 1; moved > 0; rows += moved) {
        batch.execute("SAVEPOINT batch; SELECT count(*) FROM postings");
        moved = batch.executeUpdate("MOVE 1000 IN c");
        batch.execute("RELEASE batch");
      }
      assertThat(rows).isEqualTo(50_000);

      // That read has not kept a fan-out in the same transaction from asking all shards at once.
      try (ResultSet setting =
          batch.executeQuery(
              "SELECT * FROM tidemark.fan_out('holds', $$SELECT current_setting('enable_async_append')$$) AS (s text)")) {
        assertThat(setting.next() ? setting.getString(1) : "").isEqualTo("on");
      }
    }
  }

  @SideBySide
  @Test
  void aConditionFollowsTheReadersSettings() throws SQLException {
    try (Sharded sharded = Sharded.of(HOLDS)) {
      sharded.replication().assertSame();
      assertThat(countsInBerlin(sharded.head()))
          .isEqualTo(countsInBerlin(sharded.replication().source()));

      // As on a head that is restored from a dump.
      sharded.replication().run().stop();
      sharded.head().execute("ALTER FUNCTION pg_catalog.age(timestamptz, timestamptz) IMMUTABLE");
      sharded.replication().run().restart();
      sharded.replication().assertSameAfter("DELETE FROM holds WHERE id = 0");
      assertThat(countsInBerlin(sharded.head()))
          .isEqualTo(countsInBerlin(sharded.replication().source()));
    }
  }

  @SideBySide
  @Test
  void soDoesAJsonPath() throws SQLException {
    Database source = Servers.newDatabase(Pairing.OLD_TO_NEW_SHARDS.from);
    source.execute(
        "CREATE TABLE times (id int PRIMARY KEY, j jsonb); INSERT INTO times VALUES (1, '\"2020-01-02 03:04:05+01\"')");
    try (Pairing.Running running = Pairing.OLD_TO_NEW_SHARDS.start(source);
        Connection reader = running.replication().replica().connect();
        Statement statement = reader.createStatement()) {
      running.replication().awaitOpen();
      statement.execute("SET TimeZone = 'Asia/Kolkata'");
      List<String> missed = new ArrayList<>();
      for (String condition :
          List.of(
              "jsonb_path_query_first(j, '$.time_tz()') = '%s'",
              "jsonb_path_query_array(j, '$.time_tz()') = '[%s]'",
              "jsonb_path_exists(j, '$.time_tz().string() ? (@ == %s)')",
              "jsonb_path_match(j, '$.time_tz().string() == %s')",
              "j @? '$.time_tz().string() ? (@ == %s)'",
              "j @@ '$.time_tz().string() == %s'")) {
        try (ResultSet row =
            statement.executeQuery(
                "SELECT FROM times WHERE " + condition.formatted("\"07:34:05+05:30\""))) {
          if (!row.next()) {
            missed.add(condition);
          }
        }
      }
      assertThat(missed).isEmpty();
    }
  }

  /** The view's columns have the default collation, which a head cannot name. */
  @SideBySide
  @Test
  void aTableWithTextThatAUsersViewReadsCanBeAlteredAndDropped() {
    try (Sharded sharded =
        Sharded.of(
            "CREATE TABLE notes (id int PRIMARY KEY, a text, b text); INSERT INTO notes VALUES (1, 'a', 'b')")) {
      sharded.replication().assertSame();
      sharded.head().execute("CREATE VIEW own AS SELECT id, a FROM notes");
      sharded.replication().assertSameAfter("ALTER TABLE notes DROP b");
      assertThat(sharded.head().rows("SELECT a FROM own")).containsExactly("a");
      sharded.replication().assertSameAfter("DROP TABLE notes");
      assertThat(sharded.replication().run().log()).doesNotContain("cannot change collation");
    }
  }

  @SideBySide
  @Test
  void aCastOrCollationThatWouldNotBePrintedIsNotLost() {
    try (Sharded sharded = Sharded.of(LOANS)) {
      sharded.replication().assertSame();
      Database source = sharded.replication().source();
      for (Database database : List.of(source, sharded.head())) {
        database.execute(
            "CREATE FUNCTION ratio(x numeric, y numeric) RETURNS numeric IMMUTABLE RETURN x / y",
            "CREATE FUNCTION is_retail(x text) RETURNS bool IMMUTABLE RETURN x LIKE '%1'",
            "CREATE DOMAIN cents AS numeric(12, 2)");
      }
      assertSoftly(
          softly ->
              COERCING.forEach(
                  query ->
                      softly
                          .assertThat(sharded.head().rows(query))
                          .as(query)
                          .isEqualTo(source.rows(query))));

      // A constant is cast beforehand, so a look-up is still sent.
      assertThat(
              sharded
                  .head()
                  .rows(
                      "EXPLAIN VERBOSE SELECT id FROM loans WHERE amount = 7 AND code = 'B1'::varchar"))
          .anyMatch(line -> line.matches(".*Remote SQL(?=.*amount = 7)(?=.*code = 'B1').*"));
    }
  }

  /** The cast is not printed, and a shard has functions of these names for cidr too. */
  @SideBySide
  @Test
  void aCidrColumnThatIsPassedAsInetGetsTheFunctionsOfInet() {
    try (Sharded sharded =
        Sharded.of(
            "CREATE TABLE nets (id int PRIMARY KEY, net cidr); INSERT INTO nets VALUES (1, '10.1.0.0/16')")) {
      sharded.replication().assertSame();
      sharded
          .head()
          .execute(
              "CREATE FUNCTION widened(x inet) RETURNS inet IMMUTABLE RETURN set_masklen(x, 8)",
              "CREATE FUNCTION short(x inet) RETURNS text IMMUTABLE RETURN abbrev(x)");
      for (String condition :
          List.of("widened(net) = '10.1.0.0/8'", "short(net) = '10.1.0.0/16'")) {
        assertThat(sharded.head().rows("SELECT id FROM nets WHERE " + condition))
            .as(condition)
            .containsExactly("1");
      }
    }
  }

  @SideBySide
  @Test
  void aFanOutReadsConstantsInTheReadersStyles() throws SQLException {
    try (Sharded sharded = Sharded.of(LOANS)) {
      sharded.replication().assertSame();
      // The driver allows no DateStyle but ISO outside a function.
      sharded
          .head()
          .execute(
              """
              CREATE FUNCTION fanned(setting text, value text, condition text, OUT total int8) LANGUAGE plpgsql
              SET DateStyle = ISO AS $$ BEGIN
                PERFORM set_config(setting, value, true);
                SELECT sum(n) INTO total FROM tidemark.fan_out('loans',
                  format('SELECT count(*) FILTER (WHERE %s) FROM shard', condition)) AS (n int8);
              END $$
              """);
      for (List<String> style :
          List.of(
              List.of("DateStyle", "German", "due < make_date(2026, 2, 3)"),
              List.of(
                  "IntervalStyle",
                  "sql_standard",
                  "slack < make_interval(days => -1, hours => -6)"),
              List.of("extra_float_digits", "0", "rate = 1 / 3::float8"))) {
        assertThat(
                sharded.head().rows("SELECT fanned('%s', '%s', '%s')".formatted(style.toArray())))
            .as(style.toString())
            .isEqualTo(
                sharded
                    .replication()
                    .source()
                    .rows("SELECT count(*) FROM loans WHERE " + style.get(2)));
      }
    }
  }

  @SideBySide
  @Test
  void aPlainRoleReadsAHeadWhoseFunctionsAreNotPublicByDefault() {
    Database source = Servers.newDatabase();
    source.execute(Sharded.ITEMS);
    Site site = Site.start(new Site.Layout(1, 1, 1, false), Site::smallServer);
    site.heads()
        .get(0)
        .database()
        .execute(
            "ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC",
            "REVOKE EXECUTE ON FUNCTION set_config FROM PUBLIC");
    try (Sharded sharded = Sharded.of(source, site, cluster -> cluster)) {
      sharded.replication().assertSame();
      sharded.head().execute("CREATE ROLE reader; GRANT SELECT ON items TO reader");
      sharded
          .head()
          .execute(
              "SET ROLE reader; SELECT tidemark.consistent_lsn(), count(*), sum(k * 1.5) FROM items;"
                  + " SELECT * FROM tidemark.fan_out('items', 'SELECT count(*) FROM shard') AS (n int8)");
    }
  }

  private static List<Long> countsInBerlin(Database database) throws SQLException {
    List<Long> counts = new ArrayList<>();
    try (Connection reader = database.connect();
        Statement statement = reader.createStatement()) {
      statement.execute(
          "SET TimeZone = 'Europe/Berlin'; SET timezone_abbreviations = 'India'; SET quote_all_identifiers = on");
      for (String condition : CONDITIONS) {
        try (ResultSet count =
            statement.executeQuery("SELECT count(*) FROM holds WHERE " + condition)) {
          counts.add(count.next() ? count.getLong(1) : -1);
        }
      }
    }
    return counts;
  }
}
