package tidemark.it.source;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.source.Sources.OURS;
import static tidemark.it.source.Sources.createSource;
import static tidemark.it.source.Sources.withoutDataDirectory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Pairing;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Transfers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Postgres.Version;
import tidemark.lab.rig.Wait;

/** A source that shuts down or crashes is followed again when it is back. */
class SourceFaultsTest {

  @SideBySide
  @ParameterizedTest
  @EnumSource(names = {"OLD_TO_NEW", "NEW_TO_OLD_SHARDS"})
  void aRestartAndACrashThatLosesCommitsAndSetsTheSlotBack(Pairing pairing) throws IOException {
    try (Postgres server = Postgres.start(pairing.from, Map.of("synchronous_commit", "off"));
        Pairing.Running running = pairing.start(createSource(server, Transfers.SCHEMA))) {
      Replication replication = running.replication();
      Database source = replication.source();
      try (Transfers load = new Transfers(replication)) {
        load.awaitProgress();
        server.stop();
        server.restart();
        load.awaitProgress();

        Path state = Path.of("pg_replslot", source.value("SELECT slot_name" + OURS), "state");
        byte[] earlier = Files.readAllBytes(server.dataFolder().resolve(state));
        Lsn then = replication.sourceLsn();
        eventually(() -> assertThat(released(source)).isGreaterThan(then));
        replication.run().pause();
        server.kill();
        Files.write(server.dataFolder().resolve(state), earlier);
        server.restart();
        assertThat(released(source)).isLessThan(then);
        replication.run().resume();
        load.awaitProgress();

        server.restart();
        load.awaitProgress();
        withoutDataDirectory(replication, "following the source's WAL");
        load.awaitProgress();
      }
      replication.assertSame();
    }
  }

  /** PostgreSQL sends such a commit only once, so missing it on a second reading is no fork. */
  @SideBySide
  @Test
  void aCrashAfterAStreamedTransactionThatCommittedNothing() throws IOException, SQLException {
    try (Postgres server = Postgres.start(Version.V15, Map.of());
        Replication replication =
            Pairing.OLD_TO_NEW
                .start(createSource(server, "CREATE TABLE t (k int PRIMARY KEY, v text)"))
                .replication()) {
      Database source = replication.source();
      replication.catchUp();
      Path state = Path.of("pg_replslot", source.value("SELECT slot_name" + OURS), "state");
      byte[] earlier = Files.readAllBytes(server.dataFolder().resolve(state));
      try (Connection connection = source.connect();
          Statement large = connection.createStatement()) {
        large.execute(
            "BEGIN; SAVEPOINT s; INSERT INTO t SELECT generate_series(10, 20000), repeat('x', 1000)");
        replication.assertSameAfter("INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)");
        // Long enough for the second of those to be noted as the place to read again from.
        Wait.sleep(Duration.ofSeconds(6));
        large.execute("ROLLBACK TO s; COMMIT");
      }
      replication.catchUp();
      server.kill();
      Files.write(server.dataFolder().resolve(state), earlier);
      server.restart();
      replication.assertSameAfter("INSERT INTO t VALUES (3)");
    }
  }

  @SideBySide
  @ParameterizedTest
  @EnumSource
  void theSourceCanShutDownWhileCaptureIsThrottled(Version version) {
    try (Postgres server = Postgres.start(version, Map.of());
        Postgres replica = Postgres.start();
        Replication replication =
            Replication.between(
                createSource(server, "CREATE TABLE t (k int PRIMARY KEY, v text)"),
                replica.createDatabase("replica"),
                usual -> usual.set("queue.cap", "1MB"))) {
      replication.catchUp();
      replica.stop();
      replication
          .source()
          .execute(
              "DO $$ BEGIN FOR i IN 1..400 LOOP INSERT INTO t VALUES (i, repeat('x', 100000)); COMMIT; END LOOP; END $$");
      eventually(() -> assertThat(replication.run().log()).contains("capture is throttled"));
      server.stop();
      assertThat(server.log()).contains("database system is shut down");
      server.restart();
      replica.restart();
      replication.assertSame();
    }
  }

  private static Lsn released(Database source) {
    return Lsn.parse(source.value("SELECT confirmed_flush_lsn" + OURS));
  }

  /** A lock stands in for WAL that takes long to decode, as that of very many savepoints does. */
  @SideBySide
  @Test
  void aWalsenderThatIsSilentWhileItWorksIsKept() throws SQLException {
    try (Postgres server = Postgres.start();
        Replication replication =
            Replication.between(
                createSource(
                    server,
                    "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (k int PRIMARY KEY, v mood)"),
                Servers.newDatabase(),
                Replication::logical)) {
      Database source = replication.source();
      replication.catchUp();
      String walsender = awaitWalsender(replication);
      try (OpenTransaction writer =
              OpenTransaction.on(source, "BEGIN; INSERT INTO t VALUES (1, 'calm')");
          OpenTransaction blocker = OpenTransaction.on(source, "BEGIN; LOCK pg_enum")) {
        writer.execute("COMMIT");
        String waits = "SELECT wait_event_type FROM pg_stat_get_activity(" + walsender + ")";
        eventually(() -> assertThat(source.value(waits)).isEqualTo("Lock"));
        Wait.sleep(Duration.ofSeconds(35));
        blocker.execute("COMMIT");
      }

      replication.assertSame();
      assertThat(source.value("SELECT active_pid" + OURS)).isEqualTo(walsender);
    }
  }

  @SideBySide
  @Test
  void aWalsenderThatIsSilentWithoutWorkIsGivenUp() throws Exception {
    try (Postgres server = Postgres.start();
        Replication replication =
            Replication.between(
                createSource(server, "CREATE TABLE t (k int PRIMARY KEY)"),
                Servers.newDatabase(),
                Replication::logical)) {
      Database source = replication.source();
      replication.catchUp();
      String walsender = awaitWalsender(replication);
      String waits = "SELECT wait_event_type FROM pg_stat_get_activity(" + walsender + ")";
      try {
        eventually(
            () -> {
              signal("CONT", walsender);
              signal("STOP", walsender);
              assertThat(source.value(waits)).isEqualTo("Client");
            });
        eventually(() -> assertThat(replication.run().log()).contains("walsender does not answer"));
      } finally {
        signal("CONT", walsender);
      }
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
    }
  }

  /** The initial sync may be all that a replica has needed to catch up. */
  private static String awaitWalsender(Replication replication) {
    replication.assertSameAfter("INSERT INTO t VALUES (0)");
    return replication.source().value("SELECT active_pid" + OURS);
  }

  private static void signal(String name, String pid) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor();
  }
}
