package tidemark.node.role.gate.term;

import java.sql.SQLException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.StoredRoles;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.io.replica.follow.NotCarried;
import tidemark.node.io.replica.versions.cutoff.LostCutoffs;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.SourceNotes;

/**
 * What the gate's threads work with during one term as its leader.
 *
 * @param pinsOnHeads by site, the LSNs that readers were last seen to hold on its active head
 */
public record LeaderTerm(
    Config config,
    Setup setup,
    ZooKeeperSession zooKeeper,
    LedgerClient ledgers,
    Leadership leadership,
    ControllerDriver controller,
    Supplier<DatabaseSettings> sourceSettings,
    StoredRoles roles,
    NotCarried notCarried,
    LostCutoffs lostCutoffs,
    Map<String, Pins> pinsOnHeads) {
  /**
   * One look at a head's pins. A later pin may need any row version above the site's horizon of
   * that time.
   */
  public record Pins(Lsn horizon, Set<Lsn> lsns) {}

  Optional<SourceNotes> sourceNotes(Scope scope) throws SQLException {
    return Source.of(config).notes(scope, setup.slot());
  }
}
