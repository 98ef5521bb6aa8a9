package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;

/**
 * Some tables' rows in an ordinary snapshot, which lasts as long as its scope. Taking it needs no
 * slot, and waits for no transaction.
 */
public final class TableSnapshot {

  private final XidSnapshot transactions;
  private final PostgresSnapshot rows;

  TableSnapshot(Scope scope, Database database, Source.Slot slot, Duration lockTimeout)
      throws SQLException {

    ExportedSnapshot export = ExportedSnapshot.plain(scope, database);
    transactions = XidSnapshot.parse(export.holder().text("SELECT pg_current_snapshot()"));
    rows = new PostgresSnapshot(scope, database, slot, export, lockTimeout);
  }

  /** The transactions whose changes the rows include. */
  public XidSnapshot transactions() {
    return transactions;
  }

  /**
   * Comes before a table is read, and returns the number of its pieces. It fails unless the table
   * still has the stamp that it had before it was described.
   */
  public int include(Table table, String stamp) throws SQLException {
    rows.include(table, stamp);
    return rows.pieces(table);
  }

  public void read(Table table, int piece, Source.Rows taker) throws IOException, SQLException {
    rows.read(table, piece, Source.Snapshot.NO_HORIZON, taker);
  }

  /** Whether a statement on the source is waiting for this snapshot to end. */
  public boolean isWaitedFor() throws SQLException {
    return rows.isWaitedFor();
  }
}
