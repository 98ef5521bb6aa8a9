package tidemark.node.queue;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;

/**
 * BookKeeper's storage, except that "I cannot tell", its answer for an entry that a ledger in limbo
 * lacks, is sent as a failed read. A client of the version 2 protocol does not know that answer's
 * code, and would hang up.
 */
public final class LimboStorage extends DbLedgerStorage {
  @Override
  public ByteBuf getEntry(long ledger, long entry) throws IOException, BookieException {
    try {
      return super.getEntry(ledger, entry);
    } catch (BookieException.DataUnknownException e) {
      throw new IOException("this node has not caught up on ledger " + ledger, e);
    }
  }
}
