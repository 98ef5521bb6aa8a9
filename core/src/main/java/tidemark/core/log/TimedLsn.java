package tidemark.core.log;

/**
 * An LSN with its commit time. Watermarks, the gate and channel positions have this type.
 *
 * @param micros the latest commit time up to this LSN, by the source's clock, in microseconds since
 *     1970. It is used for lag figures and for a maximum skew given as a time; it never decides
 *     what is visible.
 */
public record TimedLsn(Lsn lsn, long micros) {
  public static final TimedLsn ZERO = new TimedLsn(Lsn.ZERO, 0);
  public static final TimedLsn MAX = new TimedLsn(Lsn.MAX, Long.MAX_VALUE);

  public boolean covers(TimedLsn commit) {
    return lsn.covers(commit.lsn);
  }

  /** The later of the two; this one if their LSNs are equal. */
  public TimedLsn max(TimedLsn other) {
    return covers(other) ? this : other;
  }

  /** The earlier of the two; this one if their LSNs are equal. */
  public TimedLsn min(TimedLsn other) {
    return other.covers(this) ? this : other;
  }

  /** The lower LSN with the lower time, which need not belong together. */
  public TimedLsn floor(TimedLsn other) {
    return new TimedLsn(lsn.min(other.lsn), Math.min(micros, other.micros));
  }

  /** The highest position that does not include this commit. */
  public TimedLsn justBefore() {
    return new TimedLsn(new Lsn(lsn.bits() - 1), micros);
  }

  public void writeTo(ByteWriter out) {
    out.int64(lsn.bits()).int64(micros);
  }

  public static TimedLsn read(ByteReader in) {
    return new TimedLsn(new Lsn(in.int64()), in.int64());
  }

  @Override
  public String toString() {
    return lsn.toString();
  }
}
