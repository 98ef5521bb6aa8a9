package tidemark.node.command.verify;

import java.util.List;
import java.util.stream.Collectors;

/** The rows for which the low {@code bits} of the key's hash are one of these numbers. */
record HashBuckets(int bits, List<Long> numbers) {
  static final HashBuckets ALL = new HashBuckets(0, List.of(0L));

  /**
   * Enough buckets in the first step that a bucket's rows can usually be fetched without another.
   */
  private static final int FIRST_BITS = 12;

  private static final int MORE_BITS = 8;
  private static final int MAX_BITS = 60;

  /** Some of the buckets that these are split into. */
  HashBuckets parts(List<Long> chosen) {
    return new HashBuckets(finerBits(), chosen);
  }

  boolean canBeSplit() {
    return bits < MAX_BITS;
  }

  /** SQL for whether the hash is in one of these buckets. */
  String holds(String hash) {
    String list = numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    return bits == 0 ? "true" : "%s = ANY ('{%s}'::int8[])".formatted(low(hash, bits), list);
  }

  /** SQL for the number of the part that it is in. */
  String part(String hash) {
    return low(hash, finerBits());
  }

  private int finerBits() {
    return bits == 0 ? FIRST_BITS : bits + MORE_BITS;
  }

  private static String low(String hash, int bits) {
    return "(" + hash + " & " + ((1L << bits) - 1) + ")";
  }
}
