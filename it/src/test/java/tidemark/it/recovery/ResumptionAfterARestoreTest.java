package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.recovery.InitialSyncBlocker.BLOCKER;
import static tidemark.it.recovery.InitialSyncBlocker.TABLES;
import static tidemark.it.recovery.InitialSyncBlocker.allow;
import static tidemark.it.recovery.InitialSyncBlocker.awaitStopped;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Disk;
import tidemark.lab.rig.Postgres;

/**
 * An initial sync does not keep its pieces if the source has been restored from a backup meanwhile.
 */
class ResumptionAfterARestoreTest {

  /** After the restore, the update takes the very id and place that the lost one had. */
  @SideBySide
  @Test
  void aSourceThatIsRestoredMeanwhileIsCopiedAnew() {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      source.execute(TABLES);
      Disk disk = new Disk(server.dataFolder());
      server.stop();
      disk.keepImage();
      server.restart();
      source.execute("UPDATE b_keyed SET v = 1 WHERE u = 1");
      Database replica = Servers.newDatabase();
      replica.execute(BLOCKER);
      allow(replica, 0, 1);
      try (Replication replication = Replication.between(source, replica)) {
        assertSameAfterARestore(replication, server, disk);
      }
    }
  }

  /** The image has all that Tidemark installed except the slot, and lacks the later update. */
  @SideBySide
  @Test
  void anImageFromWhileTheSlotWasBeingMadeIsCopiedAnew() throws SQLException {
    try (Postgres server = Postgres.start()) {
      Database source = server.createDatabase("source");
      source.execute(TABLES);
      Database replica = Servers.newDatabase();
      replica.execute(BLOCKER);
      allow(replica, 0, 1);
      Disk disk = new Disk(server.dataFolder());
      try (Connection open = source.connect();
          Statement holdsUpTheSlot = open.createStatement()) {
        holdsUpTheSlot.execute("BEGIN; SELECT pg_current_xact_id()");
        try (Replication replication = Replication.between(source, replica)) {
          eventually(() -> assertThat(source.rows("TABLE pg_replication_slots")).hasSize(1));
          server.pause();
          disk.keepImage();
          server.resume();
          source.execute("UPDATE b_keyed SET v = 1 WHERE u = 1");
          holdsUpTheSlot.execute("COMMIT");
          assertSameAfterARestore(replication, server, disk);
        }
      }
    }
  }

  /**
   * Restores the source while the initial sync is half done, and then writes different data to it.
   */
  private static void assertSameAfterARestore(Replication replication, Postgres server, Disk disk) {
    Database source = replication.source();
    Database replica = replication.replica();
    awaitStopped(replica);
    replication.run().kill();
    server.halt();
    disk.restoreImage();
    server.restart();
    source.execute("UPDATE b_keyed SET v = 2 WHERE u = 1", "UPDATE a_keyless SET v = 1");
    IntStream.range(0, 20).forEach(i -> source.execute("UPDATE z_last SET k = k"));
    allow(replica, -100, 100);
    replication.run().restart();
    replication.assertSame();
  }
}
