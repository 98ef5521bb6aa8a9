package tidemark.node.role.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Frame;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

class FrameCacheTest {
  private static final int FRAME_BYTES = frame(0).sizeBytes();

  private final FrameCache frameCache = new FrameCache(4L * FRAME_BYTES);

  @Test
  void givesNothingBeyondTheQueuesKnownEnd() throws InterruptedException {
    put(0, 1, 2);
    assertThat(take(0, 2)).containsExactly(0L, 1L);
    assertThat(take(2, 3)).containsExactly(2L);
  }

  @Test
  void stopsAtAGapAndGoesOnOnceTheQueueHasFilledIt() throws InterruptedException {
    put(0, 2, 3);
    assertThat(take(0, 9)).containsExactly(0L);
    assertThat(take(1, 9)).isEmpty();
    assertThat(take(3, 9)).containsExactly(3L);
  }

  @Test
  void dropsWhatItHasNoRoomFor() throws InterruptedException {
    put(0, 1, 2, 3, 4, 5);
    assertThat(take(0, 9)).containsExactly(0L, 1L, 2L, 3L);
    put(6);
    assertThat(take(6, 9)).containsExactly(6L);
  }

  @Test
  void aLateFrameEndsTheWaitForTheQueue() throws InterruptedException {
    CompletableFuture<List<Frame>> read = frameCache.startRead(2, new CompletableFuture<>());
    put(1);
    assertThat(read).isNotDone();
    put(2, 3);
    assertThat(read.getNow(List.of()))
        .extracting(each -> each.start().frames())
        .containsExactly(2L);
    assertThat(take(3, 9)).containsExactly(3L);
  }

  @Test
  void aFrameAfterAGapLeavesItToTheQueue() throws InterruptedException {
    CompletableFuture<List<Frame>> read = frameCache.startRead(2, new CompletableFuture<>());
    put(3);
    assertThat(read.complete(List.of(frame(2)))).isTrue();
    assertThat(take(3, 9)).containsExactly(3L);
  }

  private void put(long... indexes) {
    Arrays.stream(indexes).mapToObj(FrameCacheTest::frame).forEach(frameCache::put);
  }

  private List<Long> take(long from, long end) throws InterruptedException {
    return frameCache.take(from, end, System.nanoTime()).stream()
        .map(each -> each.start().frames())
        .toList();
  }

  private static Frame frame(long index) {
    return new Frame(
        0, 1, false, new QueueOffset(index, 0, TimedLsn.ZERO), TimedLsn.ZERO, false, new byte[0]);
  }
}
