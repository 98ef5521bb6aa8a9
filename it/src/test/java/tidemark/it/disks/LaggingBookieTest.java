package tidemark.it.disks;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A bookie that has been frozen gets what it missed from the other bookies, not from capture. */
class LaggingBookieTest {

  /** If capture's socket had kept the frames, the bookie would have nothing to fetch. */
  @Test
  void itFetchesTheFramesThatCaptureLeftOut() {
    try (LoadedCluster run = new LoadedCluster("coordination+gate,3xqueue,capture,apply", "64MB")) {
      run.node("apply1").pause(); // So that no frame is trimmed.
      run.node("queue1").pause();
      run.awaitReleased(600);
      BooleanSupplier fetched = run.logs("queue1", "has caught up, fetching [1-9]");
      run.node("queue1").resume();
      run.until(fetched);

      run.kill("queue2");
      run.node("apply1").resume();
      run.awaitReplicated(300);
      run.assertNothingLost();
    }
  }
}
