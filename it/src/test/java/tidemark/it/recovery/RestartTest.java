package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.fixture.Replication.refusal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Logins;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.it.fixture.Transfers;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.OrdinaryReader;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Wait;

/** Whatever is stopped, and whenever, replication resumes with nothing lost or doubled. */
@StartsEarly
class RestartTest {
  @SideBySide
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void runIsKilledWhileItStartsCopiesAndFollows(int seed) {
    Random random = new Random(seed);
    try (Replication replication = Replication.of(Transfers.SCHEMA)) {
      ChildProcess run = replication.run();
      try (Transfers load = new Transfers(replication)) {
        for (String phase :
            List.of(
                "has started as", "creating a replication slot", "copying 3 tables", "copied ")) {
          int seen = run.log().length();
          // A kill that came late may have let the initial sync finish, and then it is not
          // repeated.
          Wait.until(
              TIMEOUT,
              () -> Stream.of(phase, "following").anyMatch(run.log().substring(seen)::contains));
          Wait.sleep(Duration.ofMillis(random.nextInt(80)));
          run.restart();
        }
        for (int round = 0; round < 2; round++) {
          load.awaitProgress();
          run.restart();
          Wait.sleep(Duration.ofMillis(random.nextInt(4000)));
          run.restart();
        }
        load.awaitProgress();
      }
      replication.assertSame();
      assertThat(
              replication
                  .source()
                  .rows(
                      "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND slot_name !~ '_second_'"))
          .hasSize(1)
          .isEqualTo(
              replication
                  .source()
                  .rows(
                      "SELECT DISTINCT substring(pubname FROM '^tidemark_[0-9a-f]+_[0-9]+') FROM pg_publication"));
    }
  }

  @SideBySide
  @Test
  void aRemovedDataDirectoryIsRebuiltFromTheSource() throws IOException {
    try (Replication replication = Replication.of(Transfers.SCHEMA)) {
      try (Transfers load = new Transfers(replication)) {
        load.awaitProgress();
        replication.run().kill();
        PathUtils.delete(replication.cluster().dataFolder("run"));
        replication.run().restart();
        load.awaitProgress();
        assertThat(replication.run().stop()).isZero();
        replication.run().restart();
        load.awaitProgress();
      }
      replication.assertSame();
      assertThat(replication.run().log())
          .containsOnlyOnce("copying 3 tables")
          .doesNotContain("\tat ");
    }
  }

  @SideBySide
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSourceShutsDownAndCrashesWhileTidemarkIsAttached(boolean replicaInSameServer) {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      Database replica =
          replicaInSameServer ? server.createDatabase("replica") : Servers.newDatabase();
      source.execute(Transfers.SCHEMA);
      // Other tests' nodes see two processors, and so have only one thread for the queues.
      try (Replication replication =
          Replication.between(
              source, replica, cluster -> cluster.jvmOption("-XX:ActiveProcessorCount=16"))) {
        try (Transfers load = new Transfers(replication)) {
          load.awaitProgress();
          server.stop();
          server.restart();
          load.awaitProgress();
          server.restart();
          load.awaitProgress();
        }
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aRestartedOrRestoredReplicaRefusesUntilItIsProved() throws IOException, SQLException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY); CREATE VIEW rates AS SELECT 1 AS rate");
    source.execute("CREATE FUNCTION fee() RETURNS int RETURN 1");
    try (Postgres server = Postgres.start();
        Scratch backup = Scratch.create("backup");
        Replication replication = Replication.between(source, server.createDatabase("replica"))) {
      Database replica = replication.replica();
      replication.assertSame();
      replication.awaitRows(replica, "TABLE rates", "1");
      replication.run().kill();
      server.stop();
      copy(backup, server.dataFolder(), backup.folder().resolve("data"));
      server.restart();
      assertThat(refusal(replica, "SELECT FROM t WHERE k = 404")).isEqualTo("40001");
      assertThat(refusal(replica, "SELECT tidemark.consistent_lsn()")).isEqualTo("40001");
      assertThat(refusal(replica, "TABLE rates")).isEqualTo("40001");
      assertThat(refusal(replica, "SELECT FROM rates WHERE rate = 2")).isEqualTo("40001");
      if (Postgres.Version.DEFAULT.major() >= 17) { // No earlier release has a trigger on logins.
        assertThat(Logins.once(OrdinaryReader.ROLE, replica, "SELECT fee()")).isEqualTo("40001");
      }
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      assertThat(Logins.once(OrdinaryReader.ROLE, replica, "SELECT fee()")).isEqualTo("1");

      server.stop();
      PathUtils.delete(server.dataFolder());
      copy(backup, backup.folder().resolve("data"), server.dataFolder());
      server.restart();
      eventually(() -> assertThat(replication.cluster().consistentLsn()).isPresent());
      assertThat(replica.rows("TABLE t")).containsExactly("1");
    }
  }

