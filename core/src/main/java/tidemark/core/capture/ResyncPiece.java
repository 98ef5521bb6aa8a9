package tidemark.core.capture;

import java.util.List;
import tidemark.core.log.Tuple;
import tidemark.core.log.ValueFragment;

/** The data sent with one piece of a table resync. */
public sealed interface ResyncPiece {
  record Rows(List<Tuple> rows) implements ResyncPiece {}

  /**
   * A fragment of a large value whose row comes in a later piece. No other value may share its
   * name: the replica keeps it for that row alone, however far the consistent LSN moves meanwhile.
   */
  record Ahead(Tuple row, ValueFragment fragment) implements ResyncPiece {}
}
