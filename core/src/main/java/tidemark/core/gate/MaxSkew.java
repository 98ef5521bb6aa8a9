package tidemark.core.gate;

import tidemark.core.Invariant;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * In in-step mode, how far a channel may apply ahead of the slowest, in bytes of WAL and in source
 * time.
 *
 * <p>It is measured from the consistent LSN, which is durable, so the bound also holds after a
 * crash. That LSN moves up to just before the next unapplied commit, however far off that is. The
 * slowest channel's next part is therefore always one byte and zero time ahead, so no setting can
 * deadlock or make apply crawl.
 */
public record MaxSkew(long bytes, long micros) {
  public static final MaxSkew UNLIMITED = new MaxSkew(Long.MAX_VALUE, Long.MAX_VALUE);

  public MaxSkew {
    Invariant.check(bytes >= 1 && micros >= 0, "a skew leaves room for one transaction");
  }

  public static MaxSkew ofBytes(long bytes) {
    return new MaxSkew(bytes, Long.MAX_VALUE);
  }

  public static MaxSkew ofMicros(long micros) {
    return new MaxSkew(Long.MAX_VALUE, micros);
  }

  public TimedLsn limit(TimedLsn consistent) {
    return new TimedLsn(
        new Lsn(add(consistent.lsn().bits(), bytes)), add(consistent.micros(), micros));
  }

  /**
   * For a copy of a shard. A site that is not behind it does not hold it back: the site's time may
   * be from an earlier capture, and would never move without this copy.
   */
  public TimedLsn limit(TimedLsn copy, TimedLsn site) {
    return limit(site.covers(copy) ? copy : copy.floor(site));
  }

  /** Whether a limit is safe for a copy that has this consistent LSN. */
  public boolean permits(TimedLsn limit, TimedLsn consistent) {
    return limit.floor(limit(consistent)).equals(limit);
  }

  /**
   * The most that workers may take of the gate's limit, on a server whose consistent LSN was {@code
   * found} when they connected. That is all of it once a gate has published there since, and so
   * knows the server's present disk.
   */
  public TimedLsn ceiling(TimedLsn gatesLimit, TimedLsn found, TimedLsn consistent) {
    return !consistent.equals(found) && permits(gatesLimit, consistent)
        ? TimedLsn.MAX
        : limit(consistent);
  }

  private static long add(long base, long distance) {
    return base > Long.MAX_VALUE - distance ? Long.MAX_VALUE : base + distance;
  }
}
