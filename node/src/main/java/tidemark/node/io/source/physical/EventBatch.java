package tidemark.node.io.source.physical;

import java.util.List;
import tidemark.core.source.SourceEvent;
import tidemark.core.wal.PendingEvent;
import tidemark.core.wal.tuple.RowPrinter;

/** Consecutive events, whose rows one thread may print while another takes the earlier batches. */
final class EventBatch {
  /**
   * Text can be far longer than what is stored. Beyond this factor it is printed only when taken.
   */
  private static final int MOST_GROWTH = 3;

  private final PendingEvent[] pending;
  private final SourceEvent[] printed;
  private final long bytes;
  private boolean claimed;

  EventBatch(List<PendingEvent> events, long bytes) {
    pending = events.toArray(new PendingEvent[0]);
    printed = new SourceEvent[pending.length];
    this.bytes = bytes;
  }

  /** Prints as many as it can and may, unless the batch is being taken already. */
  synchronized void printAhead(RowPrinter printer) {
    long room = MOST_GROWTH * bytes;
    try {
      for (int i = 0; i < pending.length && !claimed; i++) {
        SourceEvent event = pending[i].print(printer);
        room -= event.sizeBytes();
        if (room < 0) {
          return;
        }
        printed[i] = event;
        pending[i] = null;
      }
    } catch (RuntimeException e) {
      // The taker tries that row again when its turn comes, and with more room.
    }
  }

  /** Must come before {@link #take}. Waits for a thread that is printing ahead. */
  synchronized void claim() {
    claimed = true;
  }

  /** Each event can be taken once. */
  SourceEvent take(int index, RowPrinter printer) {
    PendingEvent unprinted = pending[index];
    if (unprinted == null) {
      return printed[index];
    }
    pending[index] = null;
    return unprinted.print(printer);
  }

  int size() {
    return pending.length;
  }

  long bytes() {
    return bytes;
  }
}
