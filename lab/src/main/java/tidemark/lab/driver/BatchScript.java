package tidemark.lab.driver;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.DoubleConsumer;
import tidemark.lab.workload.Batch;

/** The SQL of one large transaction. */
public interface BatchScript {
  Batch spec();

  /**
   * Changes the rows that nobody else does.
   *
   * @param awaitTurn returns when so large a share of them is due
   */
  void writeOwnRows(Statement sql, DoubleConsumer awaitTurn) throws SQLException;

  /** Writes the row that has its number, and last the rows for whose locks tellers will wait. */
  void writeSharedRows(Statement sql) throws SQLException;
}
