package tidemark.node.io.source;

import java.sql.SQLException;

/** The source has rejected the query of one table. Other tables may well be read. */
public final class UnreadableTableException extends SQLException {
  private static final long serialVersionUID = 1;

  UnreadableTableException(SQLException cause) {
    super(cause.getMessage(), cause.getSQLState(), cause);
  }
}
