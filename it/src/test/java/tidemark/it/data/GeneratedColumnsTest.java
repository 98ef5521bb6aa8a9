package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.core.schema.Table;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;

/** The replica computes a generated column only if the result is proven to be the source's. */
class GeneratedColumnsTest {
  private static final String TYPES =
      "CREATE DOMAIN ratio AS float8; CREATE TYPE mood AS ENUM ('calm', 'wild'); CREATE TYPE pair AS (a int, f float8)";

  private static final String INPUTS =
      "k int PRIMARY KEY, n numeric, f float8, r ratio, t text, b bytea, j jsonb, d date, at timestamptz, tags text[], m mood, p pair";

  /** By a writer whose settings are not the replica's. */
  private static final String INSERT =
      """
      SET LOCAL extra_float_digits = 0; SET LOCAL bytea_output = escape; SET LOCAL TimeZone = 'Asia/Tokyo';
      SET LOCAL quote_all_identifiers = on; SET LOCAL DateStyle = German;
      INSERT INTO %s SELECT i, 1 + i / 700.0, 0.1::float8 * i, 0.1::float8 * i, 'added University É' || i, 'abc',
        '{"a": {"b": 1.5}, "c": [1, 2]}', date '2024-02-27' + i, timestamptz '2024-03-30 22:00Z' + i * interval '1 h',
        '{x,y}', 'wild', ROW(i, 0.1::float8 * i)::pair FROM generate_series(1, 30) i
      """;

  /** Each is a type and an expression. */
  private static final List<String> ON_ANY_RELEASE =
      List.of(
          "numeric(9, 2): round(n * k / 3 - abs(-n) % 0.3, 4) + sqrt(n)",
          "float8: f * k / 7 + r - greatest(f, 1) + (p).f",
          "text: '#' || k || ' ' || lpad(n::text, 30, '0') || left(t, 3) || md5(b) || md5(t)",
          "varchar(99): upper(t) || regexp_replace(t, '\\D', '', 'g') || coalesce(nullif(tags[1], 'y'), '')",
          "float8: (j #>> '{a,b}')::float8 + jsonb_array_length(j -> 'c') + (j['c'][0])::int",
          "text: CASE WHEN j ? 'a' AND k IN (1, 2) OR m = 'calm' THEN j ->> 'a' WHEN t LIKE 'a%' THEN encode(b, 'hex') END",
          "int: extract(year FROM d + k) + (d - date '2000-01-01') + cardinality(tags || t)",
          "date: (at AT TIME ZONE 'UTC')::date",
          "timestamp: interval '1 day' + (at AT TIME ZONE 'Etc/UTC')",
          "daterange: daterange(d, d + 1)",
          "pair: ROW(k, f)");

  private static final List<String> ON_THE_SAME_RELEASE =
      List.of(
          "numeric: n ^ 360",
          "interval: age('infinity'::timestamp, d::timestamp)",
          "tsvector: to_tsvector('english', t)",
          "tsvector: setweight(to_tsvector('english', t), 'A') || to_tsvector('simple', j)",
          "jsonb: jsonb_path_query_first(j, '$.a.b')");

  private static final List<String> NEVER =
      List.of(
          "text: f::text",
          "text: md5(b::text)",
          "text: 'x' || r",
          "text: (p).f",
          "text[]: ARRAY[f]::text[]",
          "text: point(f, f)::text",
          "text: quote_ident(left(t, 5))",
          "float8: exp(f)",
          "interval: age(at, '2024-01-31 23:00Z')",
          "timestamp: at AT TIME ZONE 'Europe/Berlin'");

  @SideBySide
  @Test
  void onTheSameRelease() {
    try (Replication replication = continuing()) {
      assertComputed(replication, "any", ON_ANY_RELEASE, "STORED");
      assertComputed(replication, "same", ON_THE_SAME_RELEASE, "STORED");
      assertClosed(replication, "never", NEVER, "STORED");

      replication
          .source()
          .execute(
              "ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple");
      replication.source().execute("UPDATE same SET t = t || ' rivers'");
      replication.catchUp();
      assertThat(refusal(replication.replica(), "TABLE same")).isEqualTo("40001");
      assertReason(replication, "same", "uses text search");
    }
  }

