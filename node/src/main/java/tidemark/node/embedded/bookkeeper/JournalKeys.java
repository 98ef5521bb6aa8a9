package tidemark.node.embedded.bookkeeper;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;

/**
 * Repairs a ledger's master key where the bookie's journal was cut short in the middle of it.
 *
 * <p>Such a record has no checksum, and would be replayed with zeros in place of its end. The
 * bookie would then refuse the ledger's entries and its fence forever, or fail at every start if
 * its index already has the true key. All our ledgers have the same key, so the right value is
 * known.
 */
final class JournalKeys {
  /**
   * A record holds its length, a ledger id and an entry id. A key record continues with the key's
   * length and the key.
   */
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private JournalKeys() {}

  /** Must run before the journal is replayed. */
  static void repair(Journal journal, byte[] key) throws IOException {
    byte[] whole =
        ByteBuffer.allocate(Integer.BYTES + key.length).putInt(key.length).put(key).array();
    LogMark logMark = journal.getLastLogMark().getCurMark();
    File folder = journal.getJournalDirectory();
    for (long id : Journal.listJournalIds(folder, each -> each >= logMark.getLogFileId())) {
      Journal.JournalScanner repairer =
          (version, offset, record) -> {
            if (isTorn(record, whole)) {
              File file = new File(folder, Long.toHexString(id) + ".txn");
              overwrite(file, offset + Integer.BYTES + HEADER_BYTES, whole);
            }
          };
      journal.scanJournal(
          id, id == logMark.getLogFileId() ? logMark.getLogFileOffset() : 0, repairer, false);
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
