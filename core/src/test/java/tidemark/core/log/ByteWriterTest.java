package tidemark.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteWriterTest {
  @ParameterizedTest
  @ValueSource(
      longs = {
        0,
        9,
        10,
        999_999_999_999_999_999L,
        1_000_000_000_000_000_000L,
        Long.MAX_VALUE,
        -1,
        Long.MIN_VALUE
      })
  void aDecimalIsWrittenAsJavaPrintsIt(long value) {
    assertThat(new ByteWriter(0).int8('[').decimal(value).int8(']').toArray())
        .asString(UTF_8)
        .isEqualTo("[" + value + "]");
  }
}
