package tidemark.lab.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Optional;
import tidemark.core.log.ByteWriter;
import tidemark.core.schema.Table;
import tidemark.lab.checker.LoadedSource;

/** Writes a walsender's messages, with {@code pgoutput} version 2 inside, each in a block. */
final class PgOutputMessages implements Changes {
  private static final long POSTGRES_EPOCH_MICROS = 946_684_800_000_000L;
  private static final int NOT_STREAMING = 0;

  private record Begin(int xid, long at, long end, long micros) {}

  private final WorkloadLayout layout;
  private final Optional<PartitionRowFilter> rowFilter;
  private final long bytesPerRow;
  private final ByteWriter out = new ByteWriter(256);
  private final BitSet described = new BitSet();
  private BitSet describedHere = described;
  private int streamedXid = NOT_STREAMING;
  private long lsn;
  private long sentMicros = LoadedSource.nowMicros();
  private int block;

  /** The ordinary transaction that has begun, for as long as none of it has been written. */
  private Optional<Begin> unwritten = Optional.empty();

  /** With a row filter, only matching rows are written, and only the transactions that have any. */
  PgOutputMessages(WorkloadLayout layout, Optional<PartitionRowFilter> rowFilter) {
    this.rowFilter = rowFilter;
    this.layout = layout;
    this.bytesPerRow = layout.bytesPerRow();
  }

  int buffered() {
    return out.size();
  }

  void flush(OutputStream socket) throws IOException {
    writeLeftOut();
    BlockFraming.send(out, socket);
  }

  /** Sets the send time. Reading the clock for every message would cost too much. */
  void tick(long nowMicros) {
    sentMicros = nowMicros;
  }

  /** Sets where in the log the next messages lie. */
  void moveTo(long position) {
    lsn = position;
  }

  void keepalive(long end) {
    writeLeftOut();
    block = BlockFraming.begin(out);
    out.int8('k').int64(end).int64(sentMicros - POSTGRES_EPOCH_MICROS).int8(0);
    close();
  }

  void begin(int xid, long end, long micros) {
    unwritten = Optional.of(new Begin(xid, lsn, end, micros));
    if (rowFilter.isEmpty()) {
      writeBegin();
    }
  }

  void commit(long end, long micros) {
    if (unwritten.isEmpty()) {
      open('C', end);
      closeCommit(end, micros);
    }
  }

  private void writeBegin() {
    if (unwritten.isPresent()) {
      Begin begin = unwritten.get();
      unwritten = Optional.empty();
      open('B', begin.at()).int64(begin.end() - LogStep.END_RECORD);
      out.int64(begin.micros() - POSTGRES_EPOCH_MICROS).int32(begin.xid());
      close();
    }
  }

  /**
   * The last transaction that was left out is sent empty: its LSN and time advance the watermarks.
   */
  private void writeLeftOut() {
    if (unwritten.isPresent()) {
      Begin last = unwritten.get();
      writeBegin();
      commit(last.end(), last.micros());
    }
  }

  /**
   * Starts a chunk whose changes belong to {@code subXid}, which may be {@code xid} itself.
   *
   * @param describedInStream the tables described within this streamed transaction so far
   */
  void streamStart(int xid, int subXid, boolean first, BitSet describedInStream) {
    writeLeftOut();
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
    writeLeftOut();
    open('c', end).int32(xid);
    closeCommit(end, micros);
  }

  void streamAbort(int xid, int subXid) {
    writeLeftOut();
    open('A', lsn).int32(xid).int32(subXid);
    close();
  }

  @Override
  public void change(int table, Operation operation, long key, int stamp) {
    if (rowFilter.isPresent() && !rowFilter.get().keeps(table, key)) {
      lsn += bytesPerRow;
      return;
    }
    writeBegin();
    RowValues rows = layout.rows().get(table);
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
        int value = BlockFraming.begin(out.int8('t'));
        rows.writeValue(out, key, stamp, column);
        BlockFraming.end(out, value);
      }
    }
    close();
    lsn += bytesPerRow;
  }

  /** A walsender gives such a message no place in the log. */
  private void relation(Table table) {
    openWithXid('R', 0);
    out.int32(table.id());
    writeName(table.schema());
    writeName(table.name());
    out.int8('d').int16(table.columns().size());
    for (int position = 0; position < table.columns().size(); position++) {
      Table.Column column = table.columns().get(position);
      out.int8(position < table.key().size() ? 1 : 0);
      writeName(column.name());
      out.int32(column.typeOid()).int32(column.typeModifier());
    }
    close();
  }

  private void writeName(String name) {
    byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
    out.bytes(bytes, 0, bytes.length).int8(0);
  }

  private void closeCommit(long end, long micros) {
    out.int8(0).int64(end - LogStep.END_RECORD).int64(end).int64(micros - POSTGRES_EPOCH_MICROS);
    close();
  }

  private void openWithXid(char type, long position) {
    open(type, position);
    if (streamedXid != NOT_STREAMING) {
      out.int32(streamedXid);
    }
  }

  private ByteWriter open(char type, long position) {
    block = BlockFraming.begin(out);
    out.int8('w').int64(position).int64(position).int64(sentMicros - POSTGRES_EPOCH_MICROS);
    return out.int8(type);
  }

  private void close() {
    BlockFraming.end(out, block);
  }
}