  @SideBySide
  @Test
  void onANewerRelease() {
    try (Replication replication = between(Postgres.Version.OLDEST, Postgres.Version.NEWEST)) {
      assertComputed(replication, "any", ON_ANY_RELEASE, "STORED");
      assertClosed(replication, "same", ON_THE_SAME_RELEASE, "STORED");
    }
  }

  @SideBySide
  @Test
  void collationsThatOnlyAnExpressionNamesArriveAndFollowARename() {
    try (Replication replication =
        Replication.between(
            Servers.newDatabase(Postgres.Version.V18), Servers.newDatabase(Postgres.Version.V18))) {
      replication.catchUp();
      for (String change :
          List.of(
              """
              CREATE COLLATION mine (LOCALE = 'C'); CREATE COLLATION other (LOCALE = 'C'); CREATE COLLATION third (LOCALE = 'C');
              CREATE TABLE loans (id int PRIMARY KEY, t text,
                v bool GENERATED ALWAYS AS (t COLLATE mine < 'b' AND t COLLATE other > 'A')) PARTITION BY LIST (id);
              CREATE TABLE one PARTITION OF loans FOR VALUES IN (1); INSERT INTO loans VALUES (1, 'a');
              CREATE TABLE plain (id int PRIMARY KEY, t text, v text GENERATED ALWAYS AS (t)); INSERT INTO plain VALUES (1, 'a')
              """,
              "ALTER COLLATION other RENAME TO yours",
              "CREATE TABLE two PARTITION OF loans FOR VALUES IN (2); INSERT INTO loans VALUES (2, 'b')",
              "ALTER TABLE plain ALTER v SET EXPRESSION AS (upper(t COLLATE third))")) {
        replication.source().execute(change);
        replication.catchUp();
        replication.awaitOpen();
        replication.assertSame();
      }
      assertThat(replication.replica().rows("SELECT v FROM loans ORDER BY id"))
          .containsExactly("t", "f");
    }
  }

  @SideBySide
  @Test
  void inTheViewOfAnOlderRelease() {
    try (Replication replication = between(Postgres.Version.NEWEST, Postgres.Version.OLDEST)) {
      // A virtual column may use no type of the user's.
      List<String> builtIn =
          ON_ANY_RELEASE.stream().filter(each -> !each.matches("pair.*|.*\\b[rm] .*")).toList();
      assertComputed(replication, "any", builtIn, "VIRTUAL");
      assertClosed(replication, "same", ON_THE_SAME_RELEASE, "VIRTUAL");
    }
  }

  /** PostgreSQL takes these for immutable, whatever they return. */
  @SideBySide
  @Test
  void withSqlJson() {
    try (Replication replication = between(Postgres.Version.V17, Postgres.Version.V17)) {
      List<String> proven =
          List.of(
              "float8: JSON_VALUE(j, '$.a.b' RETURNING float8)",
              "int[]: JSON_QUERY(j, '$.c' RETURNING int[])",
              "jsonb: JSON_OBJECT('b': JSON_VALUE(j, '$.a.b') RETURNING jsonb)");
      List<String> bySession =
          List.of(
              "date: JSON_VALUE(j || '{\"d\": \"01/02/2024\"}', '$.d' RETURNING date)",
              "text: JSON_VALUE(j, '$.a.b' RETURNING float8)::text",
              "jsonb: jsonb_path_query_first(j || '{\"z\": \"2024-02-01T23:00:00Z\"}', '$.z.time_tz()')");
      assertClosed(replication, "by_session", bySession, "STORED");
      assertComputed(replication, "proven", proven, "STORED");
    }
  }

