package tidemark.node.io.replica.site;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Session;

/**
 * The steps that give a copy empty tables before a sync, in their order. Each script gets its own
 * transaction, since one for thousands of tables would run out of locks.
 */
public interface StorageScripts {
  /** Revokes what would pass to another table with its name. It is asked until nothing is left. */
  default List<String> revocations(Session session, Catalog held) throws SQLException {
    return List.of();
  }

  /** Frees the names that readers use. The scripts may run in parallel. */
  default List<String> clearing(Session session, Catalog held) throws SQLException {
    return List.of();
  }

  /** Removes the rows of earlier attempts, but for those of the {@code kept} tables. */
  List<String> removals(Session session, Set<Integer> kept) throws SQLException;

  /** By relation, the script that creates its storage. They may run in parallel. */
  Map<Integer, String> tables(Session session, Catalog held, Set<Integer> kept) throws SQLException;

  /** By relation, what needs other relations' storage. They may run in parallel. */
  Map<Integer, String> links(Session session, Catalog held, IntFunction<Lsn> readableFrom)
      throws SQLException;

  /** Makes the relations that the server could not create refuse their readers. */
  default void coverAbsent(Session session, ReducedCatalog catalog) throws SQLException {}

  /** Leads users' views to the new tables. */
  default void reattach(Session session, Catalog held) throws SQLException {}
}
