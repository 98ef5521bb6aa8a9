package tidemark.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.OptionalInt;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;

/** Writes replication messages as a walsender does. */
public final class WalsenderMessages {
  /** A message inside a transaction, which names its subtransaction only when it is streamed. */
  public record Content(char tag, byte[] body) {
    public byte[] at(long lsn, OptionalInt streamedBy) {
      ByteWriter out = data(lsn, tag);
      streamedBy.ifPresent(out::int32);
      return out.bytes(body, 0, body.length).toArray();
    }
  }

  private WalsenderMessages() {}

  public static byte[] keepalive(long lsn) {
    return new ByteWriter(18).int8('k').int64(lsn).int64(0).flag(false).toArray();
  }

  public static byte[] begin(int xid, long commitStart) {
    return data(0, 'B').int64(commitStart).int64(0).int32(xid).toArray();
  }

  public static byte[] commit(long start, long end, long micros) {
    return commitRecord(data(end, 'C'), start, end, micros);
  }

  public static byte[] streamStart(int xid, boolean first) {
    return data(0, 'S').int32(xid).flag(first).toArray();
  }

  public static byte[] streamStop() {
    return data(0, 'E').toArray();
  }

  public static byte[] streamCommit(int xid, long start, long end, long micros) {
    return commitRecord(data(end, 'c').int32(xid), start, end, micros);
  }

  public static byte[] streamAbort(int xid, int subXid) {
    return data(0, 'A').int32(xid).int32(subXid).toArray();
  }

  public static Content insert(int table, Tuple row) {
    return new Content('I', tuple(new ByteWriter(64).int32(table), 'N', row).toArray());
  }

  public static Content update(int table, Tuple row) {
    return new Content('U', insert(table, row).body());
  }

  public static Content update(int table, Tuple oldKey, Tuple row) {
    ByteWriter out = tuple(new ByteWriter(64).int32(table), 'K', oldKey);
    return new Content('U', tuple(out, 'N', row).toArray());
  }

  public static Content delete(int table, Tuple key) {
    return new Content('D', tuple(new ByteWriter(64).int32(table), 'K', key).toArray());
  }

  public static Content truncate(int table) {
    return new Content('T', new ByteWriter(9).int32(1).int8(0).int32(table).toArray());
  }

  public static Content logicalMessage(String prefix, String content) {
    return logicalMessage(0, prefix, content);
  }

  /** {@code end} is where its WAL record ends. */
  public static Content logicalMessage(long end, String prefix, String content) {
    byte[] text = content.getBytes(UTF_8);
    ByteWriter out = cString(new ByteWriter(64).flag(true).int64(end), prefix);
    return new Content('M', out.int32(text.length).bytes(text, 0, text.length).toArray());
  }

  public static Content relation(Table table) {
    ByteWriter out = new ByteWriter(64).int32(table.id());
    cString(cString(out, table.schema()), table.name()).int8('d').int16(table.columns().size());
    for (Table.Column column : table.columns()) {
      cString(out.int8(0), column.name()).int32(column.typeOid()).int32(column.typeModifier());
    }
    return new Content('R', out.toArray());
  }

  private static ByteWriter data(long lsn, char tag) {
    return new ByteWriter(64).int8('w').int64(lsn).int64(lsn).int64(0).int8(tag);
  }

  private static byte[] commitRecord(ByteWriter out, long start, long end, long micros) {
    return out.int8(0).int64(start).int64(end).int64(micros - PgOutput.EPOCH_MICROS).toArray();
  }

  private static ByteWriter tuple(ByteWriter out, char tag, Tuple row) {
    row.writeTo(out.int8(tag));
    return out;
  }

  private static ByteWriter cString(ByteWriter out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return out.bytes(bytes, 0, bytes.length).int8(0);
  }
}