  /** The trigger cannot see the column while a name in its function's body is overloaded. */
  @SideBySide
  @Test
  void aUsersFunctionClosesItsTableThoughTheReplicaHasTheSame() {
    String fold =
        "CREATE FUNCTION fold(v varchar) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)'";
    try (Replication replication = between(Postgres.Version.V15, Postgres.Version.V15)) {
      replication.replica().execute(fold);
      replication
          .source()
          .execute(
              fold,
              "CREATE TABLE folded (k int PRIMARY KEY, v varchar, g text GENERATED ALWAYS AS (fold(v)) STORED)");
      replication.catchUp();
      assertThat(refusal(replication.replica(), "TABLE folded")).isEqualTo("40001");
      assertReason(replication, "folded", "public.fold(character varying), which is not proven");
    }
  }

  @SideBySide
  @Test
  void checkSaysSoBeforehand() {
    Database source = Servers.newDatabase(Postgres.Version.OLDEST);
    source.execute(
        TYPES,
        table("fine", ON_ANY_RELEASE, "STORED"),
        table("loans", List.of("numeric: n ^ 360", "text: f::text"), "STORED"));
    String replica = Servers.newDatabase(Postgres.Version.NEWEST).uri();
    try (Scratch scratch = Scratch.create("generated")) {
      List<String> arguments = List.of("check", "--source", source.uri(), "--replica", replica);
      assertThat(finish(Commands.start(scratch, "check", arguments), 2))
          .contains(
              "g0 of public.loans uses numeric_power",
              "g1 of public.loans uses the cast from double precision")
          .doesNotContain("public.fine");
    }
  }

  @SideBySide
  @Test
  void aChangeOnTheReplicaClosesOnlyTheTablesThatDependOnIt() {
    try (Replication replication = continuing()) {
      assertComputed(replication, "any", ON_ANY_RELEASE, "STORED");
      assertComputed(replication, "same", ON_THE_SAME_RELEASE, "STORED");

      replication
          .replica()
          .execute(
              "ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple");
      replication.source().execute("UPDATE same SET t = t || ' rivers'; UPDATE \"any\" SET n = 2");
      replication.catchUp();

      assertThat(refusal(replication.replica(), "TABLE same")).isEqualTo("40001");
      assertReason(replication, "same", "uses text search");
      assertThat(refusal(replication.replica(), "TABLE \"any\"")).isEmpty();
    }
  }

  @SideBySide
  @Test
  void soDoesAChangeOnTheSource() {
    try (Replication replication = continuing()) {
      assertComputed(replication, "any", ON_ANY_RELEASE, "STORED");
      assertComputed(replication, "same", ON_THE_SAME_RELEASE, "STORED");

      replication
          .source()
          .execute(
              "UPDATE pg_ts_dict SET dictinitoption = $$language = 'turkish'$$ WHERE dictname = 'english_stem'",
              "UPDATE same SET t = t || ' rivers'; UPDATE \"any\" SET n = 2");
      replication.catchUp();

      assertThat(refusal(replication.replica(), "TABLE same")).isEqualTo("40001");
      assertThat(replication.run().log()).contains("changed without a report");
      assertThat(refusal(replication.replica(), "TABLE \"any\"")).isEmpty();
    }
  }

  /** Minor releases differ in that, so the source's answer is replaced here. */
  @SideBySide
  @Test
  void rightOfALengthThatARowGivesNeedsTheSameAnswerForTheLowest() throws SQLException {
    try (Replication replication = between(Postgres.Version.V15, Postgres.Version.V15);
        Connection connection = replication.replica().connect()) {
      List<String> columns =
          List.of("text: right(t, 4) || right(t, -2)", "text: right(left(t, 4), k)");
      assertComputed(replication, "ends", columns, "STORED");
      Table table = new CatalogVersions(new Session(connection)).latest().catalog().tables().get(0);

      assertThat(table.computed())
          .map(new GeneratedColumnCheck(table)::of)
          .map(check -> check.replaceAll("\"right\": \"a?\"", "\"right\": \"other\""))
          .map(
              check ->
                  refusal(replication.replica(), "SET search_path = pg_catalog, pg_temp; " + check))
          .containsExactly("", "0A000");
    }
  }

