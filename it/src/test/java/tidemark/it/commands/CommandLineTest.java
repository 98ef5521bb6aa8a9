package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;

/** Mistakes are explained, all at once, before anything is changed. */
class CommandLineTest {
  private static final String SECRET = "hunter2";
  private static final String TABLE =
      "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)";
  private static final String OBJECTS_SCHEMA =
      """
      SELECT nspname FROM pg_namespace WHERE nspname ~ '^tidemark'
      UNION ALL SELECT pubname FROM pg_publication UNION ALL SELECT evtname FROM pg_event_trigger
      UNION ALL SELECT slot_name FROM pg_replication_slots WHERE database = current_database()
      """;

  @SideBySide
  @Test
  void everyProblemOfBothDatabasesIsReportedWithItsFix() {
    try (Postgres server = Postgres.start(Map.of("wal_level", "replica"))) {
      Database source = server.createDatabase("source");
      Database replica = server.createDatabase("replica");
      source.execute(
          "CREATE TABLE reserved (_tm_to int)",
          "CREATE TABLE ours (_tm_key int PRIMARY KEY)",
          "CREATE TABLE parted (k int PRIMARY KEY) PARTITION BY RANGE (k)",
          "CREATE UNLOGGED TABLE fleeting PARTITION OF parted DEFAULT",
          "CREATE TABLE computed (k int, v int GENERATED ALWAYS AS (k) VIRTUAL)");
      replica.execute("CREATE TABLE precious (v int)");
      String said = refused("run", "--source", source.uri(), "--replica", replica.uri());
      assertThat(said)
          .contains(
              "wal_level = logical",
              "public.reserved",
              "public.ours",
              "public.fleeting",
              "public.computed",
              "not empty",
              "public.precious");
      assertThat(said.lines().filter(line -> line.startsWith("ERROR: "))).hasSize(6);
      assertThat(said.lines().filter(line -> line.startsWith("HINT: "))).hasSize(6);
      assertThat(source.rows(OBJECTS_SCHEMA)).isEmpty();
      assertThat(replica.rows(OBJECTS_SCHEMA)).isEmpty();
    }
  }

  @SideBySide
  @Test
  void aWrongPasswordDatabaseOrPortIsNamed() throws IOException {
    try (Postgres server = Postgres.start()) {
      server.database("postgres").execute("CREATE ROLE guest LOGIN PASSWORD 'right'");
      Files.writeString(
          server.dataFolder().resolve("pg_hba.conf"),
          "host all guest all scram-sha-256\nhost all all all trust\n");
      server.stop();
      server.restart();
      String guest = "postgresql://guest:%s@127.0.0.1:" + server.port() + "/postgres";
      assertThat(
              refused(
                  "run",
                  "--source",
                  guest.formatted(SECRET),
                  "--replica",
                  server.database("absent").uri()))
          .contains(
              "cannot use the source",
              "right password",
              "cannot use the replica",
              "CREATE DATABASE \"absent\"");
      assertThat(
              refused(
                  "run",
                  "--source",
                  guest.formatted("right"),
                  "--replica",
                  "postgresql://u:" + SECRET + "@127.0.0.1:1/db"))
          .contains("not a superuser", "cannot use the replica", "Check the host and port");
    }
  }

  @SideBySide
  @Test
  void mistakesInFlagsAndFileAreReportedTogether(@TempDir Path folder) throws IOException {
    Path file =
        Files.writeString(folder.resolve("t.toml"), "chanels = 4\n\n[queue]\ncap = \"lots\"\n");
    assertThat(
            refused(
                "run",
                "--source",
                "mysql://u:" + SECRET + "@host/db",
                "--channels",
                "1001",
                "--config",
                file.toString()))
        .contains(
            "source URI is not valid",
            "no replica is given",
            "--channels",
            "line 1: unknown key \"chanels\"",
            "line 4");
  }

  @SideBySide
  @Test
  void aUriWithoutItsOptionDoesNotShowItsPassword() {
    assertThat(refused("run", "postgresql://u:" + SECRET + "@host/db"))
        .contains("@host/db", "--source");
  }

