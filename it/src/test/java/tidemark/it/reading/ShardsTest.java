package tidemark.it.reading;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.awaitFollowing;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;
import static tidemark.it.reading.Sharded.ITEMS;
import static tidemark.it.reading.Sharded.refusalWithin;
import static tidemark.it.reading.Sharded.snapshotOf;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Site;

/** What a reader of a head gets: the source's answer, or an error to retry on. */
class ShardsTest {

  private static final String PARTITIONED =
      """
      CREATE TABLE sales (k int PRIMARY KEY, v int) PARTITION BY RANGE (k);
      CREATE TABLE early PARTITION OF sales FOR VALUES FROM (0) TO (100)
      """;

  private static final String SHOP =
      """
      CREATE TABLE customers (id int PRIMARY KEY, name text, region int);
      CREATE TABLE orders (id int8, line int2, customer int, amount numeric, PRIMARY KEY (id, line));
      CREATE TABLE regions (id int PRIMARY KEY, name text);
      CREATE TABLE notes (customer int, note text, id uuid PRIMARY KEY DEFAULT gen_random_uuid());
      CREATE INDEX ON orders (customer);
      INSERT INTO regions SELECT r, 'r' || r FROM generate_series(0, 5) r;
      INSERT INTO customers SELECT c, 'c' || c, nullif(c % 7, 3) FROM generate_series(1, 200) c;
      INSERT INTO orders SELECT o, l, o * 7 % 230, o * l FROM generate_series(1, 400) o, generate_series(1, 2) l;
      INSERT INTO notes SELECT c % 40, 'n' FROM generate_series(1, 100) c
      """;

  private static final List<String> JOINS =
      List.of(
          "SELECT c.name, o.id, o.line FROM customers c JOIN orders o ON o.customer = c.id",
          "SELECT c.id, o.id FROM customers c LEFT JOIN orders o ON o.customer = c.id AND o.amount > 300",
          "SELECT c.id, o.id FROM customers c FULL JOIN orders o ON o.customer = c.id",
          "SELECT r.name, sum(amount) FROM regions r JOIN customers c ON c.region = r.id JOIN orders o ON o.customer = c.id GROUP BY 1",
          "SELECT id FROM customers c WHERE NOT EXISTS (SELECT FROM orders WHERE customer = c.id AND amount > 500)",
          "SELECT a.id, b.name FROM customers a JOIN customers b ON b.id = a.id + 1 WHERE a.id < 50",
          "SELECT a.id, b.id FROM regions a LEFT JOIN regions b ON b.id = a.id + 3",
          "SELECT r.id, count(n.note) FROM regions r LEFT JOIN notes n ON n.customer = r.id GROUP BY 1",
          "SELECT id, (SELECT name FROM customers WHERE id = o.customer) FROM orders o WHERE id < 9",
          "SELECT c.id, top.* FROM customers c, LATERAL (SELECT amount FROM orders WHERE customer = c.id ORDER BY 1 DESC LIMIT 1) top WHERE c.id < 40",
          "SELECT id, line FROM orders ORDER BY amount DESC, id, line LIMIT 7 OFFSET 3",
          "SELECT count(*), max(id) FROM regions");

  @SideBySide
  @Test
  void aLookUpByKeyNeedsOnlyTheShardThatHasTheRow() {
    try (Sharded sharded = Sharded.of(ITEMS)) {
      sharded.replication().assertSameAfter("INSERT INTO items SELECT k + 300, 0 FROM items");
      List<String> here = sharded.keysOn(1, "items");
      String elsewhere = sharded.keysOn(2, "items").get(0);
      assertThat(here).hasSizeBetween(100, 300);

      sharded.shard(0).postgres().stop();
      sharded.shard(2).postgres().stop();

      for (String key : List.of(here.get(0), here.get(50), here.get(here.size() - 1))) {
        assertThat(sharded.head().rows("SELECT k FROM items WHERE k = " + key))
            .containsExactly(key);
      }
      assertThat(refusal(sharded.head(), "SELECT * FROM items WHERE k = " + elsewhere))
          .matches("08...|40001");
      assertThat(refusal(sharded.head(), "SELECT count(*) FROM items")).matches("08...|40001");
    }
  }

