package tidemark.core.wal;

import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;
import tidemark.core.wal.tuple.RowPrinter;

/**
 * An event whose rows may still be as the WAL stores them. Printing them is most of the work of
 * decoding, and any thread may do it.
 */
public interface PendingEvent {
  /**
   * Makes the event that {@code pgoutput} would have sent.
   *
   * @throws tidemark.core.wal.tuple.UndecodableWalException if a row cannot be printed
   */
  SourceEvent print(RowPrinter printer);

  /** What it takes on the heap, roughly. */
  long heapBytes();

  /** An event without rows. */
  record Ready(WalEvent event) implements PendingEvent {
    @Override
    public SourceEvent print(RowPrinter printer) {
      return SourceEvent.of(event);
    }

    @Override
    public long heapBytes() {
      return Change.OVERHEAD_BYTES
          * (event instanceof WalEvent.Relation relation ? 1L + relation.attributes().size() : 1);
    }
  }
}
