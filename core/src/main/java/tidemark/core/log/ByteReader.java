package tidemark.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads what {@link ByteWriter} or PostgreSQL wrote, and refuses to run past the end. */
public final class ByteReader {
  private final String what;
  private final byte[] bytes;
  private int position;

  /** Reads {@code bytes}. Error messages refer to them as {@code what}. */
  public ByteReader(String what, byte[] bytes) {
    this.what = what;
    this.bytes = bytes;
  }

  /** A second reader of the remaining bytes. Reading from it leaves this one where it is. */
  public ByteReader duplicate() {
    ByteReader copy = new ByteReader(what, bytes);
    copy.position = position;
    return copy;
  }

  public int remaining() {
    return bytes.length - position;
  }

  public int int8() {
    return bytes[skip(1)] & 0xFF;
  }

  public boolean flag() {
    return int8() != 0;
  }

  public int int16() {
    return int8() << 8 | int8();
  }

  public int int32() {
    int at = skip(4);
    return bytes[at] << 24
        | (bytes[at + 1] & 0xFF) << 16
        | (bytes[at + 2] & 0xFF) << 8
        | (bytes[at + 3] & 0xFF);
  }

  public long int64() {
    return (long) int32() << 32 | Integer.toUnsignedLong(int32());
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = int8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw corrupt("a number does not end");
  }

  /** A varint that counts things of at least one byte each, so it cannot exceed what is left. */
  public int count() {
    return checked(varint());
  }

  /** A count, then that many elements. */
  public <T> List<T> list(Function<ByteReader, T> element) {
    int count = count();
    List<T> elements = new ArrayList<>(Math.min(count, 1024));
    for (int i = 0; i < count; i++) {
      elements.add(element.apply(this));
    }
    return elements;
  }

  public byte[] bytes(int length) {
    int from = skip(length);
    return Arrays.copyOfRange(bytes, from, position);
  }

  public byte[] block() {
    return bytes(count());
  }

  public String text() {
    return new String(block(), UTF_8);
  }

  /** Text that ends with a zero byte. */
  public String cString() {
    return new String(cStringBytes(), UTF_8);
  }

  /** The bytes of a zero-terminated string, without decoding them. */
  public byte[] cStringBytes() {
    int from = position;
    while (int8() != 0) {
      // Up to the terminator.
    }
    return Arrays.copyOfRange(bytes, from, position - 1);
  }

  /** Passes over some bytes and returns where they began. */
  public int skip(int length) {
    int from = position;
    position += checked(length);
    return from;
  }

  /**
   * Checks that only the checksum of {@link ByteWriter#withChecksum} is left, and that it matches.
   */
  public void expectChecksum() {
    if (ByteWriter.checksum(bytes, position) != int32()) {
      throw corrupt("the checksum does not match");
    }
    expectEnd();
  }

  /**
   * Reads the version, the first byte of data that ends with a checksum. An unsupported version is
   * blamed on another release only if the checksum matches; otherwise the data is corrupt.
   */
  public int version(VersionedFormat format) {
    int version = int8();
    if (!format.reads(version)) {
      skip(remaining() - Integer.BYTES);
      expectChecksum();
      throw new VersionException(format.refusal(what, version).orElseThrow());
    }
    return version;
  }

  public void expectEnd() {
    if (remaining() > 0) {
      throw corrupt(remaining() + " bytes follow its end");
    }
  }

  public CorruptException corrupt(String reason) {
    return new CorruptException(
        what, "At byte %d of %d, %s.".formatted(position, bytes.length, reason));
  }

  byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  private int checked(long length) {
    if (length < 0 || length > remaining()) {
      throw corrupt("a length field claims " + length + " more bytes");
    }
    return (int) length;
  }
}
