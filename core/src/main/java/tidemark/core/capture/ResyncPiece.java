package tidemark.core.capture;

import java.util.List;
import tidemark.core.log.Tuple;
import tidemark.core.log.ValueFragment;

/** The data sent with one piece of a table resync. */
public sealed interface ResyncPiece {
  /** What a tuple takes on the heap beside its bytes, roughly. */
  int ROW_OVERHEAD_BYTES = 64;

  /** What it takes until capture has read its logical message. */
  long heapBytes();

  record Rows(List<Tuple> rows) implements ResyncPiece {
    @Override
    public long heapBytes() {
      return rows.stream().mapToLong(row -> row.sizeBytes() + ROW_OVERHEAD_BYTES).sum();
    }
  }

  /**
   * A fragment of a large value whose row comes in a later piece. No other value may share its
   * name: the replica keeps it for that row alone, however far the consistent LSN moves meanwhile.
   */
  record Ahead(Tuple row, ValueFragment fragment) implements ResyncPiece {
    @Override
    public long heapBytes() {
      return (long) row.sizeBytes() + fragment.bytes().length;
    }
  }
}
