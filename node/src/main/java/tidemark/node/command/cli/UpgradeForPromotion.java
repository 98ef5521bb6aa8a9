package tidemark.node.command.cli;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.NotUpgradedException;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.upgrade.SiteUpgrade;
import tidemark.node.command.promote.UnknownPartitions;

/**
 * What {@code promote} does about a site that an older release has left. After a disaster there may
 * be nothing left to start, so it upgrades the site's servers itself.
 */
final class UpgradeForPromotion {
  private UpgradeForPromotion() {}

  static void run(
      List<DatabaseUri> servers,
      Optional<String> replicator,
      boolean sourceLost,
      PromotionChoice choice,
      ConfirmationPrompt confirmation)
      throws Exception {
    SiteUpgrade site = SiteUpgrade.survey(servers, "promote");
    replicator.ifPresent(site::requireOwnedBy);
    site.requireNoPromotion();
    if (site.outdated().isEmpty()) {
      return;
    } else if (!sourceLost) {
      throw new ProblemException(
          site.outdated().get(0) + " is from an older release of Tidemark",
          "Nothing was changed.",
          NotUpgradedException.HINT);
    }
    for (DatabaseUri server : site.outdated()) {
      try (Scope scope = new Scope()) {
        UnknownPartitions.checkBeforeUpgrade(Database.replica(server).open(scope, "check"), choice);
      } catch (SQLException e) {
        // The promotion may be able to do without this server, and checks again.
        System.err.println("cannot check %s: %s".formatted(server, Database.firstLine(e)));
      }
    }
    System.err.println(
        "The replica is from an older release, and is upgraded first. Stop any node of that release: it can then no longer apply what its queues hold."
            + " If that release is at hand, prefer its own \"promote\", which can make more of the source's last DDL.");
    confirmation.ask("Upgrade the replica?", "nothing was changed");
    site.runAtOnce(System.err::println);
  }
}
