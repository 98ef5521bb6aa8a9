package tidemark.node.base.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.ByteWriter;

class CopyTextTest {
  @Test
  void anEscapedValueHasNoSeparatorAndComesBackAsItWas() {
    String value = "a\tb\nc\rd\\N \\t é";
    byte[] plain = value.getBytes(UTF_8);
    ByteWriter out = new ByteWriter(0);
    CopyText.escape(plain, 0, plain.length, out);

    assertThat(new String(out.toArray(), UTF_8)).doesNotContain("\t", "\n", "\r");
    assertThat(CopyText.text(out.toArray(), 0, out.size())).isEqualTo(value);
  }

  @Test
  void theEscapesThatOnlyTheServerWritesAreUndoneToo() {
    byte[] row = "x\t\\b\\f\\v\ty".getBytes(UTF_8);

    assertThat(CopyText.text(row, 2, 8)).isEqualTo("\b\f\013");
  }
}
