package tidemark.it.disks;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import tidemark.lab.StartsEarly;

/** Queue nodes lose their disks while apply is down, so the frames exist nowhere else. */
@StartsEarly
class EmptyDiskTest {
  private static final String FILLED = "queue: this node has caught up, fetching [1-9]";

  @Test
  void framesOutliveTheLossOfEveryDiskInTurn() throws IOException {
    try (LoadedCluster run = new LoadedCluster("3xcoordination+queue,capture+gate,apply", "16kB")) {
      run.kill("apply1");
      run.node("queue1").stop();
      run.awaitReleased(1500); // Meanwhile, new ledgers have only two replicas.

      for (String name : new String[] {"queue1", "queue2", "queue3"}) {
        run.kill(name);
        run.wipe(name);
        BooleanSupplier filled = run.logs(name, FILLED);
        run.start(name);
        run.until(filled);
        run.awaitReleased(30);
      }

      run.start("apply1");
      run.assertNothingLost();
    }
  }

  @Test
  void aSpareNodeTakesOverTheLedgersOfOneThatIsGone() throws Exception {
    try (LoadedCluster run = new LoadedCluster("coordination+capture+gate,4xqueue,apply", "16kB")) {
      run.kill("apply1");
      run.awaitReleased(1500);

      run.node("queue1").stop();
      try (LedgerListing listing = new LedgerListing(run.config())) {
        await()
            .atMost(LoadedCluster.TIMEOUT)
            .until(() -> listing.everyLedgerIsOn("queue2", "queue3", "queue4"));
      }
      run.kill("queue2", "queue3");
      run.wipe("queue2");
      run.wipe("queue3");
      run.start("queue2", "queue3", "apply1");

      run.assertNothingLost();
    }
  }
}
