package tidemark.node.io.replica.storage;

import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;

/** One of the source's indexes that the replica cannot build. */
public final class UnfitIndex {
  private static final Logger LOG = LoggerFactory.getLogger(UnfitIndex.class);

  private UnfitIndex() {}

  /**
   * Rethrows the failure, unless it is the index's own: it needs a function, operator class or
   * schema that is not here, or fails on a row. Readers get the same answers without it.
   */
  public static void leaveOut(Table table, String definition, SQLException failure)
      throws SQLException {
    if (!Database.isRejection(failure)) {
      throw failure;
    }
    LOG.warn(
        "left out the index {} on {}: {}", definition, table.qualifiedName(), failure.getMessage());
  }
}
