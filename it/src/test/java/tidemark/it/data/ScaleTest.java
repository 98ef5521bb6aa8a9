package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.File;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;

/** The ends of the ranges of tables and channels, and what a long run leaves behind. */
class ScaleTest {
  private static final String TABLES =
      """
      CREATE TABLE a (k int PRIMARY KEY, v text); CREATE TABLE b (k int PRIMARY KEY); CREATE TABLE c (k int PRIMARY KEY);
      INSERT INTO a SELECT generate_series(1, 5000)
      """;

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void anyNumberOfTables(int tables) {
    try (Replication replication =
        Replication.of(each(tables, "CREATE TABLE t%d (k int PRIMARY KEY, v text)"))) {
      replication.assertSame();
      replication.assertSameAfter(
          each(tables, "INSERT INTO t%1$d SELECT generate_series(1, 20), %1$d"));
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void anyNumberOfChannels(int channels) {
    try (Replication replication = start(cluster -> cluster.channels(channels))) {
      replication.assertSame();
      replication.assertSameAfter("UPDATE a SET v = k; INSERT INTO b SELECT k FROM a");
      replication.run().restart();
      replication.assertSameAfter("DELETE FROM a WHERE k % 2 = 0; INSERT INTO c TABLE b");
      assertThat(replication.cluster().status().path("channels")).hasSize(channels);
    }
  }

  @SideBySide
  @Test
  void nodesFollowThePlanInTheirFile() {
    Map<String, String> plan = Map.of("public.a", "0-2", "public.b", "3");
    try (Replication replication =
        start(cluster -> cluster.shape(ClusterShape.SMALL).channels(5).plan(plan))) {
      replication.assertSame();
      replication.assertSameAfter("INSERT INTO b VALUES (1)");
      assertThat(replication.cluster().status().path("channels").findValues("tables"))
          .map(tables -> tables.get(0).asText() + "/" + tables.size())
          .containsExactly("public.a/1", "public.a/1", "public.a/1", "public.b/1", "public.c/1");
      assertThat(
              replication
                  .replica()
                  .rows(
                      "SELECT channel FROM tidemark_data.channel ORDER BY applied_lsn DESC LIMIT 1"))
          .containsExactly("3");
      assertThat(replication.cluster().nodes())
          .allSatisfy(node -> assertThat(node.stop()).isZero());
    }
  }

  @SideBySide
  @Test
  void anExcludedTableIsLeftAlone() {
    Database source = Servers.newDatabase();
    source.execute(TABLES, "CREATE TABLE keyless AS SELECT 1 AS v");
    try (Replication replication =
        Replication.between(
            source,
            Servers.newDatabase(),
            cluster -> cluster.set("exclude", "[\"public.keyless\"]"))) {
      replication.catchUp();
      assertThat(refusal(replication.replica(), "TABLE keyless")).isEqualTo("42P01");
      replication.assertSameAfter(
          "UPDATE keyless SET v = 2",
          "ALTER TABLE keyless ALTER v TYPE text",
          "TRUNCATE keyless",
          "DROP TABLE keyless",
          "DELETE FROM a");
    }
  }

  @SideBySide
  @Test
  void theQueuesDiskAndTheSourcesWalAreFreed() {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      source.execute(TABLES);
      try (Replication replication =
          Replication.between(
              source, Servers.newDatabase(), cluster -> cluster.set("queue.rollover", "1MB"))) {
        replication.catchUp();
        // 600 MB through the queues. The values compress to almost nothing in both databases.
        for (int i = 0; i < 12; i++) {
          source.execute("UPDATE a SET v = repeat('%x', 100000) WHERE k <= 500".formatted(i));
        }
        Lsn written = replication.sourceLsn();
        replication.assertSame();
        File queue = replication.cluster().dataFolder("run").resolve("queue").toFile();
        eventually(() -> assertThat(bytesIn(queue)).isLessThan(250L << 20));
        eventually(
            () -> {
              source.execute("CHECKPOINT");
              assertThat(
                      Lsn.parse(
                              source.value(
                                  "SELECT restart_lsn FROM pg_replication_slots WHERE NOT temporary"))
                          .covers(written))
                  .isTrue();
            });
      }
    }
  }

  /** With {@link File}, which does not mind that files vanish meanwhile. */
  private static long bytesIn(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(ScaleTest::bytesIn).sum();
  }

  private static Replication start(UnaryOperator<LocalCluster.Builder> choices) {
    Database source = Servers.newDatabase();
    source.execute(TABLES);
    return Replication.between(source, Servers.newDatabase(), choices);
  }

  private static String each(int tables, String statement) {
    return IntStream.range(0, tables)
        .mapToObj(statement::formatted)
        .collect(Collectors.joining("; "));
  }
}
