package tidemark.core.capture;

import java.util.List;
import tidemark.core.log.Tuple;
import tidemark.core.log.ValueFragment;

/** What travels with one piece of a table that is being copied again. */
public sealed interface ResyncPiece {
  record Rows(List<Tuple> rows) implements ResyncPiece {}

  /**
   * Part of a large value of a row that a later piece has. No other value may share its name: the
   * replica keeps it for that row alone, however far the consistent LSN moves meanwhile.
   */
  record Ahead(Tuple row, ValueFragment fragment) implements ResyncPiece {}
}
