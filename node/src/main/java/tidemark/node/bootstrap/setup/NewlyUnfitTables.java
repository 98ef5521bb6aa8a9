package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.Problem;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.source.objects.SourceCatalog;

/** Finds the tables that an older release serves, and that this one would close. */
public record NewlyUnfitTables(Config config) {
  /** A source that is down has no say. Capture closes such tables when it is back. */
  public List<Problem> refusals() {
    if (!(config.source() instanceof DatabaseUri uri)) {
      return List.of();
    }
    try (Scope scope = new Scope()) {
      Session source = Database.source(uri).open(scope, "check");
      SourceCatalog catalog = new SourceCatalog(config.selection());
      List<Problem> refusals = new ArrayList<>(catalog.patternMistakes(source).shortenedParents());
      Catalog served = served(scope);
      SchemaChange.Ddl all = catalog.describeAllSteadily(source);
      refusals.addAll(
          SourceCatalog.unfitTables(
              all,
              config.accepted(),
              table -> served.table(table).isPresent() && !served.isClosed(table)));
      return refusals;
    } catch (SQLException e) {
      return List.of();
    }
  }

  private Catalog served(Scope scope) {
    for (Copy copy : config.copies()) {
      try {
        return new CatalogVersions(Installation.open(scope, copy.uri(), "check").session())
            .at(Lsn.MAX)
            .source();
      } catch (SQLException e) {
        // It is down or empty, so the next one is asked.
      }
    }
    return Catalog.EMPTY;
  }
}
