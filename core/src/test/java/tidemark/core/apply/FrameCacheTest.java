package tidemark.core.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

class FrameCacheTest {
  private static final long ATTEMPT = 1;
  private static final int FRAME_BYTES = frame(0, ATTEMPT).sizeBytes();

  private final FrameCache frameCache = new FrameCache(4L * FRAME_BYTES);

  @Test
  void givesNothingBeyondTheQueuesKnownEnd() {
    put(0, 1, 2);
    assertThat(take(0, 2)).containsExactly(0L, 1L);
    assertThat(take(2, 3)).containsExactly(2L);
  }

  @Test
  void stopsAtAGapAndGoesOnOnceTheQueueHasFilledIt() {
    put(0, 2, 3);
    assertThat(take(0, 9)).containsExactly(0L);
    assertThat(take(1, 9)).isEmpty();
    assertThat(take(3, 9)).containsExactly(3L);
  }

  @Test
  void dropsWhatItHasNoRoomFor() {
    put(0, 1, 2, 3, 4, 5);
    assertThat(take(0, 9)).containsExactly(0L, 1L, 2L, 3L);
    put(6);
    assertThat(take(6, 9)).containsExactly(6L);
  }

  @Test
  void givesNoFrameOfAnAttemptThatHasNotReportedIt() {
    put(0, 1);
    assertThat(frameCache.takeDurable(0, end(2, ATTEMPT + 1))).isEmpty();
  }

  @Test
  void theFramesOfALaterAttemptReplaceThoseOfAnEarlierOne() {
    put(0, 1);
    frameCache.put(frame(1, ATTEMPT + 1));
    put(2);
    assertThat(frameCache.takeDurable(1, end(3, ATTEMPT + 1)))
        .extracting(Frame::attempt)
        .containsExactly(ATTEMPT + 1);
  }

  @Test
  void theEndOfABodyThatSpansFramesIsNotWrittenBeforeTheGate() {
    QueueOffset start = QueueOffset.start(TimedLsn.ZERO);
    frameCache.put(new Frame(0, ATTEMPT, false, start, TimedLsn.ZERO, false, new byte[] {'?'}));
    assertThat(frameCache.plainFrom(start)).isEmpty();
    assertThat(take(0, 1)).containsExactly(0L);
  }

  private void put(long... indexes) {
    Arrays.stream(indexes).forEach(index -> frameCache.put(frame(index, ATTEMPT)));
  }

  private List<Long> take(long from, long end) {
    return frameCache.takeDurable(from, end(end, ATTEMPT)).stream()
        .map(each -> each.start().frames())
        .toList();
  }

  private static QueueEnd end(long frames, long attempt) {
    return new QueueEnd(
        new DurableWatermark(frames, 0, TimedLsn.ZERO), QueueEnd.Segment.NONE, attempt);
  }

  private static Frame frame(long index, long attempt) {
    QueueOffset start = new QueueOffset(index, 0, TimedLsn.ZERO);
    return new Frame(0, attempt, false, start, TimedLsn.ZERO, false, new byte[0]);
  }
}
