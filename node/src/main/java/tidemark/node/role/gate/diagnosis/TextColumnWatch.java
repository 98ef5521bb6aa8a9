package tidemark.node.role.gate.diagnosis;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.TextColumns;
import tidemark.core.schema.UserType;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.layout.StandInTypes;

/**
 * Keeps the status's warnings about the columns that a site holds as text. Whether an extension's
 * type is among them only the site's servers know, so they are asked when the types change.
 */
public final class TextColumnWatch {
  private static final long POLL_MILLIS = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Site configured;
  private final Supplier<ClusterSnapshot.Site> state;
  private Catalog catalog = Catalog.EMPTY;
  private Map<String, String> standIns = Map.of();
  private List<UserType> askedAbout = List.of();
  private volatile List<String> warnings = List.of();

  TextColumnWatch(Site configured, Supplier<ClusterSnapshot.Site> state) {
    this.configured = configured;
    this.state = state;
  }

  List<String> warnings() {
    return warnings;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing a large catalog costs more than the rest.
  public void keepWatching() throws SQLException, InterruptedException {
    for (; ; Thread.sleep(POLL_MILLIS)) {
      ClusterSnapshot.Site site = state.get();
      Catalog now = site.publishedCatalog();
      if (now != catalog && site.open()) {
        if (!now.types().equals(askedAbout)) {
          standIns = askReaderEndpoint(site.heads().active().orElse(0));
          askedAbout = now.types();
        }
        warnings =
            TextColumns.warnings(now, standIns).stream()
                .map(warning -> warning.message() + ". " + warning.detail())
                .toList();
        catalog = now;
      }
    }
  }

  /** What readers see of a type is decided on the server that they connect to. */
  private Map<String, String> askReaderEndpoint(int number) throws SQLException {
    Database endpoint = Database.replica(configured.readerEndpoints().get(number));
    try (Scope scope = new Scope()) {
      return StandInTypes.on(endpoint.open(scope, "types").withNetworkTimeout(TIMEOUT));
    }
  }
}
