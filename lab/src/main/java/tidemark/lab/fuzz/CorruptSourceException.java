package tidemark.lab.fuzz;

import java.sql.SQLException;

/**
 * PostgreSQL can corrupt its own catalog, as when a table starts to inherit from one whose column
 * is being given another type. The replica then has nothing to be compared with.
 */
final class CorruptSourceException extends RuntimeException {
  CorruptSourceException(String table, SQLException cause) {
    super("the source cannot read its table " + table + ": " + cause.getMessage(), cause);
  }
}
