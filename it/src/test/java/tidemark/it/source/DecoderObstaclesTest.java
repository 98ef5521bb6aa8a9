package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.PhysicalDecodingTest.awaitPhysical;
import static tidemark.it.source.PhysicalDecodingTest.decoding;
import static tidemark.it.source.PhysicalDecodingTest.start;
import static tidemark.it.source.Sources.OURS;
import static tidemark.it.source.Sources.TABLE;
import static tidemark.it.source.Sources.createSource;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.SteadyWriter;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Wait;
import tidemark.node.io.source.physical.StoredCatalogs;

/** What gets in the way of a decoder's start, and of its audit. */
class DecoderObstaclesTest {
  /** The slot passes the TRUNCATE's records after the catalogs were read without it. */
  @SideBySide
  @Test
  void aTableThatGetsANewFileWhileTheDecoderPreparesKeepsGettingItsRows()
      throws IOException, SQLException {
    CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
    AtomicBoolean hasReadCatalogs = new AtomicBoolean();
    try (Postgres server = Servers.small(Version.V18);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source = createSource(server, TABLE + "; CREATE TABLE other (k serial PRIMARY KEY)");
      try (Replication replication = start(new Database(proxy.port(), Sources.NAME))) {
        awaitPhysical(replication);
        try (OpenTransaction job = OpenTransaction.on(source, "BEGIN; TRUNCATE t")) {
          String hasPassed = "SELECT restart_lsn >= '" + replication.sourceLsn() + "'" + OURS;
          source.execute("CHECKPOINT");
          try (OpenTransaction unused =
              OpenTransaction.on(source, "BEGIN; INSERT INTO other DEFAULT VALUES")) {
            replication.run().kill();
            PathUtils.delete(
                replication.cluster().dataFolder("run").resolve(StoredCatalogs.FOLDER));
            proxy.observe(
                (client, request) -> {
                  if (request.contains("FETCH") && request.contains("catalog_")) {
                    hasReadCatalogs.set(true);
                    mayGoOn.join();
                  }
                });
            replication.run().restart();
            eventually(() -> assertThat(hasReadCatalogs).isTrue());
            job.execute("COMMIT");
            eventually(
                () -> {
                  source.execute(
                      "SELECT pg_log_standby_snapshot()", "INSERT INTO other DEFAULT VALUES");
                  assertThat(source.value(hasPassed)).isEqualTo("t");
                });
            mayGoOn.complete(null);
            awaitPhysical(replication);
          }
        }
        replication.assertSameAfter("INSERT INTO t SELECT generate_series(1, 30000)");
      } finally {
        mayGoOn.complete(null);
      }
    }
  }

  @SideBySide
  @Test
  void aCaptureThatFreezesAmidAnAuditHoldsUpNoIndexBuild() throws IOException {
    AtomicBoolean isFrozen = new AtomicBoolean();
    try (Postgres server = Servers.small(Version.V18);
        RewritingProxy proxy = new RewritingProxy(server.port())) {
      Database source = createSource(server, "CREATE TABLE t (k serial PRIMARY KEY)");
      // The socket buffers of the loopback device would take all of a real sample.
      proxy.replace("SELECT lsn::text, data", "SELECT lpad('',999999)");
      try (Replication replication = start(new Database(proxy.port(), Sources.NAME))) {
        proxy.observe(
            (client, request) -> {
              if (request.contains("SELECT lsn::text, data") && !isFrozen.get()) {
                replication.run().pause();
                isFrozen.set(true);
              }
            });
        try (SteadyWriter unused =
            new SteadyWriter(
                source,
                Duration.ofMillis(20),
                random -> "INSERT INTO t SELECT FROM generate_series(1, 50)")) {
          eventually(() -> assertThat(isFrozen).isTrue());
        }
        source.execute(
            "SET statement_timeout = " + Replication.TIMEOUT.toMillis(),
            "CREATE INDEX CONCURRENTLY ON t (k)");
        proxy.stopReplacing("SELECT lsn::text, data");
        replication.run().restart();
        replication.assertSame();
      }
    }
  }

