package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * The out-of-line values that one transaction has written for its next row. The WAL has them as
 * inserts into the TOAST table, just before the row that points to them.
 */
public final class ToastValues {
  /** For a row that no chunk has preceded. It has no room for any. */
  public static final ToastValues NONE = new ToastValues(0);

  /** Charged for each value, so that the limit also bounds a multitude of tiny ones. */
  private static final int VALUE_OVERHEAD_BYTES = 96;

  private static final StoredType CHUNK_DATA =
      StoredType.unsupported(new StoredType.Storage(17, "bytea", StoredType.VARLENA, 4));

  private static final class Value {
    private byte[] bytes = new byte[0];
    private int size;
    private int chunks;

    /** What follows {@link #bytes} in the file. */
    private int filedFrom;

    private int filedBytes;
  }

  private final int maxBytes;
  private final Map<Integer, Value> values = new HashMap<>();
  private final ToastFile.Maker files;
  private final int maxFiledBytes;
  private int heldBytes;

  /** Null until half of {@link #maxBytes} is held. */
  private ToastFile file;

  private boolean hasAskedForFile;

  private int filedBytes;

  /** The buffers that hold {@code maxBytes} of values may be up to half as large again. */
  public ToastValues(int maxBytes) {
    this(maxBytes, ToastFile.Maker.NONE, 0);
  }

  /** The same, with so much more room in a file. */
  public ToastValues(int maxBytes, ToastFile.Maker files, int maxFiledBytes) {
    this.maxBytes = maxBytes;
    this.files = files;
    this.maxFiledBytes = maxFiledBytes;
  }

  /** Takes a row of a TOAST table, in the form that {@link RowPrinter} takes any other row. */
  public void addChunk(byte[] bytes, int offset, int length) {
    HeapTuple tuple = HeapTuple.read(bytes, offset, length);
    if (tuple.attributeCount() != 3 || tuple.nullBitmap().remaining() > 0) {
      throw malformed("a TOAST chunk does not have three columns");
    }
    DatumReader row = tuple.data();
    int valueId = row.int32();
    int sequence = row.int32();
    if (row.isAtCompressed(CHUNK_DATA)) {
      throw malformed("a TOAST chunk is itself compressed");
    }
    DatumReader chunk = row.takeValue(CHUNK_DATA);
    row.expectEnd();

    Value value = values.get(valueId);
    if (sequence != (value == null ? 0 : value.chunks)) {
      throw malformed("the chunks of a TOAST value are out of order");
    }
    int size = chunk.remaining();

    if (!hasAskedForFile && heldBytes + size > maxBytes / 2) {
      hasAskedForFile = true;
      file = files.make().orElse(null);
    }
    charge((file == null ? size : 0) + (value == null ? VALUE_OVERHEAD_BYTES : 0));
    if (value == null) {
      value = new Value();
      values.put(valueId, value);
    }
    if (file == null) {
      hold(value, chunk);
    } else {
      file(value, chunk);
    }
    value.chunks++;
  }

  private void hold(Value value, DatumReader chunk) {
    int size = chunk.remaining();
    if (value.bytes.length - value.size < size) {
      long capacity = Math.min(maxBytes, (long) value.size + size + value.size / 2);
      value.bytes = Arrays.copyOf(value.bytes, (int) capacity);
    }
    chunk.copyTo(value.bytes, value.size, size);
    value.size += size;
  }

  private void file(Value value, DatumReader chunk) {
    byte[] bytes = new byte[chunk.remaining()];
    if (value.filedBytes == 0) {
      value.filedFrom = filedBytes;
    } else if (value.filedFrom + value.filedBytes != filedBytes) {
      throw malformed("the chunks of two TOAST values are mixed");
    }
    if (bytes.length > maxFiledBytes - filedBytes) {
      throw tooLarge(maxFiledBytes);
    }
    chunk.copyTo(bytes, 0, bytes.length);
    try {
      file.append(bytes);
    } catch (IOException e) {
      throw noRoom(e);
    }
    value.filedBytes += bytes.length;
    filedBytes += bytes.length;
  }

  /** Those in the heap and those in the file. */
  public int allBytes() {
    return heldBytes + filedBytes;
  }

  public int heldBytes() {
    return heldBytes;
  }

  /** The value as it is stored, which may be compressed. */
  Optional<DatumReader> find(int valueId, Decompressor budget) {
    Value value = values.get(valueId);
    if (value == null) {
      return Optional.empty();
    } else if (value.filedBytes == 0) {
      return Optional.of(new DatumReader(value.bytes, 0, value.size, -DatumReader.VARLENA_HEADER));
    }
    byte[] whole = budget.allocate(value.size + value.filedBytes);
    System.arraycopy(value.bytes, 0, whole, 0, value.size);
    try {
      file.read(value.filedFrom, whole, value.size);
    } catch (IOException e) {
      throw noRoom(e);
    }
    return Optional.of(DatumReader.ofContent(whole));
  }

  private void charge(int bytes) {
    if (bytes > maxBytes - heldBytes) {
      throw tooLarge(maxBytes);
    }
    heldBytes += bytes;
  }

  private static UndecodableWalException tooLarge(int limit) {
    return new UndecodableWalException(
        Reason.TOO_LARGE, "a row's TOAST values are larger than " + limit + " bytes");
  }

  private static UndecodableWalException noRoom(IOException cause) {
    return new UndecodableWalException(
        Reason.TOO_LARGE, "a row's TOAST values cannot be kept in a file: " + cause.getMessage());
  }
}
