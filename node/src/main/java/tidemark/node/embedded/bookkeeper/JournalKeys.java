package tidemark.node.embedded.bookkeeper;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import tidemark.node.io.queue.LedgerClient;

/**
 * Completes a ledger's key where the journal was cut short inside it.
 *
 * <p>Such a record has no checksum, and would be replayed with zeros for its end. The node would
 * then refuse the ledger's entries and its fence for ever, or fail every start if its index has the
 * true key already. All our ledgers have the same key, so what was meant is known.
 */
final class JournalKeys {
  /** A record is its length, a ledger and an entry; that of a key goes on with length and key. */
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private JournalKeys() {}

  /** Must run before the journal is replayed. */
  static void mend(Journal journal) throws IOException, GeneralSecurityException {
    byte[] key = LedgerClient.key();
    byte[] whole =
        ByteBuffer.allocate(Integer.BYTES + key.length).putInt(key.length).put(key).array();
    LogMark mark = journal.getLastLogMark().getCurMark();
    File folder = journal.getJournalDirectory();
    for (long id : Journal.listJournalIds(folder, each -> each >= mark.getLogFileId())) {
      Journal.JournalScanner mender =
          (version, offset, record) -> {
            if (isTorn(record, whole)) {
              File file = new File(folder, Long.toHexString(id) + ".txn");
              overwrite(file, offset + Integer.BYTES + HEADER_BYTES, whole);
            }
          };
      journal.scanJournal(
          id, id == mark.getLogFileId() ? mark.getLogFileOffset() : 0, mender, false);
    }
  }

  private static boolean isTorn(ByteBuffer record, byte[] whole) {
    return record.limit() == HEADER_BYTES + whole.length
        && record.getLong(Long.BYTES) == BookieImpl.METAENTRY_ID_LEDGER_KEY
        && !record.slice(HEADER_BYTES, whole.length).equals(ByteBuffer.wrap(whole));
  }

  private static void overwrite(File file, long position, byte[] bytes) throws IOException {
    try (RandomAccessFile out = new RandomAccessFile(file, "rwd")) {
      out.seek(position);
      out.write(bytes);
    }
  }
}
