package tidemark.core.capture;

import tidemark.core.log.ByteWriter;
import tidemark.core.routing.Router;
import tidemark.core.source.PackedRows;
import tidemark.core.source.WalEvent;

/**
 * Splits consecutive rows ahead of capture, and makes one event of them. Capture's own thread then
 * does little more than copy their bytes into frames. For one thread.
 */
public final class RowRun {
  /** No chunk can end within a run's changes, so these keep chunks near their size. */
  private static final int MOST_ROWS = 512;

  private static final int MOST_BYTES = 64 << 10;

  private final ByteWriter packed = new ByteWriter(0);
  private final HeldChanges changes = new HeldChanges();
  private WalEvent.Context context;
  private Router router;
  private int rows;

  public boolean isEmpty() {
    return rows == 0;
  }

  /**
   * Returns false, and stays as it was, if the row cannot join the others. If there are none, that
   * is because the row is large, or would have to be dropped.
   */
  @SuppressWarnings("ReferenceEquality") // Consecutive rows of one context share the object.
  public boolean add(WalEvent.Row row, Router latest) {
    if (isEmpty()) {
      context = row.context();
      router = latest;
    }
    if (row.context() != context
        || rows == MOST_ROWS
        || packed.size() + row.sizeBytes() > MOST_BYTES) {
      return false;
    }
    int before = changes.size();
    if (RowSplitter.split(row, row, router, changes).isPresent()) {
      changes.truncate(before);
      return false;
    }
    PackedRows.pack(row, packed);
    rows++;
    return true;
  }

  /** Leaves it empty. */
  public WalEvent.Rows finish() {
    WalEvent.Rows event = new WalEvent.Rows(context, packed.toArray(), router, changes.takeSplit());
    packed.clear();
    rows = 0;
    return event;
  }
}
