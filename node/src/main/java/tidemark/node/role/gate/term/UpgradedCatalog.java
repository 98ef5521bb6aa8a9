package tidemark.node.role.gate.term;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.TableResyncSource;

/**
 * Migrates a catalog of format 5, which does not say for which tables the sites wait. Capture and
 * every copy each follow the catalog by themselves, so the step is a commit on the source.
 */
public final class UpgradedCatalog {
  private static final long POLL_MILLIS = 200;

  private UpgradedCatalog() {}

  public static void start(Scope scope, LeaderTerm term) {
    scope.spawnWithRetry(
        new Retry("migrating the list of closed tables"), unused -> announceWhenDue(term));
  }

  private static void announceWhenDue(LeaderTerm term) throws SQLException, InterruptedException {
    for (boolean announced = false; ; Thread.sleep(announced ? Long.MAX_VALUE : POLL_MILLIS)) {
      Optional<Lsn> published = term.controller().snapshot().publishedUnderFormat5();
      if (published.isPresent()) {
        announce(term, published.get());
        announced = true;
      }
    }
  }

  private static void announce(LeaderTerm term, Lsn published) throws SQLException {
    try (Scope scope = new Scope()) {
      Optional<TableResyncSource> source =
          Source.of(term.config()).tableResyncSource(scope, term.setup().slot());
      if (source.isPresent()) {
        source.get().announce(new SchemaChange.GoOn(published));
      }
    }
  }
}
