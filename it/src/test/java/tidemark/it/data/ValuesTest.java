package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Schemas.KEYED;
import static tidemark.it.fixture.Schemas.setDefaults;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * Whatever a table's name, key and values are, they arrive unchanged, both by the initial sync and
 * by streaming.
 */
class ValuesTest {

  /**
   * Built-in types that no column of {@code everything} has, but for those that take no input or
   * are unsupported.
   */
  private static final String UNTRIED_TYPES =
      """
      SELECT typname FROM pg_type y
      WHERE typnamespace = 'pg_catalog'::regnamespace AND typtype IN ('b', 'r', 'm') AND typname !~ '^_'
        AND typcategory <> 'Z' AND typname NOT IN ('gtsvector', 'aclitem', 'regrole', 'regdatabase')
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'everything'::regclass AND attnum > 0 AND atttypid = y.oid)
      """;

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void everyTypeSurvivesServersThatSpellValuesDifferently(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    Database replica = Servers.newDatabase(pairing.to);
    source.execute(Schemas.script("types.sql"));
    assertThat(source.rows(UNTRIED_TYPES)).isEmpty();
    source.execute("CREATE TABLE keyless AS TABLE everything UNION ALL TABLE everything");
    giveOddSettings(source, replica);
    String columns =
        source.value(
            "SELECT string_agg(attname, ', ' ORDER BY attnum) FROM pg_attribute"
                + " WHERE attrelid = 'public.everything'::regclass AND attnum > 1");
    try (Replication replication =
        Replication.between(
            source,
            replica,
            cluster -> cluster.accept(Schemas.INEXACT_TYPES).accept(Schemas.OWN_SPELLING))) {
      replication.assertSame();
      replication.assertSameAfter(
          "INSERT INTO public.everything SELECT id + 10, %s FROM public.everything"
              .formatted(columns));
      replication.assertSameAfter(
          "UPDATE public.everything e SET (%1$s) = (SELECT %1$s FROM public.everything WHERE id = e.id %% 20 + 1)"
              .formatted(columns),
          "UPDATE public.everything SET id = id + 100 WHERE id % 2 = 0",
          "DELETE FROM public.everything WHERE id = 3");
      assertThat(replica.value("SELECT count(*) FROM public.everything")).isEqualTo("19");

      // In the replica's own settings, which must not change what the index holds.
      replica.execute("SET default_transaction_read_only = off", "REINDEX SCHEMA tidemark_data");
      replication.assertSameAfter(
          "UPDATE public.keyless SET id = -id",
          "DELETE FROM public.keyless WHERE ctid IN (SELECT max(ctid) FROM public.keyless GROUP BY id)");
    }
  }

  private static void giveOddSettings(Database source, Database replica) {
    for (Database database : List.of(source, replica)) {
      // From 19 on it cannot be turned off.
      if (Integer.parseInt(database.value("SHOW server_version_num")) < 190000) {
        setDefaults(database, "standard_conforming_strings = off");
      }
    }
    setDefaults(
        source,
        "DateStyle = 'SQL, DMY'",
        "TimeZone = 'Asia/Kathmandu'",
        "IntervalStyle = sql_standard",
        "extra_float_digits = -5",
        "bytea_output = escape",
        "search_path = 'Own Types'",
        "quote_all_identifiers = on",
        "default_transaction_isolation = serializable");
    setDefaults(
        replica,
        "DateStyle = 'German, YMD'",
        "TimeZone = 'America/St_Johns'",
        "IntervalStyle = iso_8601",
        "array_nulls = off",
        "xmloption = document",
        "search_path = nowhere",
        "default_transaction_read_only = on");
  }

  @SideBySide
  @Test
  void everyKindOfKeyFindsItsRow() {
    try (Replication replication = Replication.of(KEYED)) {
      inEachTable(replication, "INSERT INTO %s (k, v) VALUES ('1', 1), ('2', 2), ('3', 3)");
      inEachTable(
          replication,
          "UPDATE %1$s SET v = 9 WHERE k = '1'; UPDATE %1$s SET k = '4' WHERE k = '2'");
      inEachTable(
          replication,
          "DELETE FROM %1$s WHERE k IN ('3', '4'); INSERT INTO %1$s (k, v) VALUES ('3', 0)");
      // Keys that are equal, but spelled differently.
      replication.assertSameAfter(
          "UPDATE by_numeric SET k = 1.00 WHERE k = 1",
          "UPDATE by_numeric SET k = 1.0, v = 5 WHERE k = 1",
          "INSERT INTO by_citext VALUES ('key', 1)",
          "UPDATE by_citext SET k = 'KEY' WHERE k = 'Key'",
          "UPDATE identity_index SET id = id + 100");
    }
  }

