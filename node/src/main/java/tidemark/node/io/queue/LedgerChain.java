package tidemark.node.io.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;

/**
 * The ledgers of one queue that have not been trimmed, oldest first.
 *
 * @param attempt the capture attempt that owns the queue
 * @param dropped ledgers that have left the chain, and may not have been deleted yet
 */
record LedgerChain(long attempt, List<Segment> segments, List<Long> dropped) {
  static final LedgerChain EMPTY = new LedgerChain(0, List.of(), List.of());

  /**
   * A ledger, whose entry 0 is the frame at {@code start}.
   *
   * @param number one more than that of the segment before it
   * @param atBoundary whether {@code start} is outside any body that spans frames. Only the frame
   *     before it says so, and that may be trimmed
   * @param unnoted the digest of that frame
   */
  record Segment(
      long number, long ledger, QueueOffset start, boolean atBoundary, CommitDigest unnoted) {
    Segment {
      unnoted = Objects.requireNonNullElse(unnoted, CommitDigest.NONE);
    }

    QueueEnd.Segment summary() {
      return new QueueEnd.Segment(number, ledger, start.frames());
    }
  }

  Optional<Segment> last() {
    return segments.isEmpty() ? Optional.empty() : Optional.of(segments.get(segments.size() - 1));
  }

  private long lastNumber() {
    return last().map(Segment::number).orElse(0L);
  }

  /** Adds a ledger. It takes the place of the last one if that has no frame that counts. */
  LedgerChain plus(long ledger, QueueOffset start, boolean atBoundary, CommitDigest unnoted) {
    List<Segment> longer = new ArrayList<>(segments);
    longer.removeIf(segment -> segment.start().frames() == start.frames());
    longer.add(new Segment(lastNumber() + 1, ledger, start, atBoundary, unnoted));
    return keeping(longer);
  }

  /** Drops the leading segments whose end is not needed any more. The last always stays. */
  LedgerChain trimmed(Predicate<QueueOffset> finished) {
    int first = 0;
    while (first + 1 < segments.size() && finished.test(segments.get(first + 1).start())) {
      first++;
    }
    return keeping(segments.subList(first, segments.size()));
  }

  /** Forgets dropped ledgers that are now deleted. */
  LedgerChain without(List<Long> deleted) {
    return new LedgerChain(
        attempt, segments, dropped.stream().filter(id -> !deleted.contains(id)).toList());
  }

  private LedgerChain keeping(List<Segment> kept) {
    List<Long> gone = new ArrayList<>(dropped);
    segments.stream().filter(s -> !kept.contains(s)).forEach(s -> gone.add(s.ledger()));
    return new LedgerChain(attempt, List.copyOf(kept), gone);
  }
}
