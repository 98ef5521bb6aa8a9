package tidemark.node.queue;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import tidemark.core.log.Offset;

/**
 * The ledgers of one queue that have not been trimmed, oldest first.
 *
 * @param attempt the capture attempt that owns the queue
 */
record Chain(long attempt, List<Segment> segments) {
  static final Chain EMPTY = new Chain(0, List.of());

  /**
   * A ledger, whose entry 0 is the frame at {@code start}.
   *
   * @param number one more than that of the segment before it
   */
  record Segment(long number, long ledger, Offset start) {}

  Optional<Segment> last() {
    return segments.isEmpty() ? Optional.empty() : Optional.of(segments.get(segments.size() - 1));
  }

  long lastNumber() {
    return last().map(Segment::number).orElse(0L);
  }

  /** Adds a ledger. It takes the place of the last one if that has no frame that counts. */
  Chain plus(long ledger, Offset start) {
    List<Segment> longer = new ArrayList<>(segments);
    longer.removeIf(segment -> segment.start().frames() == start.frames());
    longer.add(new Segment(lastNumber() + 1, ledger, start));
    return new Chain(attempt, longer);
  }

  /** Drops the leading segments whose end is not needed any more. The last always stays. */
  Chain trimmed(Predicate<Offset> finished) {
    int first = 0;
    while (first + 1 < segments.size() && finished.test(segments.get(first + 1).start())) {
      first++;
    }
    return new Chain(attempt, List.copyOf(segments.subList(first, segments.size())));
  }

  Optional<Segment> holding(long frame) {
    return segments.stream().filter(s -> s.start().frames() <= frame).reduce((a, b) -> b);
  }

  /** The first frame that lies beyond the segment. */
  long endOf(Segment segment) {
    int next = segments.indexOf(segment) + 1;
    return next < segments.size() ? segments.get(next).start().frames() : Long.MAX_VALUE;
  }
}