  @SideBySide
  @Test
  void aKeyThatIgnoresCaseStaysOnOneChannel() {
    String collation =
        "CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)";
    Database source = Servers.newDatabase();
    Database replica = Servers.newDatabase();
    replica.execute(collation);
    source.execute(
        collation,
        "CREATE TABLE names (k text COLLATE caseless PRIMARY KEY)",
        "INSERT INTO names SELECT 'name' || generate_series(1, 500)");
    try (Replication replication =
        Replication.between(
            source,
            replica,
            cluster -> cluster.accept(Schemas.INEXACT_TYPES).accept(Schemas.OWN_SPELLING))) {
      replication.assertSame();
      replication.assertSameAfter("UPDATE names SET k = upper(k)");
    }
  }

  @SideBySide
  @Test
  void hostileNamesAreOnlyNames() {
    String table = "\"S \"\"1\"\"; --\".\"it's ? {name} %s $$ \\ 水\"";
    String longName = "x".repeat(62);
    try (Replication replication =
        Replication.of(
            "CREATE SCHEMA \"S \"\"1\"\"; --\"; CREATE SCHEMA other",
            "CREATE TABLE "
                + table
                + " (\"k?\" int PRIMARY KEY, \"a\"\"b'{d}\" text, \"select\" int UNIQUE, n int, t int, s int, found int, lsn int)",
            "ALTER TABLE " + table + " ALTER \"a\"\"b'{d}\" SET STORAGE EXTERNAL",
            "INSERT INTO " + table + " VALUES (1, repeat('x', 9000), 1)",
            "CREATE TABLE \"Twin\" (k int PRIMARY KEY); CREATE TABLE twin (k int PRIMARY KEY)",
            "CREATE TABLE other.twin (a int, b text, PRIMARY KEY (a, b))",
            "CREATE TABLE %1$s1 (k int PRIMARY KEY); CREATE TABLE %1$s2 (k int PRIMARY KEY)"
                .formatted(longName))) {
      replication.assertSame();
      replication.assertSameAfter(
          "INSERT INTO " + table + " VALUES (2, 'two', 2)",
          "UPDATE " + table + " SET \"k?\" = \"k?\" + 10, found = 1",
          "UPDATE " + table + " SET lsn = 1",
          "INSERT INTO \"Twin\" VALUES (1); INSERT INTO twin VALUES (2); INSERT INTO other.twin VALUES (3, '')",
          "INSERT INTO " + longName + "2 VALUES (4)");
      replication.assertSameAfter(
          "UPDATE twin SET k = k", "UPDATE other.twin SET b = 'b'", "DELETE FROM \"Twin\"");
    }
  }

  @SideBySide
  @Test
  void largeValuesThatAnUpdateLeavesOutAreKept() {
    try (Replication replication =
        Replication.of(
            "CREATE TABLE docs (k int PRIMARY KEY, n int, a text, b bpchar)",
            "ALTER TABLE docs ALTER a SET STORAGE EXTERNAL, ALTER b SET STORAGE EXTERNAL",
            "INSERT INTO docs SELECT k, 0, repeat(k || '\"\\', 3000), repeat(k || '  ', 3000) FROM generate_series(1, 40) k")) {
      replication.assertSame();
      // While Tidemark is stopped changes pile up, so that several changes to one row share a
      // batch.
      replication.run().kill();
      replication
          .source()
          .execute(
              "UPDATE docs SET n = 1",
              "UPDATE docs SET a = a || 'x' WHERE k % 2 = 0",
              "UPDATE docs SET n = 2",
              "UPDATE docs SET b = NULL WHERE k % 5 = 0",
              "UPDATE docs SET n = 3",
              "INSERT INTO docs SELECT k + 40, n, a || 'y', b FROM docs; UPDATE docs SET n = 4");
      replication.run().restart();
      replication.assertSame();
      replication.assertSameAfter(
          "UPDATE docs SET k = k + 100",
          "UPDATE docs SET k = k + 100; UPDATE docs SET n = 5; UPDATE docs SET k = k - 200");
    }
  }

