package tidemark.node.role.gate.state;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Tracks when one copy last made progress, and when it last answered the gate. */
public final class ProgressWatchdog {
  /** Its publisher queries it at least four times a second. */
  private static final long BREAK_NANOS = Duration.ofMillis(750).toNanos();

  /** When each channel last took frames, or had none to take. */
  private final long[] channelNanos;

  private long contentNanos = System.nanoTime();
  private long answeredNanos = contentNanos - BREAK_NANOS;

  /** Since when it has answered without a break. */
  private long answeringNanos = answeredNanos;

  private boolean abandoned;

  ProgressWatchdog(int channels) {
    channelNanos = new long[channels];
    Arrays.fill(channelNanos, contentNanos);
  }

  /** Notes that it has got further, or has nothing left to do. */
  synchronized void recordProgress() {
    abandoned = false;
    contentNanos = System.nanoTime();
  }

  /**
   * Taking frames is progress too, as during a large transaction. But only the slowest channel
   * counts: one that is blocked fills the queues, however busy the others are.
   */
  synchronized void tookFrames(IntPredicate isContent) {
    long now = System.nanoTime();
    long longestRest = 0;
    for (int i = 0; i < channelNanos.length; i++) {
      channelNanos[i] = isContent.test(i) ? now : channelNanos[i];
      longestRest = Math.max(longestRest, now - channelNanos[i]);
    }
    if (longestRest < now - contentNanos) {
      abandoned = false;
      contentNanos = now - longestRest;
    }
  }

  synchronized boolean isStuckFor(Duration time) {
    return System.nanoTime() - contentNanos > time.toNanos();
  }

  /**
   * The copy has filled the queues to their cap, so they stop keeping frames for it unless it makes
   * progress again.
   */
  synchronized void abandon() {
    abandoned = true;
  }

  synchronized boolean isAbandoned() {
    return abandoned;
  }

  public synchronized void answered() {
    long now = System.nanoTime();
    answeringNanos = now - answeredNanos < BREAK_NANOS ? answeringNanos : now;
    answeredNanos = now;
  }

  public synchronized boolean hasBeenAnsweringFor(Duration time) {
    return System.nanoTime() - answeredNanos < BREAK_NANOS
        && answeredNanos - answeringNanos > time.toNanos();
  }
}
