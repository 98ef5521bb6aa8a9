package tidemark.core.tables.wire;

import tidemark.core.Invariant;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;

/**
 * Builds one job for the extension. It belongs to one thread.
 *
 * <p>Tables and kinds may come in any order. For each table the extension writes deletes, then
 * updates, then moves, then inserts. A job names each stored row at most once, as it was before the
 * job.
 */
public final class JobEncoder {
  /** The extension refuses a larger job. */
  public static final int MAX_BYTES = 256 << 20;

  /** A segment is the least that a worker takes, so these bound how unevenly a table is shared. */
  private static final int SEGMENT_ROWS = 128;

  /** In a job that takes a millisecond or two, a worker gets some 64 rows in all. */
  private static final int SMALL_SEGMENT_ROWS = 32;

  private static final int SMALL_ROWS = 1024;
  private static final int SEGMENT_BYTES = 256 << 10;

  private static final int HEADER_BYTES = 16;
  private static final int ROWS_AT = 8;
  private static final int FLAGS_AT = 13;
  private static final int HAS_LARGE_VALUES = 1;
  private static final int NO_SEGMENT = 0;

  private final ByteWriter out;
  private final int mostSegmentRows;
  private TargetTable table;

  /** The open segment's kind, where its header and its rows begin, and how many rows it has. */
  private int kind = NO_SEGMENT;

  private int headerAt;
  private int rowsAt;
  private int segmentRows;

  public JobEncoder() {
    out = new ByteWriter(0);
    mostSegmentRows = SEGMENT_ROWS;
  }

  /** With room for so many rows, whose {@link Tuple#sizeBytes} add up to {@code rowBytes}. */
  public JobEncoder(int rows, int rowBytes) {
    out = new ByteWriter(rows * (HEADER_BYTES + Short.BYTES) + rowBytes);
    mostSegmentRows = rows < SMALL_ROWS ? SMALL_SEGMENT_ROWS : SEGMENT_ROWS;
  }

  /** Chooses the table of the rows that follow. */
  public JobEncoder into(TargetTable target) {
    if (!target.equals(table)) {
      table = target;
      kind = NO_SEGMENT;
    }
    return this;
  }

  public JobEncoder insert(Tuple row) {
    return begin('I').copy(row).end();
  }

  /** Replaces the row with the same key. Its unchanged TOAST values are not written again. */
  public JobEncoder update(Tuple row) {
    return begin('U').copy(row).end();
  }

  /** Deletes the row with the same key or, in a keyless table, one with the same values. */
  public JobEncoder delete(Tuple row) {
    return begin('D').copy(row).end();
  }

  /**
   * Replaces the row that has the key of {@code old} by one with another key, and keeps its
   * unchanged TOAST values. One worker writes all of a table that has a move, so prefer a delete
   * and an insert for a row without such values.
   */
  public JobEncoder move(Tuple old, Tuple row) {
    return begin('M').copy(old).copy(row).end();
  }

  /** Adds all changes of another job, so that several threads can each encode a part of one. */
  public JobEncoder append(JobEncoder other) {
    out.bytes(other.array(), 0, other.size());
    kind = NO_SEGMENT;
    return this;
  }

  public int size() {
    return out.size();
  }

  /** The job is the first {@link #size} bytes. They are valid until the next change. */
  public byte[] array() {
    return out.array();
  }

  public byte[] toArray() {
    return out.toArray();
  }

  private JobEncoder begin(int wanted) {
    if (wanted != kind || segmentRows == mostSegmentRows || out.size() - rowsAt >= SEGMENT_BYTES) {
      Invariant.check(table != null, "a row of a job needs a table");
      kind = wanted;
      headerAt = out.size();
      out.int32(0).int32(table.oid()).int32(0).int8(kind).int8(0);
      out.int16(table.attributes().length);
      for (short attribute : table.attributes()) {
        out.int16(attribute);
      }
      rowsAt = out.size();
      segmentRows = 0;
    }
    return this;
  }

  private JobEncoder copy(Tuple row) {
    out.bytes(row.array(), row.offset(), Short.BYTES + row.sizeBytes());
    if (Tuple.hasLargeValue(row.array(), row.offset())) {
      out.array()[headerAt + FLAGS_AT] = HAS_LARGE_VALUES;
    }
    return this;
  }

  private JobEncoder end() {
    out.int32At(headerAt, out.size() - rowsAt).int32At(headerAt + ROWS_AT, ++segmentRows);
    return this;
  }
}
