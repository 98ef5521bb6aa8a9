package tidemark.node.io.replica.site;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.definitions.Definitions;
import tidemark.node.io.replica.storage.DeclaredIndexes;

/** How one copy stores the source's rows. The bookkeeping is the same for every layout. */
public interface SiteLayout {
  /** Why the server cannot hold this layout. It need not have been installed. */
  List<Problem> problems(Session server) throws SQLException;

  /** The server's settings that make this layout slow. */
  List<Problem> advice(Session server) throws SQLException;

  boolean keepsCutoffs();

  /** The statements that follow those of the bookkeeping, in the same transaction. */
  String installScript();

  /** Lets one of Tidemark's own sessions change the copy's tables. */
  void admit(Session own) throws SQLException;

  /**
   * How an empty copy is given its tables, which refuse readers below {@code since}. See {@link
   * Adoption#staying} for the relations that it has already.
   */
  StorageScripts storageScripts(Lsn since, Set<Integer> staying);

  Adoption adoption();

  /** The statements that give an empty copy these tables, for an operator to read. */
  List<String> preview(Catalog catalog);

  TableStorage storageOf(Table table);

  /**
   * Whether a snapshot shows nothing but the end of a batch. Otherwise it has the states of some
   * earlier LSNs too.
   */
  boolean showsOnlyBatchEnds();

  /** The lowest LSN whose state the session's snapshot shows. */
  Lsn lowestShown(Session session) throws SQLException;

  /** What readers find under a table's name; empty if that is nothing of Tidemark's. */
  Optional<ReadersRelation> readersRelation(Session session, String schema, String name)
      throws SQLException;

  /**
   * Whether a loaded row keeps a tag, as an extra last column. A later attempt at the sync can then
   * replace single rows, and otherwise each piece that has changed.
   */
  boolean tagsLoadedRows();

  /** Whether views can hold the names of tables that are yet to come. Otherwise empty tables do. */
  boolean hasPlaceholders();

  /** Whether what the copy has held can still be promoted while it is being filled anew. */
  boolean keepsFormerState();

  /** By the source's OID, the relation that has a table's current rows, or stands for a parent. */
  String queryOfTables();

  /** Whether those relations are the ones that readers name, and so stay when it is promoted. */
  boolean hasTablesInPlace();

  /**
   * Those of the source's definitions that the server has as they are, and keeps when it is
   * promoted.
   */
  Set<Definitions.Item> present(Session session, Definitions all) throws SQLException;

  /** Creates the functions that a promotion calls only for this layout. */
  String promotionScript();

  /** Takes from the tables what only applying needs. It can be repeated. */
  void endApplying(Session session) throws SQLException;

  /** Which of these quarantined relations the copy could now hold in full. It changes nothing. */
  Set<Integer> restorable(Session session, Set<Integer> relations) throws SQLException;

  /** The tables that are being resynced, and meanwhile have all their rows and answer readers. */
  default Set<Integer> wholeThoughClosed(Session session) throws SQLException {
    return Set.of();
  }

  /** Builds and drops indexes in the background. It never returns. */
  void keepIndexes(Session session, Optional<DeclaredIndexes.Backup> declared) throws Exception;
}
