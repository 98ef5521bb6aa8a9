package tidemark.core.routing;

/** Bob Jenkins's lookup3 hash, little-endian, seeded as PostgreSQL seeds it for partitioning. */
final class Lookup3 {
  private static final long SEED = 0x7A5B22367996DCFDL;
  private static final int[] MIX_TURNS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_TURNS = {14, 11, 25, 16, 4, 14, 24};

  private int a;
  private int b;
  private int c;

  private Lookup3(int length) {
    c = 0x9e3779b9 + length + 3923095;
    a = c + (int) (SEED >>> 32);
    b = c + (int) SEED;
    mix();
  }

  static long ofInt(int value) {
    Lookup3 state = new Lookup3(Integer.BYTES);
    state.a += value;
    return state.finish();
  }

  static long ofBytes(byte[] bytes, int from, int to) {
    Lookup3 state = new Lookup3(to - from);
    for (int at = from; ; at += 12) {
      state.a += word(bytes, at, to);
      state.b += word(bytes, at + 4, to);
      if (to - at < 12) {
        state.c += word(bytes, at + 8, to) << 8;
        return state.finish();
      }
      state.c += word(bytes, at + 8, to);
      state.mix();
    }
  }

  private static int word(byte[] bytes, int at, int end) {
    int word = 0;
    for (int i = Math.min(at + 4, end) - 1; i >= at; i--) {
      word = word << 8 | (bytes[i] & 0xFF);
    }
    return word;
  }

  /** Each step works on {@code a} and then renames the three; six steps restore their names. */
  private void mix() {
    for (int turn : MIX_TURNS) {
      int mixed = (a - c) ^ Integer.rotateLeft(c, turn);
      a = b;
      b += c;
      c = mixed;
    }
  }

  private long finish() {
    int previous = b;
    int current = c;
    int next = a;
    for (int turn : FINAL_TURNS) {
      int mixed = (current ^ previous) - Integer.rotateLeft(previous, turn);
      current = next;
      next = previous;
      previous = mixed;
    }
    return (long) next << 32 | Integer.toUnsignedLong(previous);
  }
}
