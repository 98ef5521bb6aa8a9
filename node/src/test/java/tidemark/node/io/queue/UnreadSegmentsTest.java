package tidemark.node.io.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.QueueEnd.Segment;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;

class UnreadSegmentsTest {
  private final UnreadSegments route = new UnreadSegments();

  @Test
  void aReaderThatKeepsUpNeedsNoChain() {
    route.announced(new Segment(4, 40, 100));
    route.announced(new Segment(5, 50, 120));
    route.announced(new Segment(4, 40, 100));

    assertThat(route.moveTo(119).map(Segment::ledger)).contains(40L);
    assertThat(route.end()).isEqualTo(120);
    assertThat(route.moveTo(120).map(Segment::ledger)).contains(50L);
  }

  @Test
  void aLedgerIsNotReadOnWhereAnUnknownOneMayHaveTakenOver() {
    route.announced(new Segment(1, 10, 0));
    route.announced(new Segment(3, 30, 9));
    assertThat(route.moveTo(5)).isEmpty();

    route.complete(
        LedgerChain.EMPTY
            .plus(10, at(0), true, CommitDigest.NONE)
            .plus(20, at(4), true, CommitDigest.NONE)
            .plus(30, at(9), true, CommitDigest.NONE)
            .plus(40, at(12), true, CommitDigest.NONE));

    assertThat(route.moveTo(5).map(Segment::ledger)).contains(20L);
    assertThat(route.moveTo(13).map(Segment::ledger)).as("40 was not announced").contains(30L);
  }

  private static QueueOffset at(long frames) {
    return new QueueOffset(frames, 100 * frames, TimedLsn.ZERO);
  }
}
