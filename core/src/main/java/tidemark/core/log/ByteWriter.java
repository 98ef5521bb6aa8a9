package tidemark.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/** A growing buffer of big-endian values. */
public final class ByteWriter {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes;
  private int size;

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  public int size() {
    return size;
  }

  public ByteWriter int8(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter flag(boolean value) {
    return int8(value ? 1 : 0);
  }

  public ByteWriter int16(int value) {
    reserve(2);
    bytes[size] = (byte) (value >>> 8);
    bytes[size + 1] = (byte) value;
    size += 2;
    return this;
  }

  public ByteWriter int32(int value) {
    reserve(4);
    size += 4;
    return int32At(size - 4, value);
  }

  /** Overwrites four bytes, for a length that is known only after what it measures. */
  public ByteWriter int32At(int index, int value) {
    INT.set(bytes, index, value);
    return this;
  }

  public ByteWriter int64(long value) {
    reserve(8);
    LONG.set(bytes, size, value);
    size += 8;
    return this;
  }

  /** Seven bits to a byte, lowest first: for numbers that are usually small. */
  public ByteWriter varint(long value) {
    reserve(varintBytes(value));
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  public static int varintBytes(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  public ByteWriter bytes(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** The bytes, preceded by their number. */
  public ByteWriter block(byte[] source) {
    return varint(source.length).bytes(source, 0, source.length);
  }

  public ByteWriter text(String value) {
    return block(value.getBytes(UTF_8));
  }

  /** A number in decimal digits, as PostgreSQL reads it. */
  public ByteWriter decimal(long value) {
    if (value < 0) {
      byte[] text = Long.toString(value).getBytes(UTF_8);
      return bytes(text, 0, text.length);
    }
    int count = 1;
    for (long bound = 10; count < 19 && value >= bound; bound *= 10) {
      count++;
    }
    return digits(value, count);
  }

  /** The last digits of a number that is not negative, with leading zeros. */
  public ByteWriter digits(long value, int count) {
    reserve(count);
    long rest = value;
    for (int i = size + count - 1; i >= size; i--) {
      bytes[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    size += count;
    return this;
  }

  /** A count, then each element. */
  public <T> ByteWriter list(List<T> elements, BiConsumer<T, ByteWriter> writer) {
    varint(elements.size());
    elements.forEach(element -> writer.accept(element, this));
    return this;
  }

  /** All that was written, followed by its checksum. Nothing may be written afterwards. */
  public byte[] withChecksum() {
    int32(checksum(bytes, size));
    return size == bytes.length ? bytes : toArray();
  }

  static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  public void copyTo(byte[] target, int offset) {
    System.arraycopy(bytes, 0, target, offset, size);
  }

  /**
   * The underlying buffer, not a copy. Its first {@link #size} bytes are valid until the next
   * write.
   */
  public byte[] array() {
    return bytes;
  }

  public void clear() {
    size = 0;
  }

  /** Forgets what has been written since it had that size. */
  public void truncate(int earlierSize) {
    size = earlierSize;
  }

  public byte[] toArray() {
    return slice(0, size);
  }

  public byte[] slice(int from, int to) {
    return Arrays.copyOfRange(bytes, from, to);
  }

  private void reserve(int more) {
    if (bytes.length - size < more) {
      bytes = Arrays.copyOf(bytes, Math.addExact(Math.addExact(size, more), size / 2 + 64));
    }
  }
}
