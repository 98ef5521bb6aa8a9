package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import tidemark.core.Problem;

/** A schema change fails on the replica. That holds up all channels, not only the one making it. */
public final class SchemaChangeException extends SQLException {
  public SchemaChangeException(Problem problem, SQLException cause) {
    super(problem.toString(), cause.getSQLState(), cause);
  }
}
