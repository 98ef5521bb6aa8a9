package tidemark.it.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.lab.rig.ClusterShape;
import tidemark.node.Json;
import tidemark.node.status.Status;

/** Two captures share the channels. Each comes back without the other, and from its own queues. */
class SeveralCapturesTest {
  @Test
  void nothingIsLostWhenEitherIsKilledWhileTheOtherReadsOn() {
    ClusterShape shape = ClusterShape.parse("coordination+queue+apply,gate,2xcapture");
    try (LoadedCluster run = new LoadedCluster(shape, Map.of("captures", "2"))) {
      for (String capture : List.of("capture2", "capture1")) {
        run.kill(capture, "gate1");
        run.start(capture, "gate1");
        run.awaitReleased(300);
        run.awaitReplicated(100);
      }
      assertLagOutlastsTheReturnOf("capture2", run);
      run.assertNothingLost();
    }
  }

  /** A capture that reports, but has yet to be sent anything, looks just like a quiet source. */
  private static void assertLagOutlastsTheReturnOf(String capture, LoadedCluster run) {
    run.kill(capture);
    run.until(() -> lagMillis(run) > 2000);
    run.generator.pause();
    run.start(capture);
    run.until(() -> status(run).nodes().stream().filter(it -> it.leads().size() == 1).count() == 3);
    long before = lagMillis(run);
    run.until(
        () -> {
          long now = lagMillis(run);
          assertThat(now).isGreaterThan(2000);
          return now > before + 1000;
        });
    run.generator.resume();
  }

  private static long lagMillis(LoadedCluster run) {
    return status(run).lagMs();
  }

  private static Status status(LoadedCluster run) {
    try (InputStream in = run.cluster.page("gate1").resolve("status").toURL().openStream()) {
      return Json.read(new String(in.readAllBytes(), UTF_8), Status.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