  @SideBySide
  @Test
  void rowsMayBeReplacedAndUniqueValuesSwappedInOneTransaction() {
    try (Replication replication =
        Replication.of(
            "CREATE TABLE seats (k int PRIMARY KEY, holder int UNIQUE)",
            "CREATE TABLE tickets (k int PRIMARY KEY, seat int REFERENCES seats ON UPDATE CASCADE ON DELETE CASCADE)",
            "INSERT INTO seats SELECT k, k FROM generate_series(1, 100) k; INSERT INTO tickets TABLE seats")) {
      replication.assertSame();
      replication.assertSameAfter(
          "UPDATE seats SET holder = -holder; UPDATE seats SET holder = 101 + holder",
          "UPDATE seats SET k = -k; UPDATE seats SET k = 101 + k",
          "DELETE FROM seats WHERE k <= 50; INSERT INTO seats SELECT k, -k FROM generate_series(1, 50) k",
          "INSERT INTO seats VALUES (500, 500); DELETE FROM seats WHERE k = 500");
    }
  }

  @SideBySide
  @Test
  void whatAStreamedTransactionRollsBackNeverShows() throws SQLException {
    try (Postgres server = Postgres.start(Servers.earlyStreaming(Postgres.Version.DEFAULT))) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE t (k int PRIMARY KEY, v text DEFAULT repeat('x', 1000))");
      try (Replication replication = Replication.between(source, Servers.newDatabase());
          Connection connection = source.connect();
          Statement open = connection.createStatement()) {
        replication.assertSame();
        // Each insert is more than capture holds in memory, so it is staged on the replica.
        open.execute(
            "BEGIN; "
                + insert(0)
                + "SAVEPOINT a; "
                + insert(1)
                + "SAVEPOINT b; UPDATE t SET v = 'b'");
        replication.assertSameAfter("INSERT INTO t VALUES (-1)");
        open.execute(
            "RELEASE b; ROLLBACK TO a; "
                + insert(2)
                + "SAVEPOINT c; DELETE FROM t; ROLLBACK TO c; COMMIT");
        replication.assertSame();
        open.execute("BEGIN; " + insert(3));
        replication.assertSame();
        open.execute("ROLLBACK");
        replication.assertSame();
        assertThat(replication.replica().value("SELECT count(*) FROM t")).isEqualTo("20001");
        assertThat(replication.replica().rows("SELECT FROM tidemark_data.stage WHERE channel >= 0"))
            .isEmpty();
        eventually(
            () ->
                assertThat(replication.replica().rows("SELECT FROM tidemark_data.stage"))
                    .isEmpty());
      }
    }
  }

  /** Each statement fills several batches, whose rows the next ones change again. */
  @SideBySide
  @Test
  void oneChannelsLargePartComesOutRightFromSeveralConnections() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY, n int, pad text DEFAULT repeat('p', 500), large text)",
        "ALTER TABLE t ALTER large SET STORAGE EXTERNAL",
        "CREATE TABLE bag (n int, pad text); ALTER TABLE bag REPLICA IDENTITY FULL");
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), cluster -> cluster.channels(1))) {
      replication.assertSame();
      replication.assertSameAfter(
          """
          BEGIN;
          INSERT INTO t (k, n) SELECT generate_series(1, 3000), 0;
          UPDATE t SET large = repeat(k::text, 3000) WHERE k % 500 = 0;
          DO $$ BEGIN FOR i IN 1..8 LOOP UPDATE t SET n = n + 1 WHERE k > 1500; END LOOP; END $$;
          INSERT INTO bag SELECT k % 1000, pad FROM t;
          DELETE FROM bag WHERE n % 2 = 0;
          UPDATE t SET k = -k;
          SAVEPOINT a; DELETE FROM t; ROLLBACK TO a;
          DELETE FROM t WHERE k % 2 <> 0;
          INSERT INTO t (k, n) SELECT generate_series(-2999, 20000, 2), 1;
          COMMIT
          """);
      assertThat(replication.run().log()).doesNotContain("cannot go on");
    }
  }

  private static String insert(int block) {
    return "INSERT INTO t SELECT %d + generate_series(1, 10000); ".formatted(block * 10_000);
  }

  private static void inEachTable(Replication replication, String statement) {
    replication.catchUp();
    replication.assertSameAfter(
        replication.source().rows("SELECT relname FROM " + Replication.USER_TABLES).stream()
            .map(statement::formatted)
            .toArray(String[]::new));
  }
}
