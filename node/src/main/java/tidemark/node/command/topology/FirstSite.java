package tidemark.node.command.topology;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.PromotedCheck;

/**
 * The first site's first copy has the replicator's records, and a resync of all tables begins
 * there. A first site that has been promoted gives that place up. It stays in the configuration, so
 * it is filled again once it has been emptied.
 */
public record FirstSite(Site successor) {
  /** Empty unless the first site has been promoted, and another is known to be a replica still. */
  public static Optional<FirstSite> toReplace(Config config) {
    return stateOf(config.sites().get(0)) != State.PROMOTED
        ? Optional.empty()
        : config.sites().stream()
            .skip(1)
            .filter(site -> stateOf(site) == State.REPLICA)
            .findFirst()
            .map(FirstSite::new);
  }

  private enum State {
    PROMOTED,
    REPLICA,
    UNKNOWN
  }

  private static State stateOf(Site site) {
    try (Scope scope = new Scope()) {
      Session first = Database.replica(site.copies().get(0).uri()).open(scope, "check");
      if (PromotedCheck.isPromoted(first)) {
        return State.PROMOTED;
      }
      return new Installation(first).stored().isPresent() ? State.REPLICA : State.UNKNOWN;
    } catch (SQLException e) {
      return State.UNKNOWN;
    }
  }

  public Config applyTo(Config config) {
    return TopologyEdit.withFirst(config, config.site(successor.name())).after();
  }

  /** Tells the nodes. A {@code run} that has no data directory finds it out when it starts. */
  public void record(Config found, boolean isRunning) throws Exception {
    if (found.members().isEmpty()) {
      return;
    }
    try (Scope scope = new Scope()) {
      TopologyChange change =
          isRunning
              ? TopologyChange.ofRunning(scope, found)
              : TopologyChange.ofStopped(scope, found);
      Config current = change.current();
      change.commit(TopologyEdit.withFirst(current, current.site(successor.name())));
    }
  }
}
