package tidemark.core.source;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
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
 * change of the catalogs, which is either rolled back in turn or puts invalidation messages into
 * the commit record.
 */
public final class StreamDoubts {
  /** A commit record with no subtransaction or invalidation message. */
  private static final int PLAIN_COMMIT_BYTES = 46;

  /** A count and one message. */
  private static final int LEAST_INVALIDATION_BYTES = 4 + 16;

  private static final int PAGE_HEADER_BYTES = 24;

  private final Lsn start;
  private final int pageBytes;
  private final Set<Integer> doubted = new HashSet<>();

  /** For each transaction, its subtransactions with changes, by their distance from its id. */
  private final Map<Integer, BitSet> savepoints = new HashMap<>();

  private boolean inStream;
  private int xid;
  private boolean isDoubtedCommit;

  /**
   * @param start the walsender has spilled what lies before it, and reports no rollback of that
   * @param pageBytes the source's {@code wal_block_size}
   */
  public StreamDoubts(Lsn start, int pageBytes) {
    this.start = start;
    this.pageBytes = pageBytes;
  }

  /** Takes each message, and returns whether it belongs to a streamed transaction. */
  public boolean follow(byte[] message) {
    int tag = PgOutput.tagOf(message);
    isDoubtedCommit = false;
    if (tag == 0 || (!inStream && tag != 'S' && tag != 'c' && tag != 'A')) {
      return false;
    }
    ByteBuffer body = ByteBuffer.wrap(message).position(PgOutput.BODY_OFFSET);
    switch (tag) {
      case 'S' -> block(body.getInt(), PgOutput.lsnOf(message));
      case 'E' -> inStream = false;
      case 'I', 'U', 'D' -> change(body.getInt() - xid);
      case 'A' -> abort(body.getInt(), body.getInt());
      case 'c' -> commit(body.getInt(), TransactionDigests.Digest.of(body, 0));
      default -> {
        // A subtransaction that is not counted only makes a doubt likelier.
      }
    }
    return true;
  }

  private void block(int of, Lsn firstChange) {
    inStream = true;
    xid = of;
    if (!firstChange.covers(start)) {
      doubted.add(xid);
    }
  }

  private void change(int savepoint) {
    if (savepoint > 0) {
      savepoints.computeIfAbsent(xid, unused -> new BitSet()).set(savepoint);
    }
  }

  private void abort(int of, int subXid) {
    if (of == subXid) {
      savepoints.remove(of);
      doubted.remove(of);
    } else {
      doubted.add(of);
    }
  }

  /** The record lists its subtransactions after their count. The rest may be invalidations. */
  private void commit(int of, TransactionDigests.Digest record) {
    long begin = record.begin().bits();
    long end = record.end().bits();
    long headers = ((end - 1) / pageBytes - begin / pageBytes) * PAGE_HEADER_BYTES;
    BitSet listed = savepoints.remove(of);
    long known = PLAIN_COMMIT_BYTES + (listed == null ? 0 : 4 + 4L * listed.cardinality());
    isDoubtedCommit =
        doubted.remove(of) || end - begin - headers - known >= LEAST_INVALIDATION_BYTES;
  }

  /** Whether the last message was the commit of such a transaction. */
  public boolean isDoubtedCommit() {
    return isDoubtedCommit;
  }
}
