package tidemark.node.command.promote;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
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

  @Test
  void theWaitIsThatOfTheSiteBeingPromotedAndNotOfTheFirst() {
    String json =
        """
        {"waiting_for": {"cause": "promoted", "tables": [], "reason": "the replica has been promoted"},
         "sites": [
           {"name": "idle"},
           {"name": "far", "waiting_for":
             {"cause": "replica", "tables": [], "reason": "the disk is full\\nHINT: Make room."}}]}
        """;
    Status status = Json.read(json, Status.class);

    assertThat(ReplicationDrain.explainWait(status, status.site("far")))
        .isEqualTo("Waiting for the replica: the disk is full.\nHINT: Make room.");
    assertThat(ReplicationDrain.explainWait(status, status.site("idle"))).isEmpty();
  }

  @Test
  void nodesThatStartSlowlyAreWaitedForUntilTheyGetNoFurther() {
    ReplicationDrain.StartWatch start = new ReplicationDrain.StartWatch(0);

    assertThat(start.hasStalled(Optional.empty(), seconds(30))).isFalse();
    assertThat(start.hasStalled(waitingFor("capture is silent for 1 s"), seconds(35))).isFalse();
    assertThat(start.hasStalled(waitingFor("too few queue nodes answer"), seconds(70))).isFalse();
    assertThat(start.hasStalled(waitingFor("too few queue nodes answer"), seconds(105))).isFalse();
    assertThat(start.hasStalled(waitingFor("capture is silent for 2 s"), seconds(111))).isTrue();
  }

  private static long seconds(int count) {
    return Duration.ofSeconds(count).toNanos();
  }

  private static Optional<Status> waitingFor(String reason) {
    return Optional.of(
        Json.read("{\"waiting_for\": {\"reason\": \"%s\"}}".formatted(reason), Status.class));
  }

  private static Status status(String gate, String capture) {
    return Json.read(
        "{\"gate_lsn\": \"%s\", \"capture\": \"%s\"}".formatted(gate, capture), Status.class);
  }
}
