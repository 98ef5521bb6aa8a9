package tidemark.core.capture;

import java.math.BigInteger;

/**
 * How far a sequence may move without a word in the stream. A promotion passes that much, and
 * {@link SequenceLeaps} reports whatever goes beyond it.
 */
public final class SequenceAllowance {
  /**
   * A sequence writes a WAL record of at least this size for every {@link #VALUES_PER_RECORD}
   * values plus its cache size.
   */
  private static final long RECORD_BYTES = 96;

  private static final long VALUES_PER_RECORD = 32;

  /** So that an ordinary bulk insert is no leap. */
  private static final long BURST_STEPS = 30_000;

  private static final long BURST_CACHES = 10;

  /**
   * One burst is saved up at a reading, one is earned by WAL from just before it, and one by WAL
   * beyond a commit that became visible late.
   */
  private static final long BURSTS_PASSED = 3;

  /** A promotion uses up at most this part of what is left of a sequence. */
  public static final BigInteger PART_OF_ROOM = BigInteger.TEN;

  private SequenceAllowance() {}

  /** The steps that a promotion passes, for so much WAL between a reading and the final LSN. */
  public static BigInteger stepsToPass(long bytes, long cache) {
    return bytes <= 0
        ? BigInteger.ZERO
        : earnedBy(bytes + RECORD_BYTES, cache)
            .add(burst(cache).multiply(BigInteger.valueOf(BURSTS_PASSED)));
  }

  static BigInteger earnedBy(long bytes, long cache) {
    return BigInteger.valueOf(Math.max(0, bytes) / RECORD_BYTES)
        .multiply(BigInteger.valueOf(cache).add(BigInteger.valueOf(VALUES_PER_RECORD)));
  }

  /** The most that one look can find without a mark. */
  static BigInteger burst(long cache) {
    return BigInteger.valueOf(cache)
        .multiply(BigInteger.valueOf(BURST_CACHES))
        .add(BigInteger.valueOf(BURST_STEPS));
  }
}
