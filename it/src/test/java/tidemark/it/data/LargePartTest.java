package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Copies.currentTable;
import static tidemark.it.fixture.Copies.undoTable;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;

/**
 * A large part moves replaced row versions to the undo table by a different path than a small part
 * does.
 */
class LargePartTest {
  private static final String SCHEMA =
      """
      CREATE TYPE pair AS (a text, b int[]);
      CREATE TABLE odd (k int PRIMARY KEY, g text, p pair, f float8, c char(4), b bytea, twice int GENERATED ALWAYS AS (2 * k) STORED);
      INSERT INTO odd SELECT k, v, ROW(v, ARRAY[k, NULL])::pair, 1.0 / k, 'a', convert_to(left(v, 9), 'UTF8')
      FROM generate_series(1, 6000) k, LATERAL (SELECT CASE WHEN k % 500 = 0 THEN (SELECT string_agg(md5(n::text), '') FROM generate_series(k, k + 999) n)
        WHEN k % 501 = 0 THEN repeat('z', 50000)
        ELSE (ARRAY['', NULL, '"', '\\', '\\"', '\\.', E'\\n\\\\.\\n', E'\\r', '(a,b)', ')(', ' ', '\\N', 'größe'])[1 + k % 13] END) x(v);
      CREATE TABLE keyless AS SELECT g, k % 7 AS v FROM odd;
      CREATE TABLE last (k int PRIMARY KEY)
      """;

  @SideBySide
  @Test
  void readersSeeTheOldRowsExactlyUntilItIsPublished() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(SCHEMA);
    Database replica = Servers.newDatabase();
    Map<String, String> plan =
        Map.of("public.odd", "0-1", "public.keyless", "2", "public.last", "3");
    try (Replication replication =
        Replication.between(source, replica, cluster -> cluster.plan(plan))) {
      replication.assertSame();
      Map<String, String> before = contents(source, source);
      try (Connection blocker = replica.connect();
          Statement blocking = blocker.createStatement()) {
        blocking.execute("BEGIN; LOCK " + currentTable(replica, "last") + " IN SHARE MODE");
        source.execute(
            "DELETE FROM odd WHERE k % 3 = 0; UPDATE odd SET f = 0, p = NULL; DELETE FROM keyless; INSERT INTO last VALUES (1)");
        for (String table : List.of("odd", "keyless")) {
          String count = "SELECT count(*) FROM " + undoTable(replica, table);
          eventually(
              () ->
                  assertThat(replica.value(count))
                      .as(replication.cluster()::logTails)
                      .isEqualTo("6000"));
        }
        assertThat(contents(replica, source)).isEqualTo(before);
      }
      replication.assertSame();
    }
  }

  /** At the commit each channel has only a small part left, so one connection takes them all. */
  @SideBySide
  @Test
  void aBatchTakesOneWideRowHoweverManyChannelsItHas() throws SQLException {
    try (Postgres server = Postgres.start(Map.of("logical_decoding_work_mem", "64kB"))) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE scans (id int PRIMARY KEY, page text)",
          "ALTER TABLE scans ALTER page SET STORAGE EXTERNAL");
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              cluster ->
                  cluster
                      .set("decoding", "auto")
                      .channels(8)
                      .plan(Map.of("public.scans", "0-7")))) {
        Database replica = replication.replica();
        replication.catchUp();
        try (OpenTransaction load =
            OpenTransaction.on(
                source,
                "BEGIN; INSERT INTO scans SELECT generate_series(1, 8), repeat('x', 1200000)")) {
          eventually(
              () ->
                  assertThat(replica.rows("SELECT number FROM tidemark_data.stage"))
                      .hasSizeGreaterThan(5));
          load.execute("COMMIT");
        }
        replication.catchUp();

        String storage =
            replica.value(
                "SELECT attrelid::regclass FROM pg_attribute JOIN pg_class c ON c.oid = attrelid"
                    + " WHERE relkind = 'r' AND attname = '_tm_from'"
                    + " ORDER BY pg_total_relation_size(c.oid) DESC LIMIT 1");
        assertThat(replica.rows("SELECT xmin FROM " + storage)).hasSize(8).doesNotHaveDuplicates();
      }
    }
  }

  /** All channels find such a row next, first in their queues and then among their chunks. */
  @SideBySide
  @Test
  void wideRowsOnEveryChannelAtOnceFitInTheHeap() {
    try (Postgres server = Postgres.start(Map.of("fsync", "off"));
        Postgres replica = Postgres.start(Map.of("fsync", "off"))) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TABLE scans (id int PRIMARY KEY, a text, b text, c text)");
      try (Replication replication =
          Replication.between(
              source,
              replica.createDatabase("replica"),
              cluster ->
                  cluster
                      .accept("fsync-off")
                      .jvmOption("-Xmx256m")
                      .channels(32)
                      .set("apply.connections", "24")
                      .plan(Map.of("public.scans", "0-31")))) {
        replication.catchUp();
        replica.stop();
        source.execute(
            "INSERT INTO scans SELECT id, v, v, v FROM generate_series(1, 48) id, repeat('x', 1900000) v");
        Lsn loaded = Lsn.parse(source.value("SELECT pg_current_wal_flush_lsn()"));
        eventually(
            () ->
                assertThat(Lsn.parse(replication.cluster().status().path("gate_lsn").asText()))
                    .isGreaterThanOrEqualTo(loaded));
        replica.restart();

        replication.catchUp();
        String sum = "SELECT count(*), sum(octet_length(a) + octet_length(c)) FROM scans";
        assertThat(replication.replica().rows(sum)).isEqualTo(source.rows(sum));
      }
    }
  }
}
