package tidemark.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * What a row holds in place of a value that is too large to be copied about. The value goes ahead
 * in {@link ValueFragment}s, and only the replica puts them together.
 *
 * @param name in the log's changes it depends on the value alone, so rows that were alike stay
 *     alike, in every attempt
 */
public record LargeValue(String name, int length) {
  /** No entry of an index, and so no key, is this long even as text and uncompressed. */
  public static final int LEAST_BYTES = 2 << 20;

  /** Names the value in that column. */
  public static LargeValue of(Tuple row, int column) {
    try {
      int length = row.to(column) - row.from(column);
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(row.array(), row.from(column), length);
      return new LargeValue(HexFormat.of().formatHex(digest.digest()), length);
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java has SHA-256", e);
    }
  }

  byte[] encode() {
    byte[] text = name.getBytes(UTF_8);
    return ByteBuffer.allocate(Integer.BYTES + text.length).putInt(length).put(text).array();
  }

  static LargeValue decode(byte[] bytes, int from, int to) {
    String name = new String(bytes, from + Integer.BYTES, to - from - Integer.BYTES, UTF_8);
    return new LargeValue(name, ByteBuffer.wrap(bytes).getInt(from));
  }
}
