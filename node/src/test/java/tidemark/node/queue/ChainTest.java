package tidemark.node.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Moment;
import tidemark.core.log.Offset;

class ChainTest {
  @Test
  void aLedgerThatLeavesTheChainIsRememberedUntilItIsDeleted() {
    Chain chain = Chain.EMPTY.plus(10, at(0)).plus(11, at(5)).plus(12, at(5));
    assertThat(chain.dropped()).as("the empty ledger was replaced").containsExactly(11L);

    Chain trimmed = chain.trimmed(end -> true);
    assertThat(trimmed.segments()).extracting(Chain.Segment::ledger).containsExactly(12L);
    assertThat(trimmed.dropped()).containsExactly(11L, 10L);
    assertThat(trimmed.without(List.of(11L)).dropped()).containsExactly(10L);
  }

  private static Offset at(long frames) {
    return new Offset(frames, 100 * frames, Moment.ZERO);
  }
}
