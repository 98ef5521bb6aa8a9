package tidemark.node.io.replica.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.core.ParameterList;
import org.postgresql.util.PGBinaryObject;
import org.postgresql.util.PGobject;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.LargeValue;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Pipeline;

/**
 * A {@code text[]} parameter whose elements are row literals such as {@code ("1","a",)}. The array
 * is sent in binary, so values are escaped once and never decoded into Java strings. The server
 * casts it to a composite type, which calls each column's own input function.
 *
 * <p>A literal with a large value is sent in segments, which the server joins with that value.
 */
public final class RowArray extends PGobject implements PGBinaryObject, Pipeline.Parameter {
  /** What stands in a statement for an array that {@linkplain #isSegmented is segmented}. */
  public static final String ASSEMBLED = "tidemark_data.assemble(?)";

  private static final int COUNT_AT = 12;

  private final transient ByteWriter out;
  private int rows;
  private boolean segmented;
  private boolean hasUnchangedToast;

  public RowArray(int expectedRows) {
    this(new ByteWriter(20 + 128 * expectedRows));
  }

  /** It overwrites the buffer, and needs it until it is {@linkplain #copied copied}. */
  public RowArray(ByteWriter buffer) {
    setType("text[]");
    out = buffer;
    out.clear();
    // The header: one dimension, no nulls, the elements' type, their count so far, and the first
    // index.
    out.int32(1).int32(0).int32(TypeOid.TEXT).int32(0).int32(1);
  }

  /** The versions as the table's {@code write} type; SQL's null if there are none. */
  public static RowArray of(List<TableWrites.Version> versions) {
    RowArray array = new RowArray(versions.size());
    versions.forEach(array::add);
    return array;
  }

  public void add(long... numbers) {
    int start = begin();
    for (int i = 0; i < numbers.length; i++) {
      out.decimal(numbers[i]).int8(i + 1 < numbers.length ? ',' : ')');
    }
    end(start);
  }

  public void add(TableWrites.Version version) {
    int start = begin();
    Tuple row = version.row();
    for (int column = 0; column < row.columns(); column++) {
      if (row.isLarge(column)) {
        start = refer(row.large(column), start);
      } else if (row.hasValue(column)) {
        quote(row.array(), row.from(column), row.to(column));
      }
      out.int8(',');
    }
    out.decimal(version.from().bits()).int8(',');
    if (!version.to().equals(Lsn.MAX)) {
      out.decimal(version.to().bits());
    }
    out.int8(',');
    if (row.hasUnchangedToast()) {
      hasUnchangedToast = true;
      byte[] kept =
          IntStream.range(0, row.columns())
              .filter(row::isUnchangedToast)
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(",", "{", "}"))
              .getBytes(UTF_8);
      quote(kept, 0, kept.length);
    }
    out.int8(')');
    end(start);
  }

  /**
   * Ends the segment at {@code start}, adds one for the value, and returns where the next starts.
   */
  private int refer(LargeValue value, int start) {
    segmented = true;
    out.int8('"');
    end(start);
    byte[] reference = ("@" + value.length() + " " + value.name()).getBytes(UTF_8);
    out.int32(reference.length).bytes(reference, 0, reference.length);
    rows++;
    return out.int32(0).int8('"').size() - 1;
  }

  public boolean hasUnchangedToast() {
    return hasUnchangedToast;
  }

  public boolean isSegmented() {
    return segmented;
  }

  /** What stands for it in a statement. */
  public String placeholder() {
    return segmented ? ASSEMBLED : "?";
  }

  @Override
  public void bind(ParameterList list, int index) throws SQLException {
    copied().bind(list, index);
  }

  /** The same parameter, in memory of its own. */
  public Pipeline.Parameter copied() {
    if (rows == 0) {
      return (list, index) -> list.setNull(index, TypeOid.TEXT_ARRAY);
    }
    byte[] bytes = out.toArray();
    return (list, index) -> list.setBinaryParameter(index, bytes, TypeOid.TEXT_ARRAY);
  }

  private void quote(byte[] bytes, int from, int to) {
    out.int8('"');
    int run = from;
    for (int i = from; i < to; i++) {
      if (bytes[i] == '"' || bytes[i] == '\\') {
        out.bytes(bytes, run, i + 1 - run);
        run = i; // The next run begins with it again, which doubles it.
      }
    }
    out.bytes(bytes, run, to - run).int8('"');
  }

  private int begin() {
    return out.int32(0).int8('(').size() - 1;
  }

  private void end(int start) {
    out.int32At(start - Integer.BYTES, out.size() - start).int32At(COUNT_AT, ++rows);
  }

  @Override
  public int lengthInBytes() {
    return rows == 0 ? 0 : out.size(); // The driver sends an empty object as null.
  }

  @Override
  public void toBytes(byte[] target, int offset) {
    out.copyTo(target, offset);
  }

  @Override
  public void setByteValue(byte[] value, int offset) {
    throw new UnsupportedOperationException("a RowArray is only ever sent");
  }
}