  @SideBySide
  @Test
  void joinsAcrossShardsGiveTheSourcesAnswerAlsoToAPlainReader() {
    try (Sharded sharded = Sharded.of(SHOP, "plan.public.regions", "\"1\"")) {
      Replication replication = sharded.replication();
      replication.assertSame();
      assertSameJoins(replication);
      replication.assertSameAfter(
          "UPDATE orders SET customer = customer + 1, amount = amount + 1 WHERE id % 3 = 0",
          "DELETE FROM customers WHERE id % 10 = 0; UPDATE customers SET id = id + 200 WHERE id < 30",
          "UPDATE regions SET name = name || '!'; DELETE FROM notes WHERE customer = 2");
      assertSameJoins(replication);

      sharded.head().execute("CREATE ROLE reader; GRANT SELECT ON customers TO reader");
      String read = "SET ROLE reader; SELECT tidemark.consistent_lsn(), count(*) FROM customers";
      assertThat(refusal(sharded.head(), read)).isEmpty();
      assertThat(refusal(sharded.head(), "DELETE FROM customers")).isNotEmpty();
    }
  }

  @SideBySide
  @Test
  void aFanOutAddsUpOnTheShardsAtOneLsnWithTheReadersRights() throws SQLException {
    String sums =
        "SELECT g, sum(s) FROM tidemark.fan_out('%s', 'SELECT k %% 3, sum(v) FROM shard GROUP BY 1') AS (g int, s int8) GROUP BY 1 ORDER BY 1";
    try (Sharded sharded = Sharded.of(ITEMS + ";" + PARTITIONED, "apply.retention", "1000s");
        Connection reader = snapshotOf(sharded);
        Statement old = reader.createStatement()) {
      Database head = sharded.head();
      Replication replication = sharded.replication();
      replication.assertSameAfter(
          "UPDATE items SET v = k; CREATE TABLE later PARTITION OF sales DEFAULT",
          "INSERT INTO sales SELECT * FROM items");
      for (String table : List.of("items", "sales")) {
        assertThat(head.rows(sums.formatted(table)))
            .isEqualTo(
                replication
                    .source()
                    .rows("SELECT k % 3, sum(v) FROM " + table + " GROUP BY 1 ORDER BY 1"));
      }
      String statement =
          head.value("SELECT tidemark.fanned_out('items', 'SELECT sum(v) FROM shard')");
      assertThat(head.rows("EXPLAIN VERBOSE " + statement))
          .filteredOn(line -> line.matches(".*(Async Foreign Scan|Remote SQL: SELECT sum).*"))
          .hasSize(2 * 3);

      try (ResultSet then = old.executeQuery(sums.formatted("items"))) {
        assertThat(then.next() && then.getLong(2) == 0).as("the sum at the old LSN").isTrue();
      }
      assertThat(refusalWithin(old, sums.formatted("sales"))).isEqualTo("40001");

      assertAFanOutNeedsTheReadersRights(head, sums);
    }
  }

  private static void assertAFanOutNeedsTheReadersRights(Database head, String sums) {
    head.execute("CREATE ROLE reader; GRANT SELECT ON items TO reader");
    String portion =
        head.value(
            "SELECT oid::regclass FROM pg_class WHERE relkind = 'v' AND relname ~ '_early_' LIMIT 1");
    assertThat(refusal(head, "SET ROLE reader; " + sums.formatted("items"))).isEmpty();
    for (String trespass :
        List.of(
            sums.formatted("sales"),
            "EXPLAIN TABLE " + portion,
            "PREPARE p AS TABLE %s; RESET ROLE; EXECUTE p; SET ROLE reader; EXECUTE p"
                .formatted(portion),
            "SELECT * FROM tidemark.fan_out('items', 'SELECT 1) a) UNION (SELECT * FROM (SELECT 1 FROM pg_authid') AS (i int)")) {
      assertThat(refusal(head, "SET ROLE reader; " + trespass)).as(trespass).isEqualTo("42501");
    }
  }

