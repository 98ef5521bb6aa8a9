package tidemark.core.capture;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.ddl.SourceMessage;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Router;
import tidemark.core.schema.Catalog;

/** The catalog as of the last commit that has been read, and the rows of tables being resynced. */
final class CapturedSchema {
  private final Capture.Input subject;
  private final Map<SourceMessage.Piece, ResyncPiece> offered = new HashMap<>();
  private volatile Router committed;

  CapturedSchema(Capture.Input subject) {
    this.subject = subject;
    committed = new Router(subject.catalog(), subject.plan());
  }

  /**
   * The router for a transaction's next change, given the schema changes that it has made so far.
   */
  Router routerOf(Transaction transaction) {
    return transaction.draft().over(committed);
  }

  /** Applies a committed transaction's schema changes to the catalog. */
  void commit(Transaction transaction, Lsn commit) {

    UncommittedSchemaChanges schemaChanges = transaction.draft();
    Router changed = schemaChanges.over(committed);
    if (!schemaChanges.isEmpty() && !changed.catalog().equals(committed.catalog())) {
      subject.history().add(commit, changed.catalog(), schemaChanges.schemaChanges());
      committed = changed;
    }
  }

  Map<SourceMessage.Piece, ResyncPiece> offered() {
    return offered;
  }

  Router router() {
    return committed;
  }

  Catalog catalog() {
    return committed.catalog();
  }
}
