package tidemark.core.handover;

import java.nio.ByteBuffer;
import java.util.OptionalInt;
import tidemark.core.source.PgOutput;

/** Replication messages of {@code pgoutput}, for tests. A commit record is 40 bytes long. */
final class Messages {
  static final int COMMIT_BYTES = 40;

  private Messages() {}

  static byte[] begin(int xid, long commitEnd) {
    return sent(tagged('B').putLong(commitEnd - COMMIT_BYTES).putLong(0).putInt(xid));
  }

  static byte[] commit(long end) {
    return sent(commitFields(tagged('C'), end));
  }

  static byte[] streamStart(int xid) {
    return sent(tagged('S').putInt(xid).put((byte) 0));
  }

  static byte[] streamStop() {
    return sent(tagged('E'));
  }

  static byte[] streamCommit(int xid, long end) {
    return sent(commitFields(tagged('c').putInt(xid), end));
  }

  /** A row of one column. It names its transaction only in a streamed block. */
  static byte[] insert(OptionalInt streamedXid, int table, char value) {
    ByteBuffer data = tagged('I');
    streamedXid.ifPresent(data::putInt);
    data.putInt(table).put((byte) 'N').putShort((short) 1);
    return sent(data.put((byte) 't').putInt(1).put((byte) value));
  }

  private static ByteBuffer commitFields(ByteBuffer data, long end) {
    return data.put((byte) 0).putLong(end - COMMIT_BYTES).putLong(end).putLong(0);
  }

  private static ByteBuffer tagged(char tag) {
    return ByteBuffer.allocate(64).put((byte) tag);
  }

  private static byte[] sent(ByteBuffer data) {
    return PgOutput.asSent(0, data.flip());
  }
}