  /** Each advance would reread all the WAL since that transaction began. */
  @SideBySide
  @Test
  void theSlotRestsWhileAnotherDatabasesTransactionHoldsItBack() throws SQLException {
    try (Postgres server = Servers.small(Version.V18);
        Replication replication =
            start(createSource(server, "CREATE TABLE t (k serial PRIMARY KEY)"))) {
      Database source = replication.source();
      awaitPhysical(replication);
      try (OpenTransaction idle =
          OpenTransaction.on(server.database("postgres"), "BEGIN; CREATE TABLE noise ()")) {
        for (int segment = 0; segment < 6; segment++) {
          source.execute("INSERT INTO t DEFAULT VALUES", "SELECT pg_switch_wal()");
        }
        replication.awaitRows(
            source, "SELECT confirmed_flush_lsn - restart_lsn > 2 ^ 26" + OURS, "t");
        eventually(
            () -> {
              String confirmed = source.value("SELECT confirmed_flush_lsn" + OURS);
              // Longer than any pause between two advances.
              for (int second = 0; second < 7; second++) {
                source.execute("INSERT INTO t DEFAULT VALUES", "SELECT pg_sleep(1)");
                assertThat(source.value("SELECT confirmed_flush_lsn" + OURS)).isEqualTo(confirmed);
              }
            });
        replication.assertSame();
        idle.execute("COMMIT");
      }
      String hasPassed = "SELECT restart_lsn >= '" + replication.sourceLsn() + "'" + OURS;
      eventually(
          () -> {
            source.execute("SELECT pg_log_standby_snapshot()", "INSERT INTO t DEFAULT VALUES");
            assertThat(source.value(hasPassed)).isEqualTo("t");
          });
    }
  }

  /** Only {@code pgoutput} sends what the writers wrote before their table was published. */
  @SideBySide
  @Test
  void theAuditLeavesOutWhatWasOpenWhileItsTableWasSelected() throws SQLException {
    String insert = "BEGIN; INSERT INTO events DEFAULT VALUES";
    try (Postgres server = Servers.small(Version.V18);
        Replication replication =
            Replication.between(
                createSource(server, TABLE + "; CREATE TABLE events (k serial PRIMARY KEY)"),
                Servers.newDatabase(),
                cluster ->
                    cluster.set("decoding", "physical").set("exclude", "[\"public.events\"]"))) {
      Database source = replication.source();
      awaitPhysical(replication);
      try (OpenTransaction earlier = OpenTransaction.on(source, insert)) {
        replication.cluster().set("exclude", "[]");
        eventually(
            () ->
                assertThat(Replication.refusal(replication.replica(), "TABLE events"))
                    .isEqualTo("40001"));
        Wait.sleep(Duration.ofSeconds(3)); // The resync now waits for that writer alone.
        try (OpenTransaction writer = OpenTransaction.on(source, insert)) {
          earlier.execute("COMMIT");
          Wait.sleep(Duration.ofSeconds(8)); // The table is published, and a new sample begins.
          source.execute("INSERT INTO events DEFAULT VALUES");
          writer.execute("COMMIT");
        }
      }
      String hasPassed = "SELECT confirmed_flush_lsn >= '" + replication.sourceLsn() + "'" + OURS;
      replication.awaitRows(source, hasPassed, "t");
      assertThat(replication.run().log()).doesNotContain("output differed");
      replication.awaitOpen();
      replication.assertSame();
    }
  }

  /** Its type passes for pgvector's, which these servers lack. */
  @SideBySide
  @Test
  void anUnusedExtensionWithoutItsLibraryLeavesTheWalsenderAtWork() {
    Database source = Servers.newDatabase();
    source.execute(
        TABLE,
        "CREATE EXTENSION ltree",
        "UPDATE pg_proc SET probin = '$libdir/vector', prosrc = replace(prosrc, 'ltree', 'vector') WHERE proname IN ('ltree_in', 'ltree_out')");
    try (Replication replication =
        Replication.between(
            source, Servers.newDatabase(), cluster -> cluster.set("decoding", "auto"))) {
      replication.catchUp();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
      eventually(
          () ->
              assertThat(decoding(replication).path("reason").asText())
                  .contains("could not access file"));
    }
  }

  @SideBySide
  @Test
  void aPromotedSourceIsFollowedWithoutItsHistoryFile() throws IOException {
    try (PrimaryAndStandby servers = new PrimaryAndStandby(Version.V18, TABLE, "")) {
      servers.promote();
      servers.address().execute("CHECKPOINT");
      try (Replication replication =
          Replication.between(servers.address(), Servers.newDatabase())) {
        replication.catchUp();
        replication.assertSameAfter("INSERT INTO t VALUES (2)");
        Files.delete(servers.standby.dataFolder().resolve("pg_wal/00000002.history"));
        replication.run().restart();
        replication.assertSameAfter("INSERT INTO t VALUES (3)");
      }
    }
  }

  @SideBySide
  @Test
  void checkCountsTheFreeWalsenders() {
    try (Postgres server = Postgres.start(Map.of("max_wal_senders", "2"));
        Scratch scratch = Scratch.create("check")) {
      List<String> check =
          List.of(
              "check",
              "--source=" + createSource(server, TABLE).uri(),
              "--replica=" + Servers.newDatabase().uri());
      assertThat(finish(Commands.start(scratch, "check", check), 0))
          .contains("Decoder logical", "max_wal_senders leaves 2 free");
    }
  }
}
