package tidemark.node.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;
import tidemark.core.log.Tail;
import tidemark.node.cluster.Message;
import tidemark.node.cluster.QueueEnd;

/** Four channels and two captures: the even attempts are of channels 0 and 2. */
class IntakeTest {
  private final Intake intake = new Intake(4, 2);

  @Test
  void theGateWaitsForEveryCaptureAndForAChannelThatOwesAFrame() throws IOException {
    report(2, 100, end(0, 100), end(2, 100));
    assertThat(intake.gate()).isEqualTo(Moment.ZERO);

    report(3, 100, end(1, 100), end(3, 100));
    report(2, 300);
    report(3, 300, end(3, 200));

    assertThat(intake.gate()).isEqualTo(at(200));
    assertThat(intake.laggard()).isEqualTo(3);
    assertThat(intake.tail(1).mark()).isEqualTo(at(300));
  }

  @Test
  void theGateProvesNothingUntilEachSharesLatestAttemptHasReported() throws IOException {
    report(2, 100, end(0, 100), end(2, 100));
    report(3, 100, end(1, 100), end(3, 100));

    assertThat(intake.gateAsOf(List.of(1L, 1L))).contains(at(100));
    assertThat(intake.gateAsOf(List.of(1L, 2L))).isEmpty();
  }

  @Test
  void trimmedFramesAreNotCountedAsQueuedForACopyWithAnOldDisk() throws IOException {
    report(2, 100, end(0, 100), end(2, 100));
    intake.take(
        new Message.CaptureHello("node", 1, 3),
        new Message.Marks(
            at(100), at(100), List.of(end(1, 100), end(3, 100)), List.of(), "", 140, Moment.ZERO));

    assertThat(intake.queuedBytes(0)).isEqualTo(140);
    assertThat(intake.queuedBytes(210)).isEqualTo(70);
  }

  private void report(long attempt, long vouched, Message.End... ends) throws IOException {
    intake.take(
        new Message.CaptureHello("node", 1, attempt),
        new Message.Marks(at(vouched), at(vouched), List.of(ends), List.of(), "", 0, Moment.ZERO));
  }

  private static Message.End end(int channel, long mark) {
    return new Message.End(channel, new QueueEnd(new Tail(1, 70, at(mark)), QueueEnd.Segment.NONE));
  }

  private static Moment at(long lsn) {
    return new Moment(new Lsn(lsn), lsn);
  }
}
