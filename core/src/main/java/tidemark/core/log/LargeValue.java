package tidemark.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * A reference that a row holds in place of a value too large to copy around in memory. The value is
 * sent ahead in {@link ValueFragment}s, and only the replica joins them.
 *
 * @param name for changes read from the WAL it depends on the value alone, so equal rows stay equal
 *     in every capture attempt
 */
public record LargeValue(String name, int length) {
  /** No index entry, and therefore no key, is this long, even as uncompressed text. */
  public static final int MIN_BYTES = 2 << 20;

  /** Builds the reference for the value in that column. */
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
