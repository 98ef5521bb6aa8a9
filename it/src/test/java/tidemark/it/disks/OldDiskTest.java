package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import tidemark.lab.StartsEarly;

/**
 * The worst case for an old disk: of three nodes, one has missed some writes, one has forgotten
 * them, and the only one that still has them is the last to come back. All start from a crash.
 */
@StartsEarly
class OldDiskTest {
  @Test
  void aQueueNodeWithAnOldDiskDoesNotDenyAcknowledgedFrames() throws IOException {
    try (LoadedCluster run = new LoadedCluster("coordination+gate+apply,3xqueue,capture", "32MB")) {
      run.snapshot("queue1");
      run.kill("queue3");
      run.awaitReleased(300);
      run.kill("capture1", "queue1", "queue2");
      run.rollBack("queue1");

      BooleanSupplier first = run.logs("queue1", "waiting for the other queue nodes");
      BooleanSupplier third = run.logs("queue3", "waiting for the other queue nodes");
      BooleanSupplier misled = run.logs("capture1", "has released WAL");
      run.start("queue1", "queue3", "capture1");
      run.until(() -> misled.getAsBoolean() || (first.getAsBoolean() && third.getAsBoolean()));
      BooleanSupplier refused = run.logs("capture1", "capture: ");
      run.start("capture1");
      run.until(() -> misled.getAsBoolean() || refused.getAsBoolean());
      run.start("queue2");

      run.awaitReplicated(100);
      run.assertNothingLost();
    }
  }

  @Test
  void aCoordinationNodeWithAnOldDiskDoesNotUndoTheChains() throws IOException {
    try (LoadedCluster run = new LoadedCluster("3xcoordination+queue,capture+gate+apply", "16kB")) {
      run.snapshot("queue1");
      run.kill("queue3");
      run.awaitReleased(1500);
      run.kill("capture1", "queue1", "queue2");
      run.rollBack("queue1");

      BooleanSupplier waits = run.logs("queue1", "coordination: waiting for more members");
      BooleanSupplier misled = run.logs("capture1", "has released WAL|capture: .*(read|recover)");
      run.start("queue1", "queue3", "capture1");
      run.until(() -> misled.getAsBoolean() || waits.getAsBoolean());
      run.start("queue2");

      run.awaitReplicated(100);
      run.assertNothingLost();
    }
  }

  /** The bookie is killed as soon as an entry log is gone, before its next checkpoint. */
  @Test
  void anOldCoordinationNodeMayListLedgersThatTheBookieHasJustRemoved() throws IOException {
    try (LoadedCluster run = new LoadedCluster("queue+capture+gate+apply,coordination", "32MB")) {
      run.awaitReleased(300);
      run.kill("queue1");
      run.snapshot("coordination1");
      Path log = run.cluster.dataFolder("queue1").resolve("queue/ledgers/current/0.log");
      assertThat(log).exists();
      run.start("queue1");
      await()
          .atMost(LoadedCluster.TIMEOUT.multipliedBy(2))
          .pollInterval(Duration.ofMillis(5))
          .until(() -> Files.notExists(log));
      run.kill("queue1", "coordination1");
      run.rollBack("coordination1");

      run.start("coordination1", "queue1");

      run.awaitReplicated(100);
      run.assertNothingLost();
    }
  }
}
