package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import tidemark.node.base.postgres.Session;

/** How many tables one transaction may change, and still fit into the server's lock table. */
public final class LockBudget {
  /** Adding a first long column locks three tables, their new TOAST, a view and types. */
  private static final int PER_TABLE_ON_A_COPY = 30;

  /** A head drops and creates a foreign table and a view for each shard. */
  private static final int PER_TABLE_AND_SHARD_ON_A_HEAD = 15;

  /** A placeholder is a view with its types, and is renamed before it is dropped. */
  private static final int PER_PLACEHOLDER = 5;

  /** The rest is for readers, and for other databases of the server that make the same change. */
  private static final int SHARE_OF_LOCK_TABLE = 3;

  private LockBudget() {}

  /** The locks that all batches may hold together. */
  public static long locksOfBatches(Session session) throws SQLException {
    return lockTable(session) * 2 / 3;
  }

  public static int tablesOnCopy(Session session) throws SQLException {
    return tables(session, PER_TABLE_ON_A_COPY);
  }

  public static int tablesOnHead(Session session, int shards) throws SQLException {
    return tables(session, PER_TABLE_AND_SHARD_ON_A_HEAD * (shards + 1));
  }

  public static int placeholders(Session session) throws SQLException {
    return tables(session, PER_PLACEHOLDER);
  }

  private static int tables(Session session, int locksPerTable) throws SQLException {
    return (int) Math.max(1, lockTable(session) / SHARE_OF_LOCK_TABLE / locksPerTable);
  }

  private static long lockTable(Session session) throws SQLException {
    return session.number(
        "SELECT current_setting('max_locks_per_transaction')::int8 * current_setting('max_connections')::int8");
  }
}
