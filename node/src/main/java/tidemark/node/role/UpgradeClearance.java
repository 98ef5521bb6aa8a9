package tidemark.node.role;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.VersionException;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.NewlyUnfitTables;
import tidemark.node.bootstrap.setup.Preflight;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.SourceUpgradeCheck;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.NodeLink;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.source.Source;

/** What must hold before an upgrade changes anything, since the older release cannot run after. */
record UpgradeClearance(Config config, NodeConfig self) {
  /** Fails with a {@link ConfigException} if this release would refuse to run. */
  void requireAcceptedSetup() {
    Preflight.checkResuming(config);
    List<Problem> refusals = new ArrayList<>(new NewlyUnfitTables(config).refusals());
    slot().flatMap(slot -> SourceUpgradeCheck.obstacle(config, slot)).ifPresent(refusals::add);
    if (!refusals.isEmpty()) {
      throw new ConfigException(refusals);
    }
  }

  private Optional<Source.Slot> slot() {
    Optional<Source.Slot> known = DataDir.owner(self.dataDir()).map(DataDir.Owner::slot);
    if (known.isPresent()) {
      return known;
    }
    try (Scope scope = new Scope()) {
      return Setup.on(Installation.open(scope, config.replica(), "check").ofAnyFormat())
          .map(Setup::slot);
    } catch (SQLException e) {
      return Optional.empty();
    }
  }

  /**
   * Fails, for another try, while a capture or gate node answers as another release. One that is
   * frozen or cut off finds itself refused by each store that has been upgraded.
   */
  void requireNoOtherRelease() {
    for (NodeConfig peer : config.members()) {
      if (!peer.equals(self) && upgrades(peer)) {
        try (Scope scope = new Scope()) {
          NodeLink link = NodeLink.connect(scope, config, peer);
          link.send(new Message.Wait()); // No role takes this, so one of this release hangs up.
          link.receive(Message.class);
        } catch (VersionException e) {
          throw new ProblemException(
              "node %s runs another release of Tidemark, so nothing is upgraded yet"
                  .formatted(peer.name()),
              e.problems().get(0).detail(),
              "Restart all nodes with the same release. See docs/operating/upgrading.md.");
        } catch (IOException e) {
          // It is down, or of this release.
        }
      }
    }
  }

  /** The other roles need not be able to reach the source, or every site. */
  static boolean upgrades(NodeConfig node) {
    return node.roles().contains(NodeConfig.Role.CAPTURE)
        || node.roles().contains(NodeConfig.Role.GATE);
  }
}
