package tidemark.core.publish;

import tidemark.core.log.ByteReader;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Lsn;
import tidemark.core.log.Moment;

/**
 * What a worker reports: its channel has no part after {@code applied} up to {@code moment}, and it
 * has committed all up to {@code applied}.
 *
 * <p>The first half is a fact about the source's log, so it stays true whoever says it and however
 * late. A crash of the replica can undo the second half, so the replica checks that as it
 * publishes. A channel therefore writes nothing for as long as it has no part.
 */
public record Reach(Moment moment, Lsn applied) {
  public static final Reach NONE = new Reach(Moment.ZERO, Lsn.ZERO);

  public void writeTo(ByteWriter out) {
    moment.writeTo(out);
    out.int64(applied.bits());
  }

  public static Reach read(ByteReader in) {
    return new Reach(Moment.read(in), new Lsn(in.int64()));
  }
}
