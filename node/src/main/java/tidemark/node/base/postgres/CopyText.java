package tidemark.node.base.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import tidemark.core.log.ByteWriter;

/**
 * The escapes of {@code COPY}'s text format, in which tabs separate values and newlines end rows.
 */
public final class CopyText {
  private static final String LETTERS = "bfnrtv";
  private static final String MEANINGS = "\b\f\n\r\t\013";

  private CopyText() {}

  public static void escape(byte[] bytes, int from, int to, ByteWriter out) {
    int run = from;
    for (int i = from; i < to; i++) {
      int escaped =
          switch (bytes[i]) {
            case '\\' -> '\\';
            case '\t' -> 't';
            case '\n' -> 'n';
            case '\r' -> 'r';
            default -> 0;
          };
      if (escaped != 0) {
        out.bytes(bytes, run, i - run).int8('\\').int8(escaped);
        run = i + 1;
      }
    }
    out.bytes(bytes, run, to - run);
  }

  /**
   * Rewrites one value in place, since there may be no room for a second copy. Returns its new
   * length.
   */
  public static int unescape(byte[] bytes, int from, int to) {
    int next = from;
    for (int i = from; i < to; i++) {
      int letter = bytes[i] == '\\' ? LETTERS.indexOf(bytes[++i]) : -1;
      bytes[next++] = letter < 0 ? bytes[i] : (byte) MEANINGS.charAt(letter);
    }
    return next - from;
  }

  /** One value as text. The bytes are left as they are. */
  public static String text(byte[] bytes, int from, int to) {
    byte[] value = Arrays.copyOfRange(bytes, from, to);
    return new String(value, 0, unescape(value, 0, value.length), UTF_8);
  }
}
