package tidemark.core.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeadEpochTest {
  @Test
  void aHigherEpochOfOtherQueuesIsNotALaterOne() {
    long own = HeadEpoch.of(5, 2);
    long other = HeadEpoch.of(9, 1);
    assertThat(HeadEpoch.isAtLeast(other, own)).isFalse();
    assertThat(HeadEpoch.latest(own, List.of(other, own + 1, 0L))).isEqualTo(own + 1);
  }
}
