package tidemark.node.io.source;

import java.sql.SQLException;
import tidemark.core.schema.Table;

/** A table is no longer as a snapshot knew it, so that the snapshot cannot give its rows. */
public final class TableAlteredException extends SQLException {
  private static final long serialVersionUID = 1;

  TableAlteredException(Table table) {
    super(
        "while the source was being copied, table " + table.qualifiedName() + " was altered",
        "40001");
  }
}
