package tidemark.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.TimedLsn;

/** Four channels and two captures: the even attempts are of channels 0 and 2. */
class WatermarkTrackerTest {
  private final WatermarkTracker watermarks = new WatermarkTracker(4, 2);

  @Test
  void theGateWaitsForEveryCaptureAndForAChannelThatOwesAFrame() {
    report(2, 100, end(0, 100), end(2, 100));
    assertThat(watermarks.gate()).isEqualTo(TimedLsn.ZERO);

    report(3, 100, end(1, 100), end(3, 100));
    report(2, 300);
    report(3, 300, end(3, 200));

    assertThat(watermarks.gate()).isEqualTo(at(200));
    assertThat(watermarks.snapshot().laggard()).isEqualTo(3);
    assertThat(watermarks.tail(1).watermark()).isEqualTo(at(300));
  }

  @Test
  void theGateIsNotCurrentUntilEachPartitionsLatestAttemptHasReported() {
    report(2, 100, end(0, 100), end(2, 100));
    report(3, 100, end(1, 100), end(3, 100));

    assertThat(watermarks.hasHeardFrom(List.of(1L, 1L))).isTrue();
    assertThat(watermarks.gate()).isEqualTo(at(100));
    assertThat(watermarks.hasHeardFrom(List.of(1L, 2L))).isFalse();
  }

  @Test
  void trimmedFramesAreNotCountedAsQueuedForACopyWithAnOldDisk() {
    report(2, 100, end(0, 100), end(2, 100));
    report(3, 100, List.of(end(1, 100), end(3, 100)), 140);

    assertThat(watermarks.queuedBytes(0)).isEqualTo(140);
    assertThat(watermarks.queuedBytes(210)).isEqualTo(70);
  }

  private void report(long attempt, long defaultWatermark, ChannelEnd... ends) {
    report(attempt, defaultWatermark, List.of(ends), 0);
  }

  private void report(
      long attempt, long defaultWatermark, List<ChannelEnd> ends, long trimmedBytes) {
    TimedLsn lsn = at(defaultWatermark);
    watermarks.add(
        new Event.WatermarksReported(
            "node",
            attempt,
            lsn,
            lsn,
            ends,
            List.of(),
            Optional.empty(),
            trimmedBytes,
            TimedLsn.ZERO,
            Lsn.ZERO),
        0);
  }

  private static ChannelEnd end(int channel, long watermark) {
    return new ChannelEnd(
        channel, new QueueEnd(new DurableWatermark(1, 70, at(watermark)), QueueEnd.Segment.NONE));
  }

  private static TimedLsn at(long lsn) {
    return new TimedLsn(new Lsn(lsn), lsn);
  }
}
