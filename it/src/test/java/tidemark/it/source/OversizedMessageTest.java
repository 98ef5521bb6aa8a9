package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.node.bootstrap.setup.SchemaHistory;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.ZooKeeperSession;

/** Nothing that a user of the source writes is too large for capture to get past it. */
class OversizedMessageTest {
  /** The heap is small to keep the test short: a message fills all of it, and a row half. */
  private static final String HEAP = "-Xmx160m";

  private static final String SCHEMA =
      """
      CREATE FUNCTION megabytes(n int) RETURNS text LANGUAGE sql AS $$ SELECT repeat(repeat('x', 1024), n * 1024) $$;
      CREATE TABLE bystander (k serial PRIMARY KEY);
      CREATE TABLE copied (k int PRIMARY KEY, v text); INSERT INTO copied VALUES (1, megabytes(80));
      CREATE TABLE streamed (k int PRIMARY KEY, v text);
      DO $$ BEGIN
        EXECUTE format('CREATE TABLE wide (k int PRIMARY KEY, %s)', (
          SELECT string_agg(format('c%s text DEFAULT repeat(repeat(''x'', 1000), 2000)', n), ', ') FROM generate_series(1, 35) n));
      END $$
      """;

  @ParameterizedTest
  @ValueSource(strings = {"logical", "physical"})
  void aMessageIsDroppedAndARowClosesItsTable(String decoding) {
    // A server of its own: others' slots would have to decode all this too.
    try (Postgres server = Postgres.start(Map.of("fsync", "off"))) {
      Database source = server.createDatabase("source");
      source.execute(SCHEMA);
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              node -> Replication.continuing(node.jvmOption(HEAP).set("decoding", decoding)))) {
        replication.catchUp();
        assertClosed(replication, "copied", "A row takes 80 MB");
        source.execute("UPDATE copied SET v = 'short'");
        sendAHugeMessageIntoABacklog(replication);
        if (decoding.equals("logical")) {
          assertThat(replication.run().log()).contains("decoding a backlog");
        }
        sendHugeMessages(replication);
        sendALargeLogicalMessage(replication);
        sendHugeRows(replication);
      }
    }
  }

  private static void sendHugeMessages(Replication replication) {
    String forged =
        "(SELECT min(slot_name::text) FROM pg_replication_slots) || '_' || repeat('0', 64)";
    replication
        .source()
        .execute(
            "SELECT pg_logical_emit_message(false, megabytes(160), '')",
            "SELECT pg_logical_emit_message(true, %s, megabytes(160)); INSERT INTO bystander DEFAULT VALUES"
                .formatted(forged),
            "SELECT pg_logical_emit_message(true, %s, megabytes(1))".formatted(forged));
    assertGoesOn(replication);
  }

  /**
   * It comes first: decoders are not used if they would have to reread much more than they gain.
   */
  private static void sendAHugeMessageIntoABacklog(Replication replication) {
    replication.run().kill();
    replication
        .source()
        .execute(
            "SELECT pg_logical_emit_message(false, 'other', megabytes(160))",
            "INSERT INTO bystander DEFAULT VALUES");
    replication.run().restart();
    assertGoesOn(replication);
  }

  /** Tidemark's own logical messages can be large too, and must not be dropped. */
  private static void sendALargeLogicalMessage(Replication replication) {
    replication
        .source()
        .execute(
            """
            DO $$ BEGIN
              EXECUTE format('CREATE TYPE label AS ENUM (%s)',
                (SELECT string_agg(quote_literal(lpad(n::text, 60, '0')), ', ') FROM generate_series(1, 5000) n));
            END $$;
            CREATE TABLE labelled (v label PRIMARY KEY); INSERT INTO labelled VALUES (enum_last(NULL::label))
            """);
    replication.catchUp();
    assertThat(replication.replica().rows("SELECT v::text::int FROM labelled"))
        .containsExactly("5000");
  }

  private static void sendHugeRows(Replication replication) {
    replication
        .source()
        .execute(
            "INSERT INTO streamed VALUES (1, 'fine'), (2, megabytes(80))",
            "INSERT INTO wide (k) VALUES (1)");
    assertGoesOn(replication);
    assertClosed(replication, "streamed", "A row takes 80 MB");
    assertClosed(replication, "wide", "values of less than 2 MB");
    replication.source().execute("DELETE FROM streamed WHERE k = 2", "DELETE FROM wide");
    replication.awaitOpen();
    replication.assertSame();
  }

  private static void assertClosed(Replication replication, String table, String reason) {
    assertThat(refusal(replication.replica(), "TABLE " + table)).isEqualTo("40001");
    eventually(
        () ->
            assertThat(replication.cluster().status().toString())
                .contains("public." + table, reason));
  }

  private static void assertGoesOn(Replication replication) {
    replication.source().execute("INSERT INTO bystander DEFAULT VALUES");
    replication.catchUp();
    String rows = "TABLE bystander ORDER BY k";
    assertThat(replication.replica().rows(rows)).isEqualTo(replication.source().rows(rows));
  }

  /** Some channels may have the commit from the earlier attempt, with or without a barrier. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowIsJudgedByTheHeapThatCaptureHadWhenItWasWritten(
      boolean losesQueues, @TempDir Path folder) throws Exception {
    Path heap = Files.writeString(folder.resolve("heap"), "-Xmx400m");
    try (Postgres server = Postgres.start(Map.of("fsync", "off"))) {
      Database source = server.createDatabase("source");
      source.execute(
          "CREATE TABLE bystander (k serial PRIMARY KEY); CREATE TABLE wide (a text, b text, c text, k int PRIMARY KEY)");
      String insert = "INSERT INTO wide SELECT v, v, v, %d FROM repeat('x', 2000000) v";
      try (Replication replication =
          Replication.between(
              source,
              Servers.newDatabase(),
              node -> Replication.continuing(node.jvmOption("@" + heap)))) {
        replication.catchUp();
        try (OpenTransaction job = OpenTransaction.on(source, "BEGIN; " + insert.formatted(1))) {
          assertGoesOn(replication);
          String saved = "SELECT limits IS NOT NULL FROM tidemark_data.row_limits";
          eventually(() -> assertThat(replication.replica().value(saved)).isEqualTo("t"));
          replication.run().kill();
          job.execute("COMMIT");
        }
        if (losesQueues) {
          new Disk(replication.cluster().dataFolder("run")).erase();
        }

        Files.writeString(heap, HEAP);
        replication.run().restart();
        eventually(() -> assertThat(replication.run().log()).contains("capture had a larger one"));
        replication.run().kill();
        Files.writeString(heap, "-Xmx400m");
        replication.run().restart();
        assertGoesOn(replication);
        assertThat(replication.replica().rows("SELECT k FROM wide")).containsExactly("1");

        replication.run().kill();
        Files.writeString(heap, HEAP);
        replication.run().restart();
        source.execute(insert.formatted(2));
        assertGoesOn(replication);
        assertClosed(replication, "wide", "values of less than 2 MB");
      }
    }
  }

  /** The next attempt, and a rebuilt copy, would start from a catalog that no copy has. */
  @Test
  void aLargerHeapAgreesWithACatalogWhoseFramesWereNeverQueued(@TempDir Path folder)
      throws Exception {
    Path heap = Files.writeString(folder.resolve("heap"), HEAP);
    Database source = Servers.newDatabase();
    source.execute(
        "CREATE TABLE bystander (k serial PRIMARY KEY); CREATE TABLE wide (a text, b text, c text, k int PRIMARY KEY)");
    ClusterShape shape = ClusterShape.parse("coordination,capture+gate+apply,queue");
    try (Replication replication =
            Replication.between(
                source,
                Servers.newDatabase(),
                usual -> Replication.continuing(usual.shape(shape).jvmOption("@" + heap)));
        ZooKeeperSession zooKeeper = new ZooKeeperSession(replication.cluster().config())) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      assertGoesOn(replication);
      zooKeeper.awaitConnection();
      SchemaHistory history = new SchemaHistory(zooKeeper, Setup.await(zooKeeper));

      cluster.node("queue1").kill();
      source.execute("INSERT INTO wide SELECT v, v, v, 1 FROM repeat('x', 2000000) v");
      eventually(() -> assertThat(history.at(Lsn.MAX).closed()).isNotEmpty());
      cluster.node("capture1").kill();
      Files.writeString(heap, "-Xmx400m");
      cluster.node("queue1").restart();
      cluster.node("capture1").restart();

      assertGoesOn(replication);
      eventually(() -> assertThat(history.at(Lsn.MAX).closed()).isEmpty());
      assertGoesOn(replication);
      assertThat(replication.replica().rows("SELECT k FROM wide")).containsExactly("1");
    }
  }
}