  @SideBySide
  @Test
  void anInitialSyncThatStartsOverTakesTheTypesAsTheyAreThen() {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      source.execute("CREATE TYPE mood AS ENUM ('good')", "CREATE TABLE t (m mood PRIMARY KEY)");
      Database replica = server.createDatabase("replica");
      // Lets the initial sync create its type and view, and then makes it fail each time.
      replica.execute(
          "CREATE FUNCTION fail() RETURNS event_trigger LANGUAGE plpgsql AS"
              + " $$ BEGIN IF to_regclass('public.t') IS NOT NULL THEN RAISE 'no index'; END IF; END $$",
          "CREATE EVENT TRIGGER fail ON ddl_command_start WHEN TAG IN ('CREATE INDEX') EXECUTE FUNCTION fail()");
      try (Replication replication = Replication.between(source, replica)) {
        eventually(() -> assertThat(refusal(replica, "TABLE t")).isEqualTo("40001"));
        assertThat(refusal(replica, "SELECT tidemark.consistent_lsn()")).isEqualTo("40001");
        source.execute("ALTER TYPE mood ADD VALUE 'bad'", "INSERT INTO t VALUES ('bad')");
        String attempt = replica.value("SELECT attempt FROM tidemark_data.setup");
        eventually(
            () ->
                assertThat(replica.value("SELECT attempt FROM tidemark_data.setup"))
                    .isNotEqualTo(attempt));
        replica.execute("DROP EVENT TRIGGER fail");
        replication.assertSame();
      }
    }
  }

  @SideBySide
  @Test
  void aQueueWhoseFirstStartWasCutShortStartsAnew() throws IOException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)")) {
      replication.catchUp();
      replication.run().kill();
      // As after a kill between BookKeeper's marking its folders and its telling ZooKeeper.
      try (Stream<Path> all = Files.walk(replication.cluster().dataFolder("run"))) {
        for (Path file :
            all.filter(Files::isRegularFile).filter(f -> !f.endsWith("VERSION")).toList()) {
          Files.delete(file);
        }
      }
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
    }
  }

  @SideBySide
  @Test
  void theDataDirectoryMayBeSpelledAnyWayButNotBeMoved() throws IOException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)");
        Scratch scratch = Scratch.create("run")) {
      replication.catchUp();
      replication.run().kill();
      Path folder = replication.cluster().dataFolder("run");
      Files.createSymbolicLink(scratch.folder().resolve("tidemark-data"), folder);
      List<String> arguments =
          List.of(
              "run", "--config=" + replication.cluster().configFile(), "--data-dir=tidemark-data");
      ChildProcess run = Commands.start(scratch, "run", arguments);
      replication.source().execute("INSERT INTO t VALUES (1)");
      eventually(() -> assertThat(replication.replica().rows("TABLE t")).hasSize(1));
      run.kill();
      Files.delete(scratch.folder().resolve("tidemark-data"));
      Files.move(folder, scratch.folder().resolve("tidemark-data"));
      run.restart();
      assertThat(finish(run, 2)).contains("has been moved");
    }
  }

  private static void copy(Scratch scratch, Path from, Path to) {
    ChildProcess copy =
        ChildProcess.start(scratch, "cp", List.of("cp", "-a", from.toString(), to.toString()));
    finish(copy, 0);
  }
}
