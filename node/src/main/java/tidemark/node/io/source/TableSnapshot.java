package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import tidemark.core.log.XidSnapshot;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;

/**
 * One table's rows in an ordinary snapshot, which lasts as long as its scope. Taking it needs no
 * slot, and waits for no transaction.
 */
public final class TableSnapshot {
  private final Table table;
  private final XidSnapshot transactions;
  private final PostgresSnapshot rows;

  TableSnapshot(
      Scope scope,
      Database database,
      Source.Slot slot,
      Table table,
      String stamp,
      Duration lockTimeout)
      throws SQLException {
    this.table = table;
    ExportedSnapshot export = ExportedSnapshot.plain(scope, database);
    transactions = XidSnapshot.parse(export.holder().text("SELECT pg_current_snapshot()"));
    rows = new PostgresSnapshot(scope, database, slot, export, table, stamp, lockTimeout);
  }

  /** The transactions whose changes the rows include. */
  public XidSnapshot transactions() {
    return transactions;
  }

  public int pieces() {
    return rows.pieces(table);
  }

  public void read(int piece, Source.Rows taker) throws IOException, SQLException {
    rows.read(table, piece, Source.Snapshot.NO_HORIZON, taker);
  }

  /** Whether a statement on the source is waiting for this snapshot to end. */
  public boolean isWaitedFor() throws SQLException {
    return rows.isWaitedFor();
  }
}