  @SideBySide
  @Test
  void aKeyUpdateTakesItsLargeValuesToAnotherShardInEveryCopyAndSite() {
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE docs (k int PRIMARY KEY, n int, a text, b bpchar)",
        "ALTER TABLE docs ALTER a SET STORAGE EXTERNAL, ALTER b SET STORAGE EXTERNAL",
        "INSERT INTO docs SELECT k, 0, repeat(k || '\"\\', 3000), repeat(k || '  ', 3000) FROM generate_series(1, 40) k");
    Site first = Site.start(new Site.Layout(2, 2, 1, false), Site::smallServer);
    try (Site second = Site.start("second", new Site.Layout(2, 1, 1, false), Site::smallServer);
        Sharded sharded = Sharded.of(source, first, cluster -> cluster.site(second))) {
      Replication replication = sharded.replication();
      replication.assertSame();
      List<String> before = sharded.keysOn(0, "docs");
      replication.assertSameAfter("UPDATE docs SET k = k + 100");
      assertThat(before.stream().map(key -> Integer.toString(Integer.parseInt(key) + 100)))
          .as("some rows have changed shards")
          .containsAnyElementsOf(sharded.keysOn(1, "docs"));

      // This copy takes its rows over long after the other shard has let them go.
      awaitFollowing(replication.cluster());
      first.copiesOf(1).get(1).postgres().stop();
      replication.assertSameAfter(
          "UPDATE docs SET k = k + 100; UPDATE docs SET n = 5; UPDATE docs SET k = k - 300");
      first.copiesOf(1).get(1).postgres().restart();
      first.copiesOf(0).get(0).postgres().stop();
      first.copiesOf(1).get(0).postgres().stop();
      replication.assertSameAfter("UPDATE docs SET k = k - 100");

      Lsn end = replication.sourceLsn();
      Database remote = second.heads().get(0).database();
      String reached = "SELECT tidemark.consistent_lsn() >= '" + end + "'";
      eventually(() -> assertThat(remote.value(reached)).isEqualTo("t"));
      assertThat(contents(remote, source)).isEqualTo(contents(source, source));
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"V15, V18", "V18, V15"})
  void everyTypeAndKeySurvivesTheInitialSyncTheRebuildAndTheHead(
      Postgres.Version from, Postgres.Version to) {
    Database source = Servers.newDatabase(from);
    source.execute(Schemas.script("types.sql"));
    source.execute(Schemas.KEYED.replace("CREATE EXTENSION citext;", ""));
    List<String> keyed =
        source.rows(
            "SELECT relname FROM " + Replication.USER_TABLES + " WHERE relname <> 'everything'");
    keyed.forEach(
        table ->
            source.execute("INSERT INTO " + table + " (k, v) VALUES ('1', 1), ('2', 2), ('3', 3)"));
    Map<String, String> odd =
        Map.of(
            "shared_buffers", "32MB", "DateStyle", "German, YMD", "IntervalStyle", "sql_standard");
    Site site = Site.start(new Site.Layout(2, 2, 1, false), () -> Postgres.start(to, odd));
    try (Sharded sharded =
        Sharded.of(
            source,
            site,
            cluster ->
                cluster.channels(60).accept(Schemas.INEXACT_TYPES).accept(Schemas.OWN_SPELLING))) {
      Replication replication = sharded.replication();
      replication.assertSame();
      awaitFollowing(replication.cluster());
      IntStream.range(0, 2).forEach(shard -> sharded.shard(shard).postgres().stop());
      replication.assertSameAfter("UPDATE everything SET id = id + 100");
      for (String table : keyed) {
        source.execute("UPDATE %s SET k = '4' WHERE k = '2'".formatted(table));
      }
      replication.assertSame();
      for (String table : keyed) {
        for (String key : List.of("1", "2", "3", "4")) {
          String lookUp = "SELECT v FROM %s WHERE k = '%s'".formatted(table, key);
          assertThat(sharded.head().rows(lookUp)).as(lookUp).isEqualTo(source.rows(lookUp));
        }
      }
    }
  }

  @SideBySide
  @Test
  void aNullElementIsNotTakenForTextByTheHeadOrByAShard() {
    try (Sharded sharded =
        Sharded.of(
            "CREATE TABLE notes (k int PRIMARY KEY, tags text[]); INSERT INTO notes VALUES (1, '{NULL,x}')")) {
      sharded.replication().assertSame();
      for (Site.Server copy : sharded.site().copies()) {
        copy.database().execute("ALTER ROLE postgres SET array_nulls = off");
      }

      assertThat(sharded.head().rows("SELECT k FROM notes WHERE tags = '{NULL,x}'"))
          .containsExactly("1");
      assertThat(refusal(sharded.head(), "SET array_nulls = off; SELECT tags FROM notes"))
          .isEqualTo("0A000");
    }
  }

  private static void assertSameJoins(Replication replication) {
    for (String join : JOINS) {
      assertThat(replication.replica().rows(join))
          .as(join)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(replication.source().rows(join));
    }
  }
}
