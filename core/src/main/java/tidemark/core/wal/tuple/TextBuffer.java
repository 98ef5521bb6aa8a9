package tidemark.core.wal.tuple;

import java.util.Arrays;
import java.util.stream.LongStream;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * Holds one row while it is printed. The size of a value's text cannot be told from its bytes (six
 * bytes of {@code numeric} may print 131,072 digits), so every write is checked against a limit.
 */
final class TextBuffer {
  /** A buffer that has grown beyond this for a large row is released afterward. */
  private static final int RETAINED_BYTES = 64 << 10;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private final int limit;
  private byte[] bytes = new byte[0];
  private int size;

  TextBuffer(int limit) {
    this.limit = limit;
  }

  int size() {
    return size;
  }

  byte get(int index) {
    return bytes[index];
  }

  TextBuffer put(int character) {
    reserve(1);
    bytes[size++] = (byte) character;
    return this;
  }

  TextBuffer put(String ascii) {
    reserve(ascii.length());
    for (int i = 0; i < ascii.length(); i++) {
      bytes[size++] = (byte) ascii.charAt(i);
    }
    return this;
  }

  TextBuffer put(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
    return this;
  }

  TextBuffer decimal(long value) {
    if (value == Long.MIN_VALUE) {
      return put("-9223372036854775808");
    }
    return value < 0 ? put('-').padded(-value, 1) : padded(value, 1);
  }

  /** A number that is not negative, with leading zeros up to {@code width} digits. */
  TextBuffer padded(long value, int width) {
    int count = Math.max(width, digitCount(value));
    reserve(count);
    int at = size + count;
    long rest = value;
    for (; at - size >= 2; rest /= 100) {
      at -= 2;
      putPair(at, (int) (rest % 100));
    }
    if (at > size) {
      bytes[size] = (byte) ('0' + rest);
    }
    size += count;
    return this;
  }

  /** A separator, and then a number below 100 in two digits. */
  TextBuffer pair(char separator, int value) {
    reserve(3);
    bytes[size] = (byte) separator;
    putPair(size + 1, value);
    size += 3;
    return this;
  }

  private void putPair(int at, int value) {
    bytes[at] = (byte) ('0' + value / 10);
    bytes[at + 1] = (byte) ('0' + value % 10);
  }

  static int digitCount(long value) {
    // 1233 / 4096 is about the decimal logarithm of 2.
    int fewest = (Long.SIZE - Long.numberOfLeadingZeros(value | 1)) * 1233 / 4096;
    return (value | 1) < POWERS_OF_TEN[fewest] ? fewest : fewest + 1;
  }

  /** One byte as two lowercase hexadecimal digits. */
  TextBuffer hex(int value) {
    return put(hexDigit(value >> 4 & 15)).put(hexDigit(value & 15));
  }

  static int hexDigit(int nibble) {
    return nibble < 10 ? '0' + nibble : 'a' - 10 + nibble;
  }

  /**
   * Puts the text from {@code start} on in double quotes. Each quote or backslash in it is doubled
   * if {@code doubling}, and otherwise preceded by a backslash.
   */
  void quote(int start, boolean doubling) {
    int added = 2;
    for (int i = start; i < size; i++) {
      added += bytes[i] == '"' || bytes[i] == '\\' ? 1 : 0;
    }
    reserve(added);
    int to = size + added;
    bytes[--to] = '"';
    for (int from = size - 1; from >= start; from--) {
      byte character = bytes[from];
      bytes[--to] = character;
      if (character == '"' || character == '\\') {
        bytes[--to] = doubling ? character : (byte) '\\';
      }
    }
    bytes[start] = '"';
    size += added;
  }

  /** Leaves room for the length of the text that follows, and returns where that text starts. */
  int beginCounted() {
    reserve(4);
    size += 4;
    return size;
  }

  void endCounted(int start) {
    int length = size - start;
    bytes[start - 4] = (byte) (length >>> 24);
    bytes[start - 3] = (byte) (length >>> 16);
    bytes[start - 2] = (byte) (length >>> 8);
    bytes[start - 1] = (byte) length;
  }

  /** Not a copy. Later writes leave what it holds so far as it is, until {@link #clear}. */
byte[] array() { return bytes; }

byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  void clear() {
    size = 0;
    if (bytes.length > RETAINED_BYTES) {
      bytes = new byte[0];
    }
  }

  private void reserve(int more) {
    if (bytes.length - size < more) {
      grow(more);
    }
  }

  private void grow(int more) {
    if (limit - size < more) {
      throw new UndecodableWalException(
          Reason.TOO_LARGE, "a row's text is longer than " + limit + " bytes");
    }
    bytes = Arrays.copyOf(bytes, (int) Math.min(limit, size + 256L + more + size / 2));
  }
}
