package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;

/** A server comes back from a backup that is older than its switchover. */
class RestoredAfterSwitchoverTest {
  private static final Postgres.Version VERSION = Postgres.Version.DEFAULT;

  @SideBySide
  @Test
  void aResyncDoesNotTakeAReplicaForItsSource() {
    try (Drill drill = new Drill(VERSION, VERSION)) {
      switchOverAndRestore(drill, drill.second());

      assertThat(finish(drill.cluster().command("resync", "--all", "--yes", "--no-wait"), 1))
          .contains("the source is a replica of this Tidemark");
      assertThat(drill.first().value("SELECT requested FROM tidemark_data.full_resync"))
          .isEqualTo("f");
    }
  }

  @SideBySide
  @Test
  void theOldSourceIsClosed() {
    try (Drill drill = new Drill(VERSION, VERSION)) {
      switchOverAndRestore(drill, drill.first());

      ChildProcess run = drill.cluster().nodes().get(0);
      eventually(
          () -> assertThat(run.log()).containsPattern("was the source|the replica is not empty"));
      assertThat(Drill.answer(drill.first(), "keeper", "INSERT INTO beats DEFAULT VALUES"))
          .isEqualTo("55000");
    }
  }

  @SideBySide
  @ParameterizedTest
  @CsvSource({"true, true, true", "true, false, true", "false, false, true", "false, false, false"})
  void soIsAnyFormerSourceAlsoIfTidemarkStartsLater(
      boolean wasSwitchedTo, boolean isRunning, boolean keepsDataDirectory) throws IOException {
    try (Drill drill = new Drill(VERSION, VERSION)) {
      drill.follow("");
      Database former = wasSwitchedTo ? drill.second() : drill.first();
      if (wasSwitchedTo) {
        drill.switchOver("--no-verify");
      }
      Postgres server = drill.serverOf(former);
      Disk disk = keepImage(server);
      Drill.awaitFollowing(wasSwitchedTo ? drill.first() : drill.second(), former);
      drill.switchOver("--no-verify");
      ChildProcess run = drill.cluster().nodes().get(0);

      if (!isRunning) {
        run.kill();
      }
      restore(server, disk);
      if (!isRunning) {
        assertThat(finish(drill.cluster().command("promote", "--yes"), 1))
            .contains("to a time when it was the source");
        if (!keepsDataDirectory) {
          MoreFiles.deleteDirectoryContents(
              drill.cluster().dataFolder(run.name()), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        run.restart();
      }

      eventually(() -> assertThat(run.log().contains("was the source") || !run.isAlive()).isTrue());
      assertThat(Drill.answer(former, "keeper", "INSERT INTO beats DEFAULT VALUES"))
          .isEqualTo("55000");
    }
  }

  @SideBySide
  @Test
  void aReplicasBackupFromBeforeADrillIsRebuilt() {
    try (Drill drill = new Drill(VERSION, VERSION)) {
      drill.follow("");
      Postgres server = drill.serverOf(drill.second());
      Disk disk = keepImage(server);
      Drill.awaitFollowing(drill.second(), drill.first());
      drill.switchOver("--no-verify");
      drill.switchOver("--no-verify");
      Drill.awaitFollowing(drill.second(), drill.first());

      restore(server, disk);

      Drill.awaitFollowing(drill.second(), drill.first());
    }
  }

  private static void switchOverAndRestore(Drill drill, Database database) {
    drill.follow("");
    Postgres server = drill.serverOf(database);
    Disk disk = keepImage(server);
    Drill.awaitFollowing(drill.second(), drill.first());
    drill.switchOver("--no-verify");
    restore(server, disk);
  }

  private static Disk keepImage(Postgres server) {
    Disk disk = new Disk(server.dataFolder());
    server.halt();
    disk.keepImage();
    server.restart();
    return disk;
  }

  private static void restore(Postgres server, Disk disk) {
    server.halt();
    disk.restoreImage();
    server.restart();
  }
}
