package tidemark.lab.disks;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.lab.rig.Shape;

/** Two captures share the channels. Each comes back without the other, and from its own queues. */
class SeveralCapturesTest {
  @Test
  void nothingIsLostWhenEitherIsKilledWhileTheOtherReadsOn() {
    Shape shape = Shape.parse("coordination+queue+apply,gate,2xcapture");
    try (LoadedCluster run = new LoadedCluster(shape, Map.of("captures", "2"))) {
      for (String capture : List.of("capture2", "capture1")) {
        run.kill(capture, "gate1");
        run.start(capture, "gate1");
        run.awaitReleased(300);
        run.awaitReplicated(100);
      }
      run.assertNothingLost();
    }
  }
}
