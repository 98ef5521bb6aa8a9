package tidemark.core.capture;

import java.time.Duration;
import tidemark.core.log.Lsn;

/**
 * How far capture may read before it must note a higher limit on the source. The limit lies a few
 * seconds of WAL ahead: further would spare the source commits, but prove less about what was read.
 *
 * @param from how far capture had read when the limit was chosen
 */
public record ReadLimit(Lsn from, Lsn limit, long nanos) {
  public static final ReadLimit NONE = new ReadLimit(Lsn.ZERO, Lsn.ZERO, 0);

  private static final long LEAST_BYTES = 64 << 10;
  private static final long MOST_BYTES = 256 << 20;
  private static final long AHEAD_NANOS = Duration.ofSeconds(3).toNanos();

  /** One leap, as over a switched segment, says little about the rate. */
  private static final long MOST_GROWTH = 4;

  public boolean isHalfUsedBy(Lsn read) {
    return read.bits() - from.bits() > margin() / 2;
  }

  public ReadLimit next(Lsn read, long nowNanos) {
    double expected =
        (double) (read.bits() - from.bits()) * AHEAD_NANOS / Math.max(1, nowNanos - nanos);
    long most = Math.min(MOST_BYTES, MOST_GROWTH * margin());
    long margin = Math.max(LEAST_BYTES, Math.min(most, (long) expected));
    return new ReadLimit(read, limit.max(new Lsn(read.bits() + margin)), nowNanos);
  }

  private long margin() {
    return limit.bits() - from.bits();
  }
}
