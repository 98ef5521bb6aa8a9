package tidemark.node.role.gate.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.node.status.Status;

/** The stage to blame is the one in which WAL waits, however old its commits are. */
class PipelineDelaysTest {
  private final PipelineDelays delays = new PipelineDelays();

  @Test
  void aBacklogThatHasBeenReadIsBlamedOnApply() {
    for (long step = 0; step < 20; step++) {
      // The source keeps writing, and capture is always a moment behind it.
      observe(step, 100_010 + 10 * step, 100_000 + 10 * step, 100_000 + 10 * step, 100 * step);
    }
    assertThat(delays.slowest()).contains(Status.Cause.APPLY);
  }

  @Test
  void slowDecodingIsNotBlamedOnTheStagesThatKeepUpWithIt() {
    for (long step = 2; step < 20; step++) {
      observe(step, 100_000, 100 * step, 100 * (step - 1), 100 * (step - 2));
      assertThat(delays.isQueueHolding()).isFalse();
      assertThat(delays.isApplyHolding()).isFalse();
    }
    assertThat(delays.slowest()).contains(Status.Cause.SOURCE);
    assertThat(delays.slowestAfterCapture()).isEmpty();
  }

  @Test
  void aQueueThatKeepsWhatWasReadIsBlamedUntilItAnswers() {
    for (long step = 0; step < 20; step++) {
      observe(step, 500 + step, 500 + step, 100, 100);
    }
    assertThat(delays.slowest()).contains(Status.Cause.QUEUE);

    observe(20, 600, 600, 600, 100);
    assertThat(delays.slowest()).isEmpty();
  }

  private void observe(long step, long source, long read, long gate, long applied) {
    delays.observe(
        TimeUnit.MILLISECONDS.toNanos(200L * step),
        new Lsn(source),
        new Lsn(read),
        new Lsn(gate),
        new Lsn(applied));
  }
}
