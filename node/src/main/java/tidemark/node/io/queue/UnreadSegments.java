package tidemark.node.io.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.QueueEnd.Segment;

/** The part of a chain that lies ahead of a reader, with no segment missing in between. */
final class UnreadSegments {
  private final List<Segment> segments = new ArrayList<>(List.of(Segment.NONE));

  /**
   * Records the segment that the writer has announced. After a gap, the earlier segments are
   * discarded.
   */
  void announced(Segment latest) {
    long known = last().number();
    if (latest.number() > known) {
      if (known == 0 || latest.number() > known + 1) {
        segments.clear();
      }
      segments.add(latest);
    }
  }

  /**
   * Fills in the segments up to the latest announced one. Any later segments of the stored chain
   * are left out, since their writer may not know that they were stored, and may replace them.
   */
  void complete(LedgerChain stored) {
    Segment latest = last();
    segments.clear();
    stored.segments().stream()
        .map(LedgerChain.Segment::summary)
        .filter(segment -> segment.firstFrame() < latest.firstFrame())
        .forEach(segments::add);
    segments.add(latest);
  }

  /** The segment with this frame, if it is known. Those before it are forgotten. */
  Optional<Segment> moveTo(long frame) {
    while (segments.size() > 1 && segments.get(1).firstFrame() <= frame) {
      segments.remove(0);
    }
    return Optional.of(segments.get(0)).filter(segment -> segment.firstFrame() <= frame);
  }

  /** The first frame beyond the segment that it has moved to. */
  long end() {
    return segments.size() > 1 ? segments.get(1).firstFrame() : Long.MAX_VALUE;
  }

  private Segment last() {
    return segments.get(segments.size() - 1);
  }
}
