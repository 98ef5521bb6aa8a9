package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Reads the little-endian bytes of one stored value. The printers have no other access to the WAL,
 * so none of them can read past the value, into the bytes of another row or database.
 */
final class DatumReader {
  /** The size of a varlena's full header. Padding inside a value is computed as if it had one. */
  static final int VARLENA_HEADER = 4;

  /** The first byte of a varlena that is stored out of line. */
  private static final int EXTERNAL = 0x01;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A one in each of eight bytes. */
  private static final long ONES = 0x0101_0101_0101_0101L;

  private final byte[] bytes;
  private int end;

  /** Alignment is relative to this index. */
  private int origin;

  private int at;

  DatumReader(byte[] bytes, int offset, int length, int origin) {
    if (offset < 0 || length < 0 || length > bytes.length - offset) {
      throw truncated();
    }
    this.bytes = bytes;
    this.origin = origin;
    at = offset;
    end = offset + length;
  }

  /** The content of a varlena that has been reassembled or decompressed. */
  static DatumReader ofContent(byte[] content) {
    return new DatumReader(content, 0, content.length, -VARLENA_HEADER);
  }

  int remaining() {
    return end - at;
  }

  int peek() {
    require(1);
    return bytes[at] & 0xFF;
  }

  /** The byte at this distance from the position, which does not move. */
  int peek(int distance) {
    if (distance < 0 || distance >= remaining()) {
      throw truncated();
    }
    return bytes[at + distance] & 0xFF;
  }

  int uint8() {
    require(1);
    return bytes[at++] & 0xFF;
  }

  int uint16() {
    require(2);
    at += 2;
    return (bytes[at - 2] & 0xFF) | ((bytes[at - 1] & 0xFF) << 8);
  }

  int int32() {
    skip(Integer.BYTES);
    return (int) INT.get(bytes, at - Integer.BYTES);
  }

  long uint32() {
    return Integer.toUnsignedLong(int32());
  }

  long int64() {
    skip(Long.BYTES);
    return (long) LONG.get(bytes, at - Long.BYTES);
  }

  void skip(long count) {
    require(count);
    at += (int) count;
  }

  void align(int alignment) {
    skip((origin - at) & (alignment - 1));
  }

  /** Takes the next bytes as a reader of their own, which is aligned as this one is. */
  DatumReader take(long count) {
    skip(count);
    return new DatumReader(bytes, at - (int) count, (int) count, origin);
  }

  /** Takes the rest as a reader whose alignment starts here. */
  DatumReader takeRealigned() {
    DatumReader rest = new DatumReader(bytes, at, remaining(), at);
    at = end;
    return rest;
  }

  /** A second reader of the remaining bytes. */
  DatumReader duplicate() {
    return new DatumReader(bytes, at, remaining(), origin);
  }

  void copyTo(byte[] target, int offset, int count) {
    skip(count);
    System.arraycopy(bytes, at - count, target, offset, count);
  }

  /** Copies text. An output function would end it at a zero byte, which no valid text has. */
  void copyText(int count, TextBuffer out) {
    require(count);
    if (countFrom(1, 0, 0, count) < count) {
      throw malformed("a text has a zero byte");
    }
    copy(count, out);
  }

  /** Copies the bytes up to the first that JSON has to escape, or all. */
  void copyUntilEscaped(TextBuffer out) {
    copy(countFrom(' ', '"', '\\', remaining()), out);
  }

  private void copy(int count, TextBuffer out) {
    out.put(bytes, at, count);
    at += count;
  }

  /**
   * How many of the next bytes, up to {@code most}, come before one that is below {@code lowest} or
   * is one of the two others. It looks at eight at a time, and ignores those beyond {@code most}.
   */
  private int countFrom(int lowest, int one, int other, int most) {
    int count = 0;
    for (; count < most && at + count <= bytes.length - Long.BYTES; count += Long.BYTES) {
      long word = (long) LONG.get(bytes, at + count);
      long found =
          below(word, lowest) | below(word ^ (one * ONES), 1) | below(word ^ (other * ONES), 1);
      if (found != 0) {
        return Math.min(most, count + Long.numberOfTrailingZeros(found) / Byte.SIZE);
      }
    }
    for (; count < most; count++) {
      int next = bytes[at + count] & 0xFF;
      if (next < lowest || next == one || next == other) {
        return count;
      }
    }
    return most;
  }

  /** The lowest bit that is set lies in the first byte below the bound, which is at most 128. */
  private static long below(long word, int bound) {
    return (word - bound * ONES) & ~word & (ONES << 7);
  }

  /** Decompresses the rest, and returns what {@link Lz4Decompressor#decompress} does. */
  int decompressRest(Lz4Decompressor lz4, byte[] target) {
    int start = at;
    at = end;
    return lz4.decompress(bytes, start, end - start, target);
  }

  void expectEnd() {
    if (at != end) {
      throw malformed("a row or a value has more bytes than its type accounts for");
    }
  }

  /** Skips the padding before a value. A varlena with a one-byte header has none. */
  void alignFor(StoredType type) {
    if (!type.isVarlena() || peek() == 0) {
      align(type.alignment());
    }
  }

  /** Whether the value at the position is a pointer to a TOAST table. */
  boolean isAtToastPointer(StoredType type) {
    return type.isVarlena() && peek() == EXTERNAL;
  }

  /** Whether the value at the position is compressed in line. */
  boolean isAtCompressed(StoredType type) {
    return type.isVarlena() && (peek() & 3) == 2;
  }

  /** Takes the value at the position, without its varlena header if it has one. */
  DatumReader takeValue(StoredType type) {
    DatumReader value = duplicate();
    value.enterValue(type);
    at = value.end;
    return value;
  }

  /**
   * Narrows this reader to the value at the position, which saves an object for each value. Returns
   * what {@link #leaveValue} needs.
   */
  long enterValue(StoredType type) {
    int length = type.length();
    if (type.isVarlena()) {
      // A TOAST pointer yields a negative length here, and is refused: values inside other values
      // are never stored out of line.
      length = (peek() & 1) == 1 ? (uint8() >>> 1) - 1 : (int32() >>> 2) - VARLENA_HEADER;
    }
    require(length);
    long outer = (long) origin << Integer.SIZE | end;
    origin = type.isVarlena() ? at - VARLENA_HEADER : at;
    end = at + length;
    return outer;
  }

  void leaveValue(long outer) {
    at = end;
    end = (int) outer;
    origin = (int) (outer >> Integer.SIZE);
  }

  private void require(long count) {
    if (count < 0 || count > end - at) {
      throw truncated();
    }
  }

  private static UndecodableWalException truncated() {
    return malformed("a row or a value has fewer bytes than its type needs");
  }
}