  /**
   * Such a table cannot be keyless, so the replica has to tell its keys apart as the source does.
   */
  @SideBySide
  @Test
  void besideAVirtualColumnAKeyMayTellApartWhatItsColumnDoesNot() {
    try (Replication replication = between(Postgres.Version.V18, Postgres.Version.V18)) {
      Database source = replication.source();
      String rest =
          "NOT NULL, n int NOT NULL DEFAULT 0, v int, w int GENERATED ALWAYS AS (v + 1) VIRTUAL";
      source.execute(
          "CREATE EXTENSION IF NOT EXISTS citext",
          "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)",
          "CREATE TABLE classed (name citext %s)".formatted(rest),
          "CREATE UNIQUE INDEX classed_key ON classed (name text_pattern_ops, n)",
          "CREATE TABLE collated (name text COLLATE caseless %s)".formatted(rest),
          "CREATE UNIQUE INDEX collated_key ON collated (name COLLATE \"C\")");
      List<String> tables = List.of("classed", "collated");
      for (String table : tables) {
        source.execute(
            "ALTER TABLE %1$s REPLICA IDENTITY USING INDEX %1$s_key".formatted(table),
            "INSERT INTO %s (name, v) VALUES ('a', 1), ('A', 2), ('b', 3), ('B', 4)"
                .formatted(table));
      }
      replication.catchUp();
      replication.awaitOpen();

      for (String table : tables) {
        source.execute(
            "UPDATE %s SET v = 5 WHERE v = 2".formatted(table),
            "DELETE FROM %s WHERE v = 3".formatted(table),
            "UPDATE %s SET name = 'b' WHERE v = 4".formatted(table));
        replication.catchUp();
        assertThat(
                replication.replica().rows("SELECT name || w FROM %s ORDER BY v".formatted(table)))
            .containsExactly("a2", "b5", "A6");
      }
      assertThat(replication.run().log()).doesNotContain("duplicate key");
    }
  }

  private static Replication continuing() {
    return between(Postgres.Version.V15, Postgres.Version.V15, Replication::continuing);
  }

  private static Replication between(Postgres.Version from, Postgres.Version to) {
    return between(from, to, UnaryOperator.identity());
  }

  private static Replication between(
      Postgres.Version from, Postgres.Version to, UnaryOperator<LocalCluster.Builder> choices) {
    Database source = Servers.newDatabase(from);
    source.execute(TYPES);
    Replication replication = Replication.between(source, Servers.newDatabase(to), choices);
    replication.catchUp();
    return replication;
  }

  private static String table(String name, List<String> columns, String kind) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            i ->
                "g"
                    + i
                    + " "
                    + columns.get(i).replaceFirst(": ", " GENERATED ALWAYS AS (")
                    + ") "
                    + kind)
        .collect(Collectors.joining(", ", "CREATE TABLE \"" + name + "\" (" + INPUTS + ", ", ")"));
  }

  private static void assertComputed(
      Replication replication, String name, List<String> columns, String kind) {
    replication.source().execute(table(name, columns, kind), INSERT.formatted('"' + name + '"'));
    replication.catchUp();
    String query = "SELECT whole::text FROM \"" + name + "\" whole ORDER BY k";
    assertThat(refusal(replication.replica(), query)).as(replication.cluster()::logTails).isEmpty();
    assertThat(replication.replica().rows(query))
        .hasSize(30)
        .isEqualTo(replication.source().rows(query));
  }

  private static void assertClosed(
      Replication replication, String prefix, List<String> columns, String kind) {
    for (int i = 0; i < columns.size(); i++) {
      replication
          .source()
          .execute(table(prefix + i, List.of(columns.get(i)), kind), INSERT.formatted(prefix + i));
    }
    replication.catchUp();
    for (int i = 0; i < columns.size(); i++) {
      assertThat(refusal(replication.replica(), "TABLE " + prefix + i))
          .as(columns.get(i))
          .isEqualTo("40001");
      assertReason(replication, prefix + i, "which is not proven");
    }
  }

  private static void assertReason(Replication replication, String table, String words) {
    String query = "SELECT reason FROM tidemark.closed_tables WHERE name = 'public." + table + "'";
    eventually(
        () ->
            assertThat(replication.replica().rows(query))
                .anyMatch(reason -> reason.contains(words)));
  }
}
