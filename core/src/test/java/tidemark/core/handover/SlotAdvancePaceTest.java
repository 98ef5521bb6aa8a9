package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlotAdvancePaceTest {
  @Test
  void theSourceRestsOnlyWhileItHasToRereadTheSameWal() {
    Duration slow = Duration.ofMillis(300);

    assertThat(SlotAdvancePace.pauseAfter(slow, true)).isEqualTo(SlotAdvancePace.SHORTEST_PAUSE);
    assertThat(SlotAdvancePace.pauseAfter(slow, false)).isGreaterThan(slow.multipliedBy(10));
  }

  @Test
  void theWalThatABusySourceRetainsDoesNotGrow() {
    // The source rereads its WAL five times as fast as it writes it.
    Duration retained = Duration.ofSeconds(1);
    for (int advances = 0; advances < 100; advances++) {
      Duration advance = retained.dividedBy(5);
      retained = advance.plus(SlotAdvancePace.pauseAfter(advance, false));
      assertThat(retained).isLessThan(Duration.ofSeconds(10));
    }
  }
}
