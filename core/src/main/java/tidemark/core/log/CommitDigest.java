package tidemark.core.log;

/**
 * Stands for commits that capture passed on before the source had a note of them. Only a WAL with
 * the same commits and rows gives the same sum.
 *
 * @param after the source had a note of all commits up to here
 * @param upTo the last of the commits
 */
public record CommitDigest(Lsn after, Lsn upTo, long sum) {
  public static final CommitDigest NONE = new CommitDigest(Lsn.ZERO, Lsn.ZERO, 0);

  static final int BYTES = 3 * Long.BYTES;

  /** The one that reaches further; the other if they reach equally far. */
  public CommitDigest orLater(CommitDigest other) {
    return other.upTo.covers(upTo) ? other : this;
  }

  void writeTo(ByteWriter out) {
    out.int64(after.bits()).int64(upTo.bits()).int64(sum);
  }

  static CommitDigest read(ByteReader in) {
    return new CommitDigest(new Lsn(in.int64()), new Lsn(in.int64()), in.int64());
  }
}
