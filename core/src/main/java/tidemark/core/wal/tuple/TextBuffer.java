package tidemark.core.wal.tuple;

import java.util.Arrays;
import tidemark.core.log.ByteWriter;
import tidemark.core.wal.tuple.UndecodableWalException.Reason;

/**
 * Holds one row while it is printed. The size of a value's text cannot be told from its bytes (six
 * bytes of {@code numeric} may print 131,072 digits), so every write is checked against a limit.
 */
final class TextBuffer {
  /** A buffer that has grown beyond this for a large row is released afterward. */
  private static final int RETAINED_BYTES = 64 << 10;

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
    long rest = value;
    for (int i = size + count - 1; i >= size; i--) {
      long quotient = rest / 10;
      bytes[i] = (byte) ('0' + (rest - quotient * 10));
      rest = quotient;
    }
    size += count;
    return this;
  }

  static int digitCount(long value) {
    int count = 1;
    for (long bound = 10; count < 19 && value >= bound; bound *= 10) {
      count++;
    }
    return count;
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
    for (int i = 1; i <= 4; i++, length >>>= 8) {
      bytes[start - i] = (byte) length;
    }
  }

  void appendTo(ByteWriter out) {
    out.bytes(bytes, 0, size);
  }

  void clear() {
    size = 0;
    if (bytes.length > RETAINED_BYTES) {
      bytes = new byte[0];
    }
  }

  private void reserve(int more) {
    if (bytes.length - size >= more) {
      return;
    } else if (limit - size < more) {
      throw new UndecodableWalException(
          Reason.TOO_LARGE, "a row's text is longer than " + limit + " bytes");
    }
    bytes = Arrays.copyOf(bytes, (int) Math.min(limit, size + 256L + more + size / 2));
  }
}
