package tidemark.core.controller;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Tracks when one copy last made progress, and when it last answered the gate. */
final class ProgressWatchdog {
  /**
   * The gate queries a copy at least four times a second, so a longer silence is an interruption.
   */
  private static final long INTERRUPTION_NANOS = Duration.ofMillis(750).toNanos();

  /** When each channel last took frames, or had none to take. */
  private final long[] channelNanos;

  private long progressNanos;
  private long answeredNanos;

  /** Since when it has answered without an interruption. */
  private long answeringSinceNanos;

  private boolean abandoned;

  ProgressWatchdog(int channels, long nowNanos) {
    channelNanos = new long[channels];
    Arrays.fill(channelNanos, nowNanos);
    progressNanos = nowNanos;
    answeredNanos = nowNanos - INTERRUPTION_NANOS;
    answeringSinceNanos = answeredNanos;
  }

  /** The copy has got further, or has nothing left to do. */
  void recordProgress(long nowNanos) {
    abandoned = false;
    progressNanos = nowNanos;
  }

  /**
   * Taking frames is progress too, as during a large transaction. But only the slowest channel
   * counts: one that is blocked fills the queues, however busy the others are.
   *
   * @param keepsUp whether the channel at an index has taken frames, or has none to take
   */
  void tookFrames(IntPredicate keepsUp, long nowNanos) {
    long longestStandstill = 0;
    for (int i = 0; i < channelNanos.length; i++) {
      channelNanos[i] = keepsUp.test(i) ? nowNanos : channelNanos[i];
      longestStandstill = Math.max(longestStandstill, nowNanos - channelNanos[i]);
    }
    if (longestStandstill < nowNanos - progressNanos) {
      recordProgress(nowNanos - longestStandstill);
    }
  }

  boolean isStalledFor(Duration time, long nowNanos) {
    return nowNanos - progressNanos > time.toNanos();
  }

  /**
   * The copy has filled the queues to their cap, so they stop keeping frames for it unless it makes
   * progress again.
   */
  void abandon() {
    abandoned = true;
  }

  boolean isAbandoned() {
    return abandoned;
  }

  void answered(long nowNanos) {
    answeringSinceNanos =
        nowNanos - answeredNanos < INTERRUPTION_NANOS ? answeringSinceNanos : nowNanos;
    answeredNanos = nowNanos;
  }

  boolean hasBeenAnsweringFor(long nanos, long nowNanos) {
    return nowNanos - answeredNanos < INTERRUPTION_NANOS
        && answeredNanos - answeringSinceNanos > nanos;
  }
}
