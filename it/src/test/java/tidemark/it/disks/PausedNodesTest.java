package tidemark.it.disks;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.lab.StartsEarly;
import tidemark.lab.rig.Wait;

/**
 * A node that wakes from a pause may still take itself for ZooKeeper's leader, and answer with its
 * old state.
 */
@StartsEarly
class PausedNodesTest {
  /** Longer than a bookie waits between two garbage collections. */
  private static final Duration PAUSE = Duration.ofSeconds(6);

  @Test
  void noBookieRemovesTheLedgersThatWereCreatedMeanwhile() {
    try (LoadedCluster run = new LoadedCluster("3xcoordination+queue+capture+gate,apply", "64MB")) {
      run.node("apply1").pause(); // So that every frame has to come from the bookies in the end.
      for (String node : List.of("queue1", "queue2", "queue3", "queue1", "queue2", "queue3")) {
        run.awaitReleased(100);
        run.node(node).pause();
        Wait.sleep(PAUSE);
        run.node(node).resume();
      }
      run.node("apply1").kill();
      run.node("apply1").restart();
      run.awaitReplicated(300);
      run.assertNothingLost();
    }
  }
}
