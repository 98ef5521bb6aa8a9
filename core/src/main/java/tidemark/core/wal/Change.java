package tidemark.core.wal;

import tidemark.core.wal.tuple.TableLayout;

/**
 * A row change, a truncation or a logical message that waits to be sent.
 *
 * @param xid the transaction or subtransaction that made it
 * @param table the table that must be described before it is sent, or null
 * @param message in the form that it has in a committed transaction
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Change(int xid, TableLayout table, byte[] message) {
  private static final int OVERHEAD_BYTES = 48;

  long heapBytes() {
    return (long) message.length + OVERHEAD_BYTES;
  }
}
