package tidemark.lab.generator;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Arrays;

/** A growing buffer for big-endian numbers and decimal text, which allocates nothing per value. */
final class Bytes {
  private byte[] data = new byte[256];
  private int size;

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  Bytes int8(int value) {
    reserve(1);
    data[size++] = (byte) value;
    return this;
  }

  Bytes int16(int value) {
    return int8(value >> 8).int8(value);
  }

  Bytes int32(int value) {
    reserve(4);
    set(size, value);
    size += 4;
    return this;
  }

  Bytes int64(long value) {
    return int32((int) (value >> 32)).int32((int) value);
  }

  Bytes bytes(byte[] source, int from, int length) {
    reserve(length);
    System.arraycopy(source, from, data, size, length);
    size += length;
    return this;
  }

  /** Text that ends in a zero byte. */
  Bytes string(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    return bytes(encoded, 0, encoded.length).int8(0);
  }

  /** A number that is not negative. */
  Bytes decimal(long value) {
    int digits = 1;
    for (long bound = 10; digits < 19 && value >= bound; bound *= 10) {
      digits++;
    }
    return digits(value, digits);
  }

  /** The last digits of a number, with leading zeros. */
  Bytes digits(long value, int count) {
    reserve(count);
    long rest = value;
    for (int i = size + count - 1; i >= size; i--) {
      data[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    size += count;
    return this;
  }

  /** Leaves room for a length, which {@link #endBlock} fills in. */
  int beginBlock() {
    return int32(0).size;
  }

  void endBlock(int begun) {
    set(begun - 4, size - begun);
  }

  void drainTo(OutputStream out) throws IOException {
    out.write(data, 0, size);
    size = 0;
  }

  byte[] digest(MessageDigest digest) {
    digest.update(data, 0, size);
    return digest.digest();
  }

  @Override
  public String toString() {
    return new String(data, 0, size, StandardCharsets.UTF_8);
  }

  private void set(int at, int value) {
    data[at] = (byte) (value >> 24);
    data[at + 1] = (byte) (value >> 16);
    data[at + 2] = (byte) (value >> 8);
    data[at + 3] = (byte) value;
  }

  private void reserve(int more) {
    if (size + more > data.length) {
      data = Arrays.copyOf(data, Math.max(size + more, 2 * data.length));
    }
  }
}
