package tidemark.node.io.replica.versions.storage;

import java.sql.SQLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.TrustedNames;

/**
 * Builds the indexes that users had made on a table's former storage, and that {@code
 * copy_users_indexes} has put off. One that cannot be built stays on record with the reason, and is
 * tried again after the next resync or restart.
 */
public final class UsersIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(UsersIndexes.class);

  private static final String DUE =
      "SELECT relation, name, is_on_undo, definition FROM tidemark_data.pending_indexes"
          + " WHERE problem IS NULL AND relation NOT IN (SELECT relation FROM tidemark.quarantined)";

  private record Pending(int relation, String name, boolean isOnUndo, String definition) {}

  private final Session session;

  public UsersIndexes(Session session) throws SQLException {
    this.session = session;
    session.execute(
        "UPDATE tidemark_data.pending_indexes SET problem = NULL WHERE problem IS NOT NULL");
  }

  /** Outside any transaction. The index of a closed table waits until all its rows are there. */
  public void buildPending(Catalog catalog) throws SQLException {
    for (Pending index :
        session.list(
            DUE,
            row ->
                new Pending(
                    row.getInt(1), row.getString(2), row.getBoolean(3), row.getString(4)))) {
      if (catalog.table(index.relation()).isPresent() && !catalog.isClosed(index.relation())) {
        build(index, catalog.table(index.relation()).orElseThrow());
      }
    }
  }

  private void build(Pending index, Table table) throws SQLException {
    TableLayout layout = new TableLayout(table);
    String storage = index.isOnUndo() ? layout.undo() : layout.current();
    String name = Sql.name(index.name());
    String own = " WHERE relation = ? AND name = ?";
    try {
      dropIfInvalid(name);
      session.execute(TrustedNames.in(index.definition()));
      session.execute(
          "CREATE INDEX CONCURRENTLY IF NOT EXISTS %s ON %s USING %s"
              .formatted(name, storage, index.definition()));
      // A resync may have replaced the storage meanwhile.
      session.call(
          "DELETE FROM tidemark_data.pending_indexes" + own + " AND to_regclass(?) IS NOT NULL",
          index.relation(),
          index.name(),
          "tidemark_data." + name);
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      dropIfInvalid(name);
      session.call(
          "UPDATE tidemark_data.pending_indexes SET problem = ?" + own,
          e.getMessage(),
          index.relation(),
          index.name());
      LOG.warn(
          "cannot build the index {} on {} again, so it waits in tidemark_data.pending_indexes: {}",
          index.name(),
          table.qualifiedName(),
          e.getMessage());
    }
  }

  /** A build that fails leaves an index that no query uses, but that every write maintains. */
  private void dropIfInvalid(String name) throws SQLException {
    String qualified = "tidemark_data." + name;
    if (session.queryBoolean(
        "SELECT NOT indisvalid FROM pg_index WHERE indexrelid = to_regclass(?)", qualified)) {
      session.execute("DROP INDEX CONCURRENTLY IF EXISTS " + qualified);
    }
  }
}
