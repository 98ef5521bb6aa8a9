package tidemark.node.command.promote;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.node.Json;
import tidemark.node.status.Status;

class ReplicationDrainTest {
  /** Draining up to zero would be done at once, and leave out all that the queues hold. */
  @Test
  void aGateOfZeroIsNotKnownThoughCaptureHasBeenHeard() {
    assertThat(ReplicationDrain.knowsTheGate(status("0/0", "capture1"))).isFalse();
    assertThat(ReplicationDrain.knowsTheGate(status("0/10", ""))).isFalse();
    assertThat(ReplicationDrain.knowsTheGate(status("0/10", "capture1"))).isTrue();
  }

  private static Status status(String gate, String capture) {
    return Json.read(
        "{\"gate_lsn\": \"%s\", \"capture\": \"%s\"}".formatted(gate, capture), Status.class);
  }
}
