package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/** Which tables are replicated, what that does to them on the source, and how they are found. */
class TablesTest {
  private static final String IDENTITIES =
      "SELECT relname, relreplident FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace ORDER BY 1";

  @SideBySide
  @Test
  void patternsChooseTablesAndHoldForTheirPartitions() {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE SCHEMA shop; CREATE SCHEMA parts;
        CREATE TABLE shop.items (k int); CREATE TABLE shop.tmp_1 (k int); CREATE TABLE shop.tmpx1 (k int);
        CREATE TABLE a1 (k int); CREATE TABLE a12 (k int);
        CREATE TABLE shop.sales (k int) PARTITION BY LIST (k);
        CREATE TABLE parts.recent PARTITION OF shop.sales FOR VALUES IN (1);
        CREATE UNLOGGED TABLE parts.old PARTITION OF shop.sales FOR VALUES IN (2);
        CREATE TABLE shop.tmp_log (k int) PARTITION BY LIST (k);
        CREATE TABLE shop.today PARTITION OF shop.tmp_log DEFAULT
        """);
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster ->
                cluster
                    .set("include", "[\"shop.*\", \"public.a?\"]")
                    .accept("partial:shop.sales")
                    .set("exclude", "[\"*.tmp_*\", \"parts.old\"]"))) {
      replication.catchUp();
      source.execute("INSERT INTO shop.sales VALUES (1), (2); UPDATE a12 SET k = 1");
      replication.catchUp();
      Database replica = replication.replica();
      assertThat(
              replica.rows(
                  "SELECT schemaname || '.' || viewname FROM pg_views WHERE schemaname IN ('public', 'shop', 'parts')"))
          .containsExactlyInAnyOrder(
              "shop.items", "shop.tmpx1", "shop.sales", "parts.recent", "public.a1");
      assertThat(replica.rows("TABLE shop.sales")).containsExactly("1");
      assertThat(source.rows(IDENTITIES)).containsExactly("a1|f", "a12|d");
    }
  }

  @SideBySide
  @Test
  void replicaIdentitiesAreGivenBackWhenTheLastReplicatorIsDestroyed() {
    Database source = Servers.newDatabase(Postgres.Version.OLDEST);
    source.execute(
        """
        CREATE TABLE bag (v int); CREATE TABLE dropped (v int);
        CREATE TABLE by_generated (v int, k int NOT NULL GENERATED ALWAYS AS (v) STORED UNIQUE);
        ALTER TABLE by_generated REPLICA IDENTITY USING INDEX by_generated_k_key;
        CREATE TABLE keyed (v int PRIMARY KEY);
        CREATE TABLE nothing (v int PRIMARY KEY); ALTER TABLE nothing REPLICA IDENTITY NOTHING;
        CREATE TABLE whole (v int); ALTER TABLE whole REPLICA IDENTITY FULL;
        CREATE TABLE theirs (v int)
        """);
    try (Replication first = Replication.between(source, Servers.newDatabase())) {
      first.catchUp();
      try (Replication second = Replication.between(source, Servers.newDatabase())) {
        second.catchUp();
        // Both publications have to drop the table.
        source.execute("ALTER TABLE dropped SET UNLOGGED", "DROP TABLE dropped");
        destroy(first);
        second.assertSameAfter("INSERT INTO bag VALUES (1), (1); UPDATE bag SET v = 2");
        source.execute("CREATE PUBLICATION theirs FOR TABLE theirs");
        destroy(second);
      }
    }
    assertThat(source.rows(IDENTITIES))
        .containsExactly("bag|d", "by_generated|i", "keyed|d", "nothing|n", "theirs|f", "whole|f");
    assertThat(source.rows("SELECT FROM pg_namespace WHERE nspname ~ '^tidemark'")).isEmpty();
    source.execute("UPDATE bag SET v = 3; UPDATE theirs SET v = 3");
  }

  @SideBySide
  @Test
  void waitingToChangeAnIdentityFailsNoStatementOnTheSource() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE a (v int); CREATE TABLE b (v int)");
    try (Connection connection = source.connect();
        Statement reader = connection.createStatement()) {
      reader.execute("BEGIN; TABLE b");
      try (Replication replication = Replication.between(source, Servers.newDatabase())) {
        eventually(() -> assertThat(replication.run().log()).contains("to be unlocked"));
        // If both tables were locked in one transaction, this would be a deadlock.
        reader.execute("TABLE a");
        source.execute("INSERT INTO b VALUES (1); UPDATE b SET v = 2; UPDATE a SET v = 2");
        reader.execute("COMMIT");
        replication.awaitOpen();
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aKeylessRowIsFoundWithoutReadingTheOthers() {
    try (Replication replication =
        Replication.of(
            "CREATE TABLE bag AS SELECT to_json(i) AS j, point(i, 0) AS p FROM generate_series(1, 20000) i")) {
      replication.catchUp();
      replication.source().execute("DELETE FROM bag WHERE j::text LIKE '%00'");
      replication.catchUp();
      replication.run().stop(); // Its sessions report their counts as they end.
      String counts =
          "SELECT n_tup_del, idx_tup_fetch, seq_scan < 10 FROM pg_stat_user_tables WHERE relname ~ '^current_bag'";
      eventually(() -> assertThat(replication.replica().value(counts)).isEqualTo("200|200|t"));
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD"})
  void aJoinToAPartitionedTableUsesItsIndexes(Pairing pairing) {
    Database source = Servers.newDatabase(pairing.from);
    source.execute(
        "CREATE TABLE t (k int PRIMARY KEY) PARTITION BY RANGE (k)",
        "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (20000); CREATE TABLE high PARTITION OF t DEFAULT",
        "INSERT INTO t SELECT generate_series(1, 40000)",
        "CREATE TABLE few AS SELECT 7 AS k");
    try (Replication replication = Replication.between(source, Servers.newDatabase(pairing.to))) {
      replication.catchUp();
      List<String> plan = replication.replica().rows("EXPLAIN SELECT * FROM few JOIN t USING (k)");
      assertThat(plan)
          .filteredOn(line -> line.matches(".* on current_(low|high).*"))
          .hasSize(2)
          .allMatch(line -> line.contains("Index Scan"));
      assertThat(refusal(replication.replica(), "DELETE FROM t")).isNotEmpty();
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"LATIN1, UTF8, café ÿ", "EUC_JP, EUC_JP, 潮の跡", "SQL_ASCII, SQL_ASCII, café 水"})
  void textSurvivesDatabasesThatAreNotInUtf8(String from, String to, String text) {
    Database source = Servers.newDatabase(from);
    source.execute(
        """
        CREATE TYPE word AS ENUM ('%1$s');
        CREATE TABLE "%1$s" (k text PRIMARY KEY, "%1$s" word DEFAULT '%1$s', c char(12) DEFAULT '%1$s', large text);
        CREATE TABLE bag (t text);
        INSERT INTO "%1$s" VALUES ('1%1$s'); INSERT INTO bag VALUES ('%1$s')
        """
            .formatted(text));
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(to), cluster -> cluster.accept("locale"))) {
      replication.catchUp();
      source.execute(
          "INSERT INTO \"%1$s\" (k, large) VALUES ('2%1$s', repeat('%1$s', 400000))"
              .formatted(text),
          "ALTER TABLE bag ADD \"%1$s\" text DEFAULT '%1$s'".formatted(text),
          "UPDATE \"%s\" SET k = k || k; UPDATE bag SET t = t || t".formatted(text));
      replication.catchUp();
      for (String query : List.of("TABLE bag", "TABLE \"" + text + "\" ORDER BY k")) {
        assertThat(replication.replica().rows(query).equals(source.rows(query))).as(query).isTrue();
      }
    }
  }

  @SideBySide
  @Test
  void aReplicaThatCouldNotHoldTheSourcesTextIsRefused() {
    try (Replication replication =
        Replication.between(Servers.newDatabase(), Servers.newDatabase("LATIN1"))) {
      assertThat(finish(replication.run(), 2))
          .contains("The replica has LATIN1, and the source has UTF8", "ENCODING 'UTF8'");
    }
  }

  private static void destroy(Replication replication) {
    replication.run().stop();
    finish(replication.cluster().command("destroy", "--yes"), 0);
  }
}
