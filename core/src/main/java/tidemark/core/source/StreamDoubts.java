package tidemark.core.source;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import tidemark.core.log.Lsn;

/**
 * Finds the streamed transactions for which a walsender may have misread the catalogs.
 *
 * <p>It keeps the command ids of a savepoint that has changed a row of the catalogs and was rolled
 * back. If the transaction changes that row again, they count for the new change until the
 * walsender comes to it. A table can then seem unpublished, and its rows are left out in silence.
 *
 * <p>Such a savepoint need leave no trace in the stream. But its ids do harm only after a later
 * change of the catalogs, which is either rolled back in turn or makes the commit record longer.
 */
public final class StreamDoubts {
  /** With its padding, and with no subtransaction or invalidation message. */
  private static final int PLAIN_COMMIT_BYTES = 48;

  private final Lsn start;
  private final Set<Integer> doubted = new HashSet<>();
  private boolean inStream;
  private boolean isDoubtedCommit;

  /** The walsender has spilled what lies before {@code start}, and reports no rollback of that. */
  public StreamDoubts(Lsn start) {
    this.start = start;
  }

  /** Takes each message, and returns whether it belongs to a streamed transaction. */
  public boolean follow(byte[] message) {
    int tag = PgOutput.tagOf(message);
    isDoubtedCommit = false;
    if (tag != 'S' && tag != 'c' && tag != 'A') {
      boolean wasInStream = inStream;
      inStream &= tag != 'E';
      return wasInStream;
    }
    ByteBuffer body = ByteBuffer.wrap(message).position(PgOutput.BODY_OFFSET);
    int xid = body.getInt();
    if (tag == 'S') {
      inStream = true;
      if (!PgOutput.lsnOf(message).covers(start)) {
        doubted.add(xid);
      }
    } else if (tag == 'c') {
      TransactionDigests.Digest commit = TransactionDigests.Digest.of(body, 0);
      isDoubtedCommit =
          doubted.remove(xid) || commit.end().bits() - commit.begin().bits() > PLAIN_COMMIT_BYTES;
    } else if (body.getInt() == xid) {
      doubted.remove(xid);
    } else {
      doubted.add(xid);
    }
    return true;
  }

  /** Whether the last message was the commit of such a transaction. */
  public boolean isDoubtedCommit() {
    return isDoubtedCommit;
  }
}
