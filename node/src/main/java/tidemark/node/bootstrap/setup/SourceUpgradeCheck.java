package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceUpgrade;

/** Whether an older release's objects on the source could be upgraded. */
public final class SourceUpgradeCheck {
  private SourceUpgradeCheck() {}

  /** A source that is down has no say. Capture checks the same when it is back. */
  public static Optional<Problem> obstacle(Config config, Source.Slot slot) {
    if (!(config.source() instanceof DatabaseUri uri)) {
      return Optional.empty();
    }
    try (Scope scope = new Scope()) {
      Session source = Database.source(uri).open(scope, "check");
      Optional<Problem> stop = SourceUpgrade.olderStop(source);
      return stop.isPresent() ? stop : SourceUpgrade.obstacle(source, slot.name());
    } catch (SQLException e) {
      return Optional.empty();
    }
  }
}
