package tidemark.lab.generator;

/**
 * Random numbers that are the same on every JVM, and can start afresh for each transaction. The
 * algorithm is SplitMix64.
 */
final class SeededRandom {
  private static final long STEP = 0x9E3779B97F4A7C15L;

  private long state;

  SeededRandom(long seed, long index) {
    state = hash(seed, index);
  }

  static long hash(long seed, long index) {
    return scramble(scramble(seed) + index * STEP);
  }

  long bits() {
    state += STEP;
    return scramble(state);
  }

  /** At least zero and below one. */
  double fraction() {
    return (bits() >>> 11) * 0x1p-53;
  }

  long below(long bound) {
    return Math.multiplyHigh(bits() >>> 1, bound << 1);
  }

  boolean chance(double probability) {
    return probability > 0 && fraction() < probability;
  }

  private static long scramble(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
