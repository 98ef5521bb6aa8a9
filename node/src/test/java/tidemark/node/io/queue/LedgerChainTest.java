package tidemark.node.io.queue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

class LedgerChainTest {
  @Test
  void aLedgerThatLeavesTheChainIsRememberedUntilItIsDeleted() {
    LedgerChain chain =
        LedgerChain.EMPTY
            .plus(10, at(0), true, CommitDigest.NONE)
            .plus(11, at(5), true, CommitDigest.NONE)
            .plus(12, at(5), true, CommitDigest.NONE);
    assertThat(chain.dropped()).as("the empty ledger was replaced").containsExactly(11L);

    LedgerChain trimmed = chain.trimmed(end -> true);
    assertThat(trimmed.segments()).extracting(LedgerChain.Segment::ledger).containsExactly(12L);
    assertThat(trimmed.dropped()).containsExactly(11L, 10L);
    assertThat(trimmed.without(List.of(11L)).dropped()).containsExactly(10L);
  }

  private static QueueOffset at(long frames) {
    return new QueueOffset(frames, 100 * frames, TimedLsn.ZERO);
  }
}
