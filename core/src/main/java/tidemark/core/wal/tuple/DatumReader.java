package tidemark.core.wal.tuple;

import static tidemark.core.wal.tuple.UndecodableWalException.malformed;

/**
 * Reads the little-endian bytes of one stored value. The printers have no other access to the WAL,
 * so none of them can read past the value, into the bytes of another row or database.
 */
final class DatumReader {
  /** The size of a varlena's full header. Padding inside a value is computed as if it had one. */
  static final int VARLENA_HEADER = 4;

  /** The first byte of a varlena that is stored out of line. */
  private static final int EXTERNAL = 0x01;

  private final byte[] bytes;
  private final int end;

  /** Alignment is relative to this index. */
  private final int origin;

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
    return uint16() | uint16() << 16;
  }

  long uint32() {
    return Integer.toUnsignedLong(int32());
  }

  long int64() {
    return uint32() | uint32() << 32;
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
    skip(count);
    for (int i = at - count; i < at; i++) {
      if (bytes[i] == 0) {
        throw malformed("a text has a zero byte");
      }
    }
    out.put(bytes, at - count, count);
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
    int length = type.length();
    if (type.isVarlena()) {
      // A TOAST pointer yields a negative length here, and is refused: values inside other values
      // are never stored out of line.
      length = (peek() & 1) == 1 ? (uint8() >>> 1) - 1 : (int32() >>> 2) - VARLENA_HEADER;
    }
    skip(length);
    int start = at - length;
    return new DatumReader(bytes, start, length, type.isVarlena() ? start - VARLENA_HEADER : start);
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
