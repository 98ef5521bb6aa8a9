package tidemark.core.log;

/**
 * A point in the source's history. Marks, the gate and positions are moments.
 *
 * @param micros the latest commit time up to here, by the source's clock, in microseconds since
 *     1970. It serves lag figures and a skew given as time; it never decides what is visible.
 */
public record Moment(Lsn lsn, long micros) {
  public static final Moment ZERO = new Moment(Lsn.ZERO, 0);
  public static final Moment MAX = new Moment(Lsn.MAX, Long.MAX_VALUE);

  public boolean covers(Moment commit) {
    return lsn.covers(commit.lsn);
  }

  /** The later of the two; this one if their LSNs are equal. */
  public Moment max(Moment other) {
    return covers(other) ? this : other;
  }

  /** The earlier of the two; this one if their LSNs are equal. */
  public Moment min(Moment other) {
    return other.covers(this) ? this : other;
  }

  /** The lower LSN with the lower time, which need not belong together. */
  public Moment floor(Moment other) {
    return new Moment(lsn.min(other.lsn), Math.min(micros, other.micros));
  }

  /** The last moment that does not cover this commit. */
  public Moment justBefore() {
    return new Moment(new Lsn(lsn.bits() - 1), micros);
  }

  public void writeTo(ByteWriter out) {
    out.int64(lsn.bits()).int64(micros);
  }

  public static Moment read(ByteReader in) {
    return new Moment(new Lsn(in.int64()), in.int64());
  }

  @Override
  public String toString() {
    return lsn.toString();
  }
}
