package tidemark.node.role.apply.versions;

import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.apply.Batch;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ChannelPosition;
import tidemark.node.io.replica.ddl.StorageLocks;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.versions.ddl.SchemaChangeBarriers;
import tidemark.node.io.replica.versions.storage.SecondaryIndexes;
import tidemark.node.io.replica.versions.write.RowWriter;

/**
 * Finds the tables whose changes made the server reject a batch, by writing each table's changes
 * alone in a transaction that is rolled back. So nothing is concluded from an error's text, or from
 * an error that does not come again.
 */
record FailedBatchAnalysis(RowWriter writer, SchemaChangeBarriers barriers, long epoch) {
  private static final String LOCK_TIMEOUT = "1s";

  private Session session() {
    return writer.session();
  }

  /**
   * Drops the indexes that fail on a row, and closes on this server the tables that fail for any
   * other cause. Returns whether it found such a cause, so that the batch can be filled again.
   */
  boolean removeCauses(Batch batch, List<ChannelPosition> positions) throws SQLException {
    boolean found = false;
    for (Map.Entry<Integer, Lsn> each : batch.firstCommits().entrySet()) {
      Batch alone = batch.only(each.getKey());
      // The positions fail first for a worker that has been replaced, whose rows are out of date.
      BatchScript script = new BatchScript(writer, barriers).begin();
      script.advance(positions, epoch, LOCK_TIMEOUT).flush();
      Optional<SQLException> rejection = dryRun(script, alone);
      session().execute("ROLLBACK");
      if (rejection.isPresent()) {
        found = true;
        Table table = barriers.current().tables().get(each.getKey());
        // No index is the cause of a missing row.
        if (RowWriter.MISSING_ROWS.equals(rejection.get().getSQLState())
            || !dropFailingIndexes(table, alone)) {
          quarantine(table.id(), each.getValue(), Database.firstLine(rejection.get()));
        }
      }
    }
    return found;
  }

  void quarantine(int table, Lsn from, String error) throws SQLException {
    new QuarantineTable(session()).add(barriers.current().catalog(), table, from, error);
    barriers.refresh(session());
  }

  /**
   * Returns whether the changes are to be tried again. If a reader holds the table for the whole
   * wait, it is closed after all, and loses the index when it is resynced.
   */
  private boolean dropFailingIndexes(Table table, Batch alone) throws SQLException {
    Set<String> readers = StorageLocks.readers(session(), table.id());
    session().execute("BEGIN");
    try {
      StorageLocks.endUpkeep(session(), Set.of(table.id()));
      session().execute("SET LOCAL lock_timeout = '" + LOCK_TIMEOUT + "'");
      boolean fixed =
          new SecondaryIndexes(session(), table)
              .dropThoseThatFail(() -> dryRun(new BatchScript(writer, barriers).begin(), alone));
      session().execute(fixed ? "COMMIT" : "ROLLBACK");
      return fixed;
    } catch (SQLException e) {
      if (!Database.isLockWait(e) && !Database.isRejection(e)) {
        throw e;
      }
      session().execute("ROLLBACK");
      return Database.isLockWait(e)
          && Collections.disjoint(readers, StorageLocks.readers(session(), table.id()));
    }
  }

  /** Leaves the transaction for the caller to roll back. */
  private static Optional<SQLException> dryRun(BatchScript script, Batch batch)
      throws SQLException {
    try {
      script.write(batch).steps(batch.steps(), none -> {}).flush();
      return Optional.empty();
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      return Optional.of(e);
    }
  }
}
