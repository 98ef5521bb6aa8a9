package tidemark.lab.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
import tidemark.core.schema.Table;
import tidemark.lab.checker.LoadedSource;

/** Writes a walsender's messages, with {@code pgoutput} version 2 inside, each in a block. */
final class Messages implements Changes {
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;
  private static final int NOT_STREAMING = 0;

  private final Layout layout;
  private final long bytesPerRow;
  private final Bytes out = new Bytes();
  private final BitSet described = new BitSet();
  private BitSet describedHere = described;
  private int streamedXid = NOT_STREAMING;
  private long lsn;
  private long sentMicros = LoadedSource.nowMicros();
  private int block;

  Messages(Layout layout) {
    this.layout = layout;
    this.bytesPerRow = layout.bytesPerRow();
  }

  int buffered() {
    return out.size();
  }

  void flush(OutputStream socket) throws IOException {
    out.drainTo(socket);
  }

  /** Sets the time of sending, which would be too dear to ask the clock for in every message. */
  void tick(long nowMicros) {
    sentMicros = nowMicros;
  }

  /** Sets where in the log the next messages lie. */
  void moveTo(long position) {
    lsn = position;
  }

  void keepalive(long end) {
    block = out.beginBlock();
    out.int8('k').int64(end).int64(sentMicros - POSTGRES_EPOCH_MICROS).int8(0);
    close();
  }

  void begin(int xid, long end, long micros) {
    open('B', lsn).int64(end - Step.END_RECORD).int64(micros - POSTGRES_EPOCH_MICROS).int32(xid);
    close();
  }

  void commit(long end, long micros) {
    open('C', end);
    closeCommit(end, micros);
  }

  /**
   * Starts a chunk whose changes belong to {@code subXid}, which may be {@code xid} itself.
   *
   * @param describedInStream the tables described within this streamed transaction so far
   */
  void streamStart(int xid, int subXid, boolean first, BitSet describedInStream) {
    open('S', lsn).int32(xid).int8(first ? 1 : 0);
    close();
    streamedXid = subXid;
    describedHere = describedInStream;
  }

  void streamStop() {
    open('E', lsn);
    close();
    streamedXid = NOT_STREAMING;
    describedHere = described;
  }

  void streamCommit(int xid, long end, long micros) {
    open('c', end).int32(xid);
    closeCommit(end, micros);
  }

  void streamAbort(int xid, int subXid) {
    open('A', lsn).int32(xid).int32(subXid);
    close();
  }

  @Override
  public void change(int table, Operation operation, long key, int stamp) {
    Rows rows = layout.rows().get(table);
    if (!describedHere.get(table)) {
      relation(rows.definition());
      describedHere.set(table);
    }
    boolean delete = operation == Operation.DELETE;
    openWithXid(delete ? 'D' : operation == Operation.INSERT ? 'I' : 'U', lsn);
    out.int32(rows.id()).int8(delete ? 'K' : 'N').int16(rows.width());
    for (int column = 0; column < rows.width(); column++) {
      if (delete && column >= rows.keyColumns()) {
        out.int8('n');
      } else {
        int value = out.int8('t').beginBlock();
        rows.writeValue(out, key, stamp, column);
        out.endBlock(value);
      }
    }
    close();
    lsn += bytesPerRow;
  }

  /** A walsender gives such a message no place in the log. */
  private void relation(Table table) {
    openWithXid('R', 0);
    out.int32(table.id()).string(table.schema()).string(table.name());
    out.int8('d').int16(table.columns().size());
    for (int position = 0; position < table.columns().size(); position++) {
      Table.Column column = table.columns().get(position);
      out.int8(position < table.key().size() ? 1 : 0).string(column.name());
      out.int32(column.typeOid()).int32(column.typeModifier());
    }
    close();
  }

  private void closeCommit(long end, long micros) {
    out.int8(0).int64(end - Step.END_RECORD).int64(end).int64(micros - POSTGRES_EPOCH_MICROS);
    close();
  }

  private void openWithXid(char type, long position) {
    open(type, position);
    if (streamedXid != NOT_STREAMING) {
      out.int32(streamedXid);
    }
  }

  private Bytes open(char type, long position) {
    block = out.beginBlock();
    out.int8('w').int64(position).int64(position).int64(sentMicros - POSTGRES_EPOCH_MICROS);
    return out.int8(type);
  }

  private void close() {
    out.endBlock(block);
  }
}
