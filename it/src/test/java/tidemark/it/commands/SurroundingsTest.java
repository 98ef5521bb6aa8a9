package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Jvm;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.node.command.cli.Tidemark;

/** What Tidemark finds on its machine and its servers is named or waited out, and ends nothing. */
class SurroundingsTest {
  private static final String TABLE = "CREATE TABLE t (k int PRIMARY KEY, v text)";

  @SideBySide
  @Test
  void checkNamesWhatWouldGetInTheWayAlsoFromATimeZoneThatOnlyJavaKnows() throws SQLException {
    try (Postgres server = Postgres.start(Map.of("max_prepared_transactions", "1"));
        Scratch scratch = Scratch.create("check")) {
      Database source = server.createDatabase("source");
      source.execute(
          TABLE,
          "CREATE EXTENSION pg_trgm; CREATE INDEX ON t USING gin (v gin_trgm_ops)",
          "CREATE TABLE outbox (); ALTER EXTENSION pg_trgm ADD TABLE outbox");
      server
          .database("postgres")
          .execute(
              "BEGIN; CREATE TABLE u (); PREPARE TRANSACTION 'forgotten'", "SELECT pg_sleep(1)");
      List<String> command =
          Jvm.command(
              List.of("-Duser.timezone=IST"),
              Tidemark.class.getName(),
              List.of(
                  "check", "--source=" + source.uri(), "--replica=" + Servers.newDatabase().uri()));

      try (OpenTransaction patroni = OpenTransaction.on(source, "BEGIN")) {
        patroni.execute("SET application_name = 'Patroni heartbeat'");

        assertThat(Commands.finish(ChildProcess.start(scratch, "check", command), 0))
            .contains("'forgotten' was prepared in the database postgres", "public.outbox")
            .contains("public.t (pg_trgm)", "ignore_slots");
      }
    }
  }

  @SideBySide
  @Test
  void anExtensionAndOneThatItRequiresKeepTheirOwnSchemas() {
    try (Replication replication = Replication.of(TABLE)) {
      replication.catchUp();

      replication.assertSameAfter(
          "CREATE EXTENSION cube; CREATE SCHEMA geo; CREATE EXTENSION earthdistance SCHEMA geo",
          "CREATE TABLE places (k int PRIMARY KEY, at geo.earth); INSERT INTO places VALUES (1)");

      String schemas = "SELECT extname, extnamespace::regnamespace FROM pg_extension ORDER BY 1";
      assertThat(replication.replica().rows(schemas)).isEqualTo(replication.source().rows(schemas));
    }
  }

  /**
   * A file that cannot be written stands for the full disk, and an idle session for the dead one.
   */
  @SideBySide
  @Test
  void runWaitsForItsDiskAndIsNotStoppedByItsOwnDeadSessions() throws IOException, SQLException {
    try (Replication replication = Replication.of(TABLE)) {
      replication.catchUp();
      replication.run().kill();
      Path folder = replication.cluster().dataFolder("run");
      PathUtils.cleanDirectory(folder);
      Path obstacle = Files.createDirectories(folder.resolve("run.json.new/in the way"));

      try (OpenTransaction dead = OpenTransaction.on(replication.replica(), "BEGIN")) {
        dead.execute("COMMIT; SET application_name = 'tidemark publish'");
        replication.run().restart();
        eventually(() -> assertThat(replication.run().log()).contains("waiting for room"));
        Files.delete(obstacle);

        replication.assertSameAfter("INSERT INTO t VALUES (1)");
      }
    }
  }
}
