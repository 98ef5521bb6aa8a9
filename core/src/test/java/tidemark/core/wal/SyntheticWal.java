package tidemark.core.wal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import tidemark.core.log.Lsn;
import tidemark.core.wal.catalog.CatalogSnapshot.Server;
import tidemark.core.wal.tuple.Lz4Decompressor;

/** Writes WAL as PostgreSQL 18 does, for one published table {@code (id int4, body text)}. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here is from ByteBuffer.allocate().
final class SyntheticWal {
  static final Lsn START = new Lsn(1 << 20);
  static final int TABLE = 20_000;
  static final int TOAST_TABLE = 20_001;
  static final int PG_CLASS = 1259;
  static final int DATABASE = 5;

  private static final int TABLESPACE = 1663;
  private static final int SEGMENT_BYTES = 1 << 20;
  private static final int PAGE_BYTES = 8192;
  private static final long SYSTEM_ID = 77;

  static final Server SERVER = new Server(18, SYSTEM_ID, DATABASE, TABLESPACE, SEGMENT_BYTES);
  static final Lz4Decompressor NO_LZ4 = (block, at, length, target) -> -1;

  /** Makes nothing but the letter x of any block. */
  static final Lz4Decompressor LZ4_OF_X =
      (block, at, length, target) -> {
        Arrays.fill(target, (byte) 'x');
        return target.length;
      };

  /** A record before it gets its length, link and checksum. */
  @SuppressWarnings("ArrayRecordComponent")
  record Draft(int xid, int resourceManager, int info, byte[] body) {}

  private final ByteArrayOutputStream unread = new ByteArrayOutputStream();
  private long position = START.bits();
  private long previous;

  static Draft insert(int xid, int topLevelXid, int textBytes) {
    return insert(xid, topLevelXid, 42, textBytes);
  }

  static Draft insert(int xid, int topLevelXid, int id, int textBytes) {
    byte[] tuple = tuple(textBytes);
    ByteBuffer.wrap(tuple).order(ByteOrder.LITTLE_ENDIAN).putInt(6, id);
    return heap(xid, topLevelXid, 0x00, TABLE, tuple, new byte[] {1, 0, 0x08});
  }

  static Draft insertInAnotherDatabase(int xid, int topLevelXid) {
    Draft insert = insert(xid, topLevelXid, 0);
    ByteBuffer.wrap(insert.body()).order(ByteOrder.LITTLE_ENDIAN).putInt(15, DATABASE + 1);
    return insert;
  }

  /** For {@link #LZ4_OF_X}. */
  static Draft compressedInsert(int xid, int storedBytes, int textBytes) {
    ByteBuffer tuple = ByteBuffer.wrap(tuple(storedBytes)).order(ByteOrder.LITTLE_ENDIAN);
    tuple.putInt(10, (4 + storedBytes) << 2 | 2).putInt(14, 1 << 30 | textBytes);
    return heap(xid, 0, 0x00, TABLE, tuple.array(), new byte[] {1, 0, 0x08});
  }

  static Draft speculativeInsert(int xid) {
    return heap(xid, 0, 0x00, TABLE, tuple(3), new byte[] {1, 0, 0x0C});
  }

  static Draft confirm(int xid) {
    return heap(xid, 0, 0x50, TABLE, new byte[0], new byte[2]);
  }

  static Draft toastChunk(int xid, int sequence) {
    ByteBuffer tuple = buffer(2000).putShort((short) 3).putShort((short) 2).put((byte) 24);
    tuple.put((byte) 0).putInt(9).putInt(sequence).putInt(1986 << 2);
    return heap(xid, 0, 0x00, TOAST_TABLE, tuple.array(), new byte[] {1, 0, 0x18});
  }

  static Draft update(int xid) {
    byte[] main = written(buffer(99).putInt(0).putInt(0x18 << 24).put(new byte[6]).put(tuple(1)));
    return heap(xid, 0, 0x20, TABLE, tuple(5), main);
  }

  static Draft delete(int xid) {
    byte[] main = written(buffer(99).putInt(0).putInt(0x04 << 24).put(tuple(1)));
    return heap(xid, 0, 0x10, TABLE, new byte[0], main);
  }

  static Draft multiInsert(int xid) {
    ByteBuffer rows = buffer(99).putShort((short) 10).put(tuple(1)).put((byte) 0);
    rows.putShort((short) 11).put(tuple(2));
    byte[] body = body(0, TABLE, written(rows), new byte[] {0x0A, 0, 2, 0});
    return new Draft(xid, WalRecord.HEAP2, 0x50, body);
  }

  static Draft truncate(int xid) {
    return plain(xid, WalRecord.HEAP, 0x30, integers(DATABASE, 1, 0, TABLE));
  }

  static Draft catalogWrite(int xid) {
    byte[] main = integers(xid, 0, 0, 0, TABLESPACE, DATABASE, PG_CLASS, 0, 0);
    return plain(xid, WalRecord.HEAP2, 0x70, main);
  }

  static Draft message(int xid, int database, int contentBytes) {
    ByteBuffer main = buffer(26 + contentBytes).putInt(database).putInt(1);
    main.putLong(2).putLong(contentBytes).put((byte) 'p');
    return plain(xid, WalRecord.LOGICAL_MESSAGE, 0, main.array());
  }

  static Draft commit(int xid, int... subXids) {
    ByteBuffer main = buffer(16 + 4 * subXids.length).putLong(1).putInt(0x02);
    return plain(
        xid,
        WalRecord.TRANSACTION,
        0x80,
        main.putInt(subXids.length).put(integers(subXids)).array());
  }

  /** Drops the table's file, has a statistics entry, and invalidates the table. */
  static Draft commitOfDdl(int xid) {
    ByteBuffer main = buffer(99).putLong(1).putInt(0x10D).put(integers(DATABASE, TABLESPACE));
    main.put(integers(1, TABLESPACE, DATABASE, TABLE)).put(integers(1, 0, 0, 0, 0));
    main.put(integers(1, 0xFE, DATABASE, TABLE, 0));
    return plain(xid, WalRecord.TRANSACTION, 0x80, written(main));
  }

  static Draft abort(int xid) {
    return plain(xid, WalRecord.TRANSACTION, 0x20, new byte[8]);
  }

  static Draft catalogInsert(int xid, int file, int item, byte[] row, int columns) {
    byte[] main = written(buffer(3).putShort((short) item).put((byte) 0));
    return heap(xid, 0, 0x00, file, written(catalogTuple(buffer(300), columns).put(row)), main);
  }

  /** Logs only the bytes that differ, as PostgreSQL does if the row stays on its page. */
  static Draft catalogUpdate(
      int xid, int file, int oldItem, int item, byte[] before, byte[] after, int columns) {
    int prefix = Arrays.mismatch(before, after);
    int suffix = 0;
    while (before[before.length - suffix - 1] == after[after.length - suffix - 1]) {
      suffix++;
    }
    ByteBuffer data = buffer(300).putShort((short) prefix).putShort((short) suffix);
    catalogTuple(data, columns).put(after, prefix, after.length - prefix - suffix);
    byte[] main = Arrays.copyOf(integers(xid, 0x60 << 24 | oldItem, 0, item), 14);
    return heap(xid, 0, 0x20, file, written(data), main);
  }

  static Draft createFile(int xid, int file) {
    return plain(xid, WalRecord.STORAGE, 0x10, integers(TABLESPACE, DATABASE, file, 0));
  }

  /** The image of a page with one frozen row. */
  static Draft wholePage(int xid, int file, byte[] row, int columns) {
    int tupleBytes = 24 + row.length;
    ByteBuffer body = buffer(400).put((byte) 0).put((byte) 0x10).putShort((short) 0);
    body.putShort((short) (28 + tupleBytes)).putShort((short) 28).put((byte) 0x03);
    body.put(integers(TABLESPACE, DATABASE, file, 0));
    body.put(integers(0, 0, 0, 28, 0, 0, tupleBytes << 17 | 1 << 15 | (PAGE_BYTES - tupleBytes)));
    catalogTuple(body.put(new byte[18]), columns).put(row);
    return new Draft(xid, WalRecord.XLOG, 0xB0, written(body));
  }

  static Draft relationMap(int xid, int catalog, int file) {
    byte[] main = integers(DATABASE, TABLESPACE, 0, 0, 1, catalog, file);
    return plain(xid, WalRecord.RELATION_MAP, 0, main);
  }

  private static ByteBuffer catalogTuple(ByteBuffer out, int columns) {
    return out.putShort((short) columns).putShort((short) 0x0B00).put((byte) 24).put((byte) 0);
  }

  /** The server has restarted with this {@code wal_level}, of which 2 is {@code logical}. */
  static Draft walLevel(int level) {
    return plain(0, WalRecord.XLOG, 0x60, integers(0, 0, 0, 0, 0, level, 0));
  }

  static Draft catalogRewrite(int xid) {
    return plain(xid, WalRecord.HEAP2, 0x00, integers(xid, DATABASE, PG_CLASS));
  }

  /** The copy of a database's folder to another tablespace. */
  static Draft databaseMove(int xid, int database) {
    return plain(xid, WalRecord.DATABASE, 0x00, integers(database, TABLESPACE, database, 30_000));
  }

  /** Only the newest transaction is running. */
  static Draft runningTransactions(int xid) {
    return plain(0, WalRecord.STANDBY, 0x10, integers(1, 0, 0, xid + 1, xid, 2, xid));
  }

  private static byte[] tuple(int textBytes) {
    ByteBuffer tuple = buffer(14 + textBytes).putShort((short) 2).putShort((short) 2);
    tuple.put((byte) 24).put((byte) 0).putInt(42).putInt((4 + textBytes) << 2);
    return tuple.put("x".repeat(textBytes).getBytes(UTF_8)).array();
  }

  private static Draft heap(
      int xid, int topLevelXid, int info, int file, byte[] data, byte[] main) {
    return new Draft(xid, WalRecord.HEAP, info, body(topLevelXid, file, data, main));
  }

  /** The block has a short page image, which precedes its data. */
  private static byte[] body(int topLevelXid, int file, byte[] data, byte[] main) {
    ByteBuffer body = buffer(64 + data.length + main.length);
    body.put((byte) 0).put((byte) (data.length > 0 ? 0x30 : 0x10)).putShort((short) data.length);
    body.putShort((short) 4).putShort((short) 24).put((byte) 0x05).putShort((short) 8000);
    body.put(integers(TABLESPACE, DATABASE, file, 0));
    if (topLevelXid != 0) {
      body.put((byte) 252).putInt(topLevelXid);
    }
    return written(body.put((byte) 255).put((byte) main.length).putInt(-1).put(data).put(main));
  }

  private static Draft plain(int xid, int resourceManager, int info, byte[] main) {
    byte[] body = buffer(5 + main.length).put((byte) 254).putInt(main.length).put(main).array();
    return new Draft(xid, resourceManager, info, body);
  }

  void append(Draft draft) {
    int length = WalRecord.HEADER_BYTES + draft.body().length;
    ByteBuffer record = buffer((length + 7) & -8).putInt(length).putInt(draft.xid());
    record.putLong(previous).put((byte) draft.info()).put((byte) draft.resourceManager());
    CRC32C checksum = new CRC32C();
    checksum.update(draft.body());
    checksum.update(record.array(), 0, 20);
    record.putShort((short) 0).putInt((int) checksum.getValue()).put(draft.body());
    for (int done = 0; done < record.capacity(); ) {
      if (position % PAGE_BYTES == 0) {
        appendPageHeader(done == 0 ? 0 : length - done);
      }
      previous = done == 0 ? position : previous;
      int count = (int) Math.min(record.capacity() - done, PAGE_BYTES - position % PAGE_BYTES);
      unread.write(record.array(), done, count);
      position += count;
      done += count;
    }
  }

  private void appendPageHeader(int remaining) {
    boolean isLong = position % SEGMENT_BYTES == 0;
    ByteBuffer header = buffer(40).putShort((short) 0xD118);
    header.putShort((short) ((remaining > 0 ? 1 : 0) | (isLong ? 2 : 0))).putInt(1);
    header.putLong(position).putLong(remaining);
    header.putLong(SYSTEM_ID).putInt(SEGMENT_BYTES).putInt(PAGE_BYTES);
    unread.write(header.array(), 0, isLong ? 40 : 24);
    position += isLong ? 40 : 24;
  }

  Lsn end() {
    return new Lsn(position);
  }

  /** Where the bytes that {@link #take} will return begin. */
  long unreadStart() {
    return position - unread.size();
  }

  /** What has been appended since the last call. */
  byte[] take() {
    byte[] bytes = unread.toByteArray();
    unread.reset();
    return bytes;
  }

  private static byte[] integers(int... values) {
    ByteBuffer bytes = buffer(4 * values.length);
    bytes.asIntBuffer().put(values);
    return bytes.array();
  }

  private static ByteBuffer buffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static byte[] written(ByteBuffer buffer) {
    return Arrays.copyOf(buffer.array(), buffer.position());
  }
}
