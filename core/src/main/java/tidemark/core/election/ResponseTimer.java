package tidemark.core.election;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/** Keeps the times of a server's last few answers. */
public final class ResponseTimer {
  private static final int ANSWERS = 7;

  /** Fewer will do if even the fastest is so slow that they have lasted this long. */
  private static final long LONG_ENOUGH_NANOS = Duration.ofMillis(500).toNanos();

  private static final int FEWEST_ANSWERS = 3;

  private final long[] nanos = new long[ANSWERS];
  private long count;

  public void answeredIn(long tookNanos) {
    nanos[(int) (count++ % ANSWERS)] = tookNanos;
  }

  public void forget() {
    count = 0;
  }

  /** Empty until there are enough answers to judge by. */
  public Optional<ResponseTime> responseTime() {
    long[] sorted = Arrays.copyOf(nanos, (int) Math.min(count, ANSWERS));
    Arrays.sort(sorted);
    boolean areEnough =
        count >= ANSWERS || (count >= FEWEST_ANSWERS && count * sorted[0] >= LONG_ENOUGH_NANOS);
    return areEnough
        ? Optional.of(new ResponseTime(sorted[0], sorted[sorted.length / 2]))
        : Optional.empty();
  }
}
