package tidemark.it.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;
import tidemark.it.fixture.Schemas;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.node.base.postgres.Sql;

/** Every type and every way of storing a row is printed byte for byte as {@code pgoutput} does. */
class PrintedValuesTest {
  /**
   * Of each type. {@code -Dvalues.rows=5000} makes a long run, and {@code -Dvalues.seed} another.
   */
  private static final int RANDOM_ROWS = Integer.getInteger("values.rows", 150);

  private static final int SEED = Integer.getInteger("values.seed", 0);

  /** The types in {@code types.sql} that are left to the walsender. */
  private static final String WITHOUT_PRINTER =
      "^(reg(?!config|dictionary).*|aclitem|query_int|isbn13|ltxtquery|seg)$";

  private static final String NOISE =
      """
      CREATE FUNCTION noise(int) RETURNS text
        RETURN (SELECT string_agg(md5(random()::text), '') FROM generate_series(1, $1))""";

  private static final Map<Postgres.Version, Postgres> SERVERS = new TreeMap<>();
  private static final AtomicInteger DATABASES = new AtomicInteger();

  private Postgres server;
  private Database database;

  static Stream<Postgres.Version> versions() {
    return Stream.of(Postgres.Version.OLDEST, Postgres.Version.NEWEST).distinct();
  }

  @AfterAll
  static void stopServers() {
    SERVERS.values().forEach(Postgres::close);
    SERVERS.clear();
  }

  private void create(Postgres.Version version, String... schema) {
    Map<String, String> settings =
        Map.of("shared_buffers", "32MB", "fsync", "off", "jit", "off", "autovacuum", "off");
    server = SERVERS.computeIfAbsent(version, unused -> Postgres.start(version, settings));
    database = server.createDatabase("values_" + DATABASES.incrementAndGet());
    database.execute(
        "CREATE PUBLICATION everything"
            + (version.major() >= 18 ? " WITH (publish_generated_columns = stored)" : ""));
    database.execute(schema);
  }

  private DecoderComparison follow() throws Exception {
    return new DecoderComparison(server, database);
  }

  /** Returns the number of transactions that were compared. */
  private int assertPrintedAsByPgOutput(String... statements) throws Exception {
    try (DecoderComparison comparison = follow()) {
      database.execute(statements);
      int compared = comparison.assertSameAsPgOutput();
      assertThat(comparison.doubts()).isEmpty();
      return compared;
    }
  }

  @ParameterizedTest
  @MethodSource("versions")
  void edgeValuesAndRandomOnesAloneAndNested(Postgres.Version version) throws Exception {
    create(version, Schemas.script("random-values.sql"));

    int compared =
        assertPrintedAsByPgOutput(
            "SELECT setseed(%d / 1e6)".formatted(SEED), "CALL write_values(" + RANDOM_ROWS + ")");

    assertThat(compared).hasToString(database.value("SELECT count(*) FROM cases"));
  }

