package tidemark.node.role;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortBlockTest {
  @ParameterizedTest
  @CsvSource({
    "32768, 60999, 20000-31999",
    "16384, 32767, 4384-16383",
    "9000, 65500, 1024-8999",
    "1024, 60999, 61000-65535",
    "1024, 65535, 20000-31999"
  })
  void theDefaultRangeAvoidsThePortsOfOutgoingConnections(int first, int last, String expected) {
    assertThat(PortBlock.rangeOutside(first, last)).isEqualTo(expected);
  }
}
