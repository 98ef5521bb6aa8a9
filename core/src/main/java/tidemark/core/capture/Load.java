package tidemark.core.capture;

import java.util.List;
import tidemark.core.log.Fragment;
import tidemark.core.log.Tuple;

/** What travels with one piece of a table that is being copied again. */
public sealed interface Load {
  record Rows(List<Tuple> rows) implements Load {}

  /**
   * Part of a large value of a row that a later piece has. No other value may share its name: the
   * replica keeps it for that row alone, however far the consistent LSN moves meanwhile.
   */
  record Ahead(Tuple row, Fragment fragment) implements Load {}
}