  /** The dropped columns are of every length and alignment, and remain in the old rows. */
  @ParameterizedTest
  @MethodSource("versions")
  void allOtherTypesOfTheServerAndOfItsExtensions(Postgres.Version version) throws Exception {
    create(version, Schemas.script("types.sql"));
    database.execute(
        database.value(
            """
            SELECT 'ALTER TABLE everything REPLICA IDENTITY FULL, ' || string_agg('DROP ' || attname, ', ')
            FROM pg_attribute WHERE attrelid = 'everything'::regclass AND atttypid::regtype::text ~ '%s'"""
                .formatted(WITHOUT_PRINTER)),
        "ALTER PUBLICATION everything ADD TABLE everything");

    assertThat(assertPrintedAsByPgOutput("UPDATE everything SET id = -id")).isOne();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void rowsThatAreOlderThanTheirColumns(Postgres.Version version) throws Exception {
    create(
        version,
        """
        CREATE TYPE pair AS (a int2, gone text, b int8);
        CREATE TABLE old (id int PRIMARY KEY, gone int8, pair pair, gone_too text);
        ALTER TABLE old ALTER gone_too SET STORAGE EXTERNAL;
        INSERT INTO old SELECT i, i, (i, repeat('x', i), i)::pair, repeat('x', i * 500) FROM generate_series(1, 9) i;
        ALTER TYPE pair DROP ATTRIBUTE gone, ADD ATTRIBUTE c text;
        ALTER TABLE old DROP gone, DROP gone_too, ADD plain text, ADD empty text DEFAULT '', ADD word text DEFAULT 'é "q"',
          ADD f float8 DEFAULT 0.30000000000000004, ADD at timestamptz DEFAULT '2020-01-02 03:04+05', ADD b bytea DEFAULT 'ab',
          ADD list text[] DEFAULT '[2:3]={"a b",NULL}', ADD p pair, ADD span numrange DEFAULT '[1.0,)',
          ADD padded char(3) DEFAULT 'a', ADD yes bool DEFAULT true, ADD i interval DEFAULT '-1 day 2 hours', ADD brief int DEFAULT 1;
        ALTER TABLE old ALTER word SET DEFAULT 'later', DROP brief, REPLICA IDENTITY FULL;
        CREATE TABLE no_columns ();
        ALTER PUBLICATION everything ADD TABLE old, no_columns""");

    int compared =
        assertPrintedAsByPgOutput(
            "DELETE FROM old WHERE id % 3 = 0",
            "UPDATE old SET word = NULL", "INSERT INTO no_columns DEFAULT VALUES");

    assertThat(compared).isEqualTo(3);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void generatedColumnsAndKeysAmongManyColumns(Postgres.Version version) throws Exception {
    create(
        version,
        NOISE,
        """
        CREATE TABLE computed (a text, twice text GENERATED ALWAYS AS (a || a) STORED, id int NOT NULL, b int8, c text NOT NULL);
        CREATE UNIQUE INDEX identity ON computed (c, id) INCLUDE (b);
        ALTER TABLE computed REPLICA IDENTITY USING INDEX identity;
        CREATE TABLE deferred (id int PRIMARY KEY DEFERRABLE);
        DO $$ BEGIN
          EXECUTE (SELECT format('CREATE TABLE wide (%s, id int PRIMARY KEY)', string_agg(format('c%s int2', i), ', '))
                   FROM generate_series(1, 1599) i);
        END $$;
        ALTER PUBLICATION everything ADD TABLE computed, wide, deferred""");
    if (version.major() >= 18) {
      database.execute("ALTER TABLE computed ADD unstored int GENERATED ALWAYS AS (-id) VIRTUAL");
    }
    String[] changes = {
      "INSERT INTO computed (a, id, b, c) VALUES ('a', 1, 1, 'k'), (noise(200), 2, NULL, noise(70))",
      "UPDATE computed SET b = 5",
      "UPDATE computed SET id = id + 10",
      "DELETE FROM computed",
      "INSERT INTO wide (c1, c8, c9, c1599, id) VALUES (1, 8, 9, 1599, 1)",
      "DELETE FROM wide",
      "INSERT INTO deferred VALUES (1)"
    };

    assertThat(assertPrintedAsByPgOutput(changes)).isEqualTo(changes.length);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void valuesThatAreCompressedOrOutOfLine(Postgres.Version version) throws Exception {
    create(version, NOISE, "CREATE TYPE note AS (id int2, body text)");
    List<String> methods =
        database.rows(
            "SELECT unnest(enumvals) FROM pg_settings WHERE name = 'default_toast_compression'");
    for (String method : methods) {
      database.execute(
          """
          CREATE TABLE %1$s (id int PRIMARY KEY, body text COMPRESSION %1$s, list float8[] COMPRESSION %1$s,
                             doc jsonb COMPRESSION %1$s, note note COMPRESSION %1$s, spans nummultirange COMPRESSION %1$s);
          CREATE TABLE %1$s_whole (LIKE %1$s INCLUDING ALL);
          ALTER TABLE %1$s_whole REPLICA IDENTITY FULL;
          ALTER PUBLICATION everything ADD TABLE %1$s, %1$s_whole"""
              .formatted(method));
      // The sizes and ratios lead to values in line and out of line, each compressed or not.
      String[] changes =
          Stream.of(
                  """
                  INSERT INTO %1$s SELECT row_number() OVER (), body, array_fill(random(), ARRAY[size * copies]), jsonb_build_array(1.5, body), NULL,
                    (SELECT range_agg(numrange(i, i + 0.5)) FROM generate_series(1, size) i)
                  FROM unnest('{1, 7, 100}'::int[]) size, unnest('{1, 3, 50}'::int[]) copies, repeat(noise(size), copies) body""",
                  "UPDATE %1$s SET note = (id, body)",
                  "UPDATE %1$s SET id = id + 100",
                  "UPDATE %1$s SET body = body || 'x'",
                  "INSERT INTO %1$s_whole TABLE %1$s",
                  "UPDATE %1$s_whole SET id = -id",
                  "DELETE FROM %1$s_whole")
              .map(change -> change.formatted(method))
              .toArray(String[]::new);

      assertThat(assertPrintedAsByPgOutput(changes)).isEqualTo(changes.length);
      assertThat(database.rows("SELECT DISTINCT pg_column_compression(body) FROM " + method))
          .containsExactlyInAnyOrder("", method);
    }
  }

  /** The servers that the build fetches have neither; see {@code docs/internals/testing.md}. */
  @Test
  @EnabledIfSystemProperty(named = "values.extensions", matches = "true")
  void vectorsAndGeometries() throws Exception {
    create(
        Postgres.Version.DEFAULT,
        """
        CREATE EXTENSION vector; CREATE EXTENSION postgis;
        CREATE TABLE vectors (dense vector, half halfvec, sparse sparsevec, several vector[]);
        CREATE TABLE shapes (flat geometry, round geography, several geometry[]);
        ALTER PUBLICATION everything ADD TABLE vectors, shapes""");

    assertThat(assertPrintedAsByPgOutput(Sql.load(getClass(), "vectors-and-geometries.sql")))
        .isOne();
  }

  @ParameterizedTest
  @MethodSource("versions")
  void whatHasNoPrinterIsADoubtOnlyOnceItIsMet(Postgres.Version version) throws Exception {
    create(
        version,
        """
        CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler;
        CREATE TABLE elsewhere (id int) USING other;
        CREATE TABLE secret ();
        CREATE TABLE odd (id int, queries regclass[], page xml);
        CREATE TABLE older AS SELECT 1 AS id;
        ALTER TABLE older ADD name regclass DEFAULT 'odd', REPLICA IDENTITY FULL;
        CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE labeled AS SELECT 1 AS id;
        ALTER TABLE labeled ADD moods mood[] DEFAULT '{calm}', REPLICA IDENTITY FULL;
        CREATE TABLE filtered (id int);
        ALTER PUBLICATION everything ADD TABLE elsewhere, odd, older, labeled, filtered WHERE (id > 0)""");
    Map<String, Reason> doubtful =
        Map.of(
            "INSERT INTO odd VALUES (2, '{secret}')",
            Reason.UNSUPPORTED_TYPE,
            "INSERT INTO odd (page) VALUES (('<?xml' || repeat(' ', 200) || 'version=\"1.0\"?>secret')::xml)",
            Reason.UNSUPPORTED_TYPE,
            "DELETE FROM labeled",
            Reason.UNSUPPORTED_TYPE,
            "DELETE FROM older",
            Reason.UNSUPPORTED_TYPE,
            "INSERT INTO odd (page) VALUES (repeat('secret', 500000)::xml)",
            Reason.TOO_LARGE,
            "INSERT INTO elsewhere VALUES (1)",
            Reason.UNSUPPORTED_TABLE,
            "INSERT INTO filtered VALUES (1)",
            Reason.UNSUPPORTED_TABLE);

    try (DecoderComparison comparison = follow()) {
      database.execute("INSERT INTO odd VALUES (1, NULL), (2, '{NULL}')");
      assertThat(comparison.assertSameAsPgOutput()).isOne();
      assertThat(comparison.doubts()).isEmpty();
      for (Map.Entry<String, Reason> change : doubtful.entrySet()) {
        database.execute(change.getKey());
        comparison.catchUp();

        assertThat(comparison.doubts()).as(change.getKey()).hasSize(1);
        UndecodableWalException doubt = comparison.doubts().remove(0);
        assertThat(doubt.reason()).as(change.getKey()).isEqualTo(change.getValue());
        assertThat(doubt.detail()).contains("in table public.").doesNotContain("secret");
      }
    }
  }
}
