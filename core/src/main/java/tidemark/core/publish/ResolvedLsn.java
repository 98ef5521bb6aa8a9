package tidemark.core.publish;

import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;

/**
 * What a worker reports: its channel has no part after {@code applied} up to {@code moment}, and
 * the worker has committed everything up to {@code applied}.
 *
 * <p>The first half is a fact about the source's WAL, so it stays true whoever says it and however
 * late. A crash of the replica can undo the second half, so the replica checks that as it
 * publishes. A channel therefore writes nothing for as long as it has no part.
 */
public record ResolvedLsn(TimedLsn timedLsn, Lsn applied) {
  public static final ResolvedLsn NONE = new ResolvedLsn(TimedLsn.ZERO, Lsn.ZERO);

  public void writeTo(ByteWriter out) {
    timedLsn.writeTo(out);
    out.int64(applied.bits());
  }

  public static ResolvedLsn read(ByteReader in) {
    return new ResolvedLsn(TimedLsn.read(in), new Lsn(in.int64()));
  }
}
