package tidemark.node.io.source;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class SegmentLimitTest {
  /** A JDK that changed its insides would otherwise show only as a slower walsender. */
  @Test
  void theOptionReachesTheSystem() throws IOException {
    try (Socket socket = new Socket()) {
      assertThat(SegmentLimit.set(socket, 4000)).isTrue();
      assertThat(SegmentLimit.set(socket, -1)).as("a size that no system takes").isFalse();
    }
  }
}
