package tidemark.node.role.gate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.controller.ChannelEnd;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.cluster.Message;

/** Four channels and two captures: the even attempts are of channels 0 and 2. */
class WatermarkTrackerTest {
  private final WatermarkTracker watermarks = new WatermarkTracker(4, 2);

  @Test
  void theGateWaitsForEveryCaptureAndForAChannelThatOwesAFrame() throws IOException {
    report(2, 100, end(0, 100), end(2, 100));
    assertThat(watermarks.gate()).isEqualTo(TimedLsn.ZERO);

    report(3, 100, end(1, 100), end(3, 100));
    report(2, 300);
    report(3, 300, end(3, 200));

    assertThat(watermarks.gate()).isEqualTo(at(200));
    assertThat(watermarks.laggard()).isEqualTo(3);
    assertThat(watermarks.tail(1).watermark()).isEqualTo(at(300));
  }

  @Test
  void theGateProvesNothingUntilEachSharesLatestAttemptHasReported() throws IOException {
    report(2, 100, end(0, 100), end(2, 100));
    report(3, 100, end(1, 100), end(3, 100));

    assertThat(watermarks.gateAsOf(List.of(1L, 1L))).contains(at(100));
    assertThat(watermarks.gateAsOf(List.of(1L, 2L))).isEmpty();
  }

  @Test
  void trimmedFramesAreNotCountedAsQueuedForACopyWithAnOldDisk() throws IOException {
    report(2, 100, end(0, 100), end(2, 100));
    watermarks.take(
        new Message.CaptureHello("node", 1, 3),
        new Message.Watermarks(
            at(100),
            at(100),
            List.of(end(1, 100), end(3, 100)),
            List.of(),
            Optional.empty(),
            140,
            TimedLsn.ZERO));

    assertThat(watermarks.queuedBytes(0)).isEqualTo(140);
    assertThat(watermarks.queuedBytes(210)).isEqualTo(70);
  }

  private void report(long attempt, long vouched, ChannelEnd... ends) throws IOException {
    watermarks.take(
        new Message.CaptureHello("node", 1, attempt),
        new Message.Watermarks(
            at(vouched),
            at(vouched),
            List.of(ends),
            List.of(),
            Optional.empty(),
            0,
            TimedLsn.ZERO));
  }

  private static ChannelEnd end(int channel, long mark) {
    return new ChannelEnd(
        channel, new QueueEnd(new DurableWatermark(1, 70, at(mark)), QueueEnd.Segment.NONE));
  }

  private static TimedLsn at(long lsn) {
    return new TimedLsn(new Lsn(lsn), lsn);
  }
}
