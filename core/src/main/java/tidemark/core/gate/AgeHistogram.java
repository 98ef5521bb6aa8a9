package tidemark.core.gate;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * Ages, counted in fixed buckets as Prometheus counts them.
 *
 * @param counts one for each of {@link #BOUNDS_MILLIS}, of the ages up to that bound and above the
 *     one before, and a last one for all higher ages
 */
public record AgeHistogram(List<Long> counts, long sumMicros) {
  public static final List<Integer> BOUNDS_MILLIS =
      List.of(
          1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 500, 700, 1000, 2000, 5000,
          10_000, 30_000, 60_000, 300_000);

  /** Collects ages. */
  static final class Counter {
    private final long[] counts = new long[BOUNDS_MILLIS.size() + 1];
    private long sumMicros;

    /** A negative age, which only a difference of clocks can give, counts as zero. */
    void add(long micros) {
      int bucket = 0;
      while (bucket < BOUNDS_MILLIS.size() && micros > BOUNDS_MILLIS.get(bucket) * 1000L) {
        bucket++;
      }
      counts[bucket]++;
      sumMicros += Math.max(0, micros);
    }

    AgeHistogram histogram() {
      return new AgeHistogram(Arrays.stream(counts).boxed().toList(), sumMicros);
    }
  }

  public long count() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  /** The ages that were counted after {@code earlier}, which is of the same counter. */
  public AgeHistogram since(AgeHistogram earlier) {
    return new AgeHistogram(
        IntStream.range(0, counts.size())
            .mapToObj(bucket -> counts.get(bucket) - earlier.counts.get(bucket))
            .toList(),
        sumMicros - earlier.sumMicros);
  }

  /**
   * The age that this share of all does not exceed, interpolated within its bucket. It is at most
   * the highest bound, and empty if nothing was counted.
   */
  public OptionalDouble quantileMillis(double share) {
    double rank = share * (double) count();
    int lower = 0;
    for (int bucket = 0; bucket < BOUNDS_MILLIS.size(); bucket++) {
      int upper = BOUNDS_MILLIS.get(bucket);
      double within = (double) counts.get(bucket);
      if (within > 0 && rank <= within) {
        return OptionalDouble.of(lower + (upper - lower) * rank / within);
      }
      rank -= within;
      lower = upper;
    }
    return count() == 0 ? OptionalDouble.empty() : OptionalDouble.of(lower);
  }
}
