package tidemark.core.wal.tuple;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What works on eight bytes at a time, against the plain way. */
class WordArithmeticTest {
  private final Random random = new Random(1);
  private final TextBuffer out = new TextBuffer(100);

  @Test
  void numbersHaveTheirDigits() {
    for (int group = 0; group < 10_000; group++) {
      long value = 10_001L * group;
      assertThat(take(out.decimal(value))).isEqualTo(Long.toString(value));
    }
    for (int i = 0; i < 20_000; i++) {
      long value = random.nextLong() >>> (1 + random.nextInt(63));
      int width = random.nextInt(24);
      String digits = Long.toString(value);
      assertThat(take(out.padded(value, width)))
          .isEqualTo("0".repeat(Math.max(0, width - digits.length())) + digits);
    }
  }

  @Test
  void bytesHaveTheirHexadecimalDigits() {
    for (int i = 0; i < 5000; i++) {
      int value = random.nextInt();
      int count = 1 + random.nextInt(4);
      assertThat(take(out.hex(value, count)))
          .isEqualTo(
              HexFormat.of().toHexDigits(Integer.reverseBytes(value)).substring(0, 2 * count));
    }
  }

  @Test
  void aSearchEndsAtTheFirstSpecialByteOfItsOwnValue() {
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = new byte[1 + random.nextInt(40)];
      random.nextBytes(bytes);
      int from = random.nextInt(bytes.length);
      int length = random.nextInt(bytes.length - from + 1);
      new DatumReader(bytes, from, length, 0).copyUntilEscaped(out);
      assertThat(take(out))
          .isEqualTo(
              new String(bytes, from, length, ISO_8859_1)
                  .replaceFirst("(?s)[\\x00-\\x1F\"\\\\].*", ""));
    }
  }

  private static String take(TextBuffer text) {
    String taken = new String(text.toArray(), ISO_8859_1);
    text.clear();
    return taken;
  }
}