  @SideBySide
  @Test
  void aDatabaseCannotBeItsOwnReplica() {
    Database database = Servers.newDatabase();
    assertThat(refused("run", "--source", database.uri(), "--replica", database.uri()))
        .contains("same database");
    assertThat(database.rows(OBJECTS_SCHEMA)).isEmpty();
  }

  @SideBySide
  @Test
  void aSecondRunIsRefusedAndTheFirstGoesOn() {
    try (Replication first = Replication.of(TABLE)) {
      first.catchUp();
      String config = "--config=" + first.cluster().configFile();
      assertThat(refused("run", config, "--data-dir=" + first.cluster().dataFolder("run")))
          .contains("is in use");
      assertThat(refused("run", config)).contains("another Tidemark");
      first.assertSameAfter("INSERT INTO t VALUES (2)");
      assertThat(first.run().stop()).isZero();
      assertThat(refused("run", config, "--channels=3", "--source=" + Servers.newDatabase().uri()))
          .contains("number of channels cannot change", "source is not the one");
    }
  }

  @SideBySide
  @Test
  void aSecondRunIsRefusedWhileTheFirstIsStillPreparing() throws SQLException {
    try (Postgres server = Postgres.start();
        Connection connection = server.database("postgres").connect();
        Statement open = connection.createStatement()) {
      Database source = server.createDatabase("source");
      source.execute(TABLE);
      open.execute("BEGIN; SELECT pg_current_xact_id()");
      try (Replication first = Replication.between(source, Servers.newDatabase())) {
        eventually(() -> assertThat(first.run().log()).contains("has started"));
        eventually(
            () -> assertThat(first.cluster().status().toString()).contains("open transactions"));
        assertThat(refusal(first.replica(), "SELECT tidemark.consistent_lsn()")).isEqualTo("40001");
        assertThat(refused("run", "--config=" + first.cluster().configFile()))
            .contains("another Tidemark");
        open.execute("COMMIT");
        first.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void statusAnswersUpOrDownAndDestroyLeavesTheSourceClean() {
    try (Replication replication = Replication.of(TABLE)) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      assertThat(outcome(cluster.command("status"), 0)).contains("Consistent at", "public.t");
      assertThat(outcome(cluster.command("destroy", "--yes"), 1)).contains("Stop it first");
      assertThat(replication.run().stop()).isZero();
      assertThat(outcome(cluster.command("status"), 1))
          .contains(cluster.consistentLsn().orElseThrow().toString(), "not running");
      assertThat(outcome(cluster.command("destroy"), 1)).contains("nothing was removed");
      assertThat(replication.source().rows(OBJECTS_SCHEMA)).isNotEmpty();

      String elsewhere = "--replica=" + Servers.newDatabase().uri();
      assertThat(outcome(cluster.command("run", "--config=" + cluster.configFile(), elsewhere), 2))
          .contains("tidemark destroy");
      outcome(cluster.command("destroy", "--yes"), 0);
      assertThat(replication.source().rows(OBJECTS_SCHEMA)).isEmpty();
      assertThat(cluster.dataFolder("run")).isEmptyDirectory();
      assertThat(replication.replica().rows("TABLE t")).containsExactly("1");
      assertThat(outcome(cluster.command("status"), 2)).contains("found no replicator");
      assertThat(refused("run", "--config=" + cluster.configFile()))
          .contains("tidemark resync --all");
    }
  }

  /**
   * Runs a command that must end with exit code 2 and leave no data directory. Returns its output.
   */
  private static String refused(String... arguments) {
    try (Scratch scratch = Scratch.create("command")) {
      String said = outcome(Commands.start(scratch, "tidemark", List.of(arguments)), 2);
      assertThat(scratch.folder().resolve("tidemark-data")).doesNotExist();
      return said;
    }
  }

  private static String outcome(ChildProcess command, int exitCode) {
    String said = finish(command, exitCode);
    assertThat(said).doesNotContain("\tat ", "Exception", SECRET);
    return said;
  }
}
