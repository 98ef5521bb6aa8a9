package tidemark.node.command.cli;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.core.Problem;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Site;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Scope;
import tidemark.node.command.topology.OwnSettings;
import tidemark.node.command.topology.TopologyChange;
import tidemark.node.io.replica.RetiredCheck;
import tidemark.node.status.LsnWaiter;

@Command(
    name = "reload",
    description = {
      "Take up the sites, copies, heads and nodes of an edited configuration file.",
      "No process is restarted. A change that cannot be made is refused before anything is touched."
    },
    footer = {
      "%nExamples:",
      "  tidemark reload --config tidemark.toml --dry-run",
      "  tidemark reload --config tidemark.toml --like east=replica",
      "%nFrom then on, a cluster's node refuses to start with an edit that no reload has taken up."
    })
final class ReloadCommand implements Callable<Integer> {
  /** {@code nodes} are those that have taken the changes up. */
  private record Result(boolean reloaded, List<String> changes, Set<String> nodes) {}

  @Mixin private ReplicatorOptions replicator;
  @Mixin private ConfirmationPrompt prompt;

  @Option(names = "--dry-run", description = "Check the changes and list them, but make none.")
  private boolean dryRun;

  @Option(
      names = "--like",
      paramLabel = "NEW=OLD",
      description =
          "Wait until site NEW is open, and give it the grants and declared indexes of site OLD.")
  private Map<String, String> likes = new LinkedHashMap<>();

  // Changes the record that stopped nodes start from; there is no gain to measure. It is off since
  // no node can check the change. Use it if they cannot start with the sites that they have. See
  // journal/changing-sites.md.
  @Option(
      names = "--stopped",
      description = "Change the data directories of the stopped nodes on this machine instead.")
  private boolean stopped;

  @Override
  public Integer call() throws Exception {
    Config file =
        replicator
            .asWritten()
            .orElseThrow(
                () ->
                    new ConfigException(
                        "no configuration file is given",
                        "",
                        "Write the source and all sites into one, and give it with --config."));
    try (Scope scope = new Scope()) {
      Config found = replicator.configBeforeAMove();
      TopologyChange change =
          stopped ? TopologyChange.ofStopped(scope, found) : TopologyChange.ofRunning(scope, found);
      TopologyEdit edit = TopologyEdit.toFile(change.current(), file, RetiredCheck::isEmptied);
      if (!stopped) {
        refuseRemovedSites(edit);
      }
      change.check(edit);
      checkLikes(edit);
      List<String> changes = edit.lines();
      if (!replicator.json) {
        System.out.println(
            changes.isEmpty()
                ? "The sites and nodes stay as they are."
                : "Changes:\n  " + String.join("\n  ", changes));
      }
      if (!dryRun && !edit.removedServers().isEmpty()) {
        prompt.ask(
            "Stop replicating to %s?".formatted(edit.removedServers()), "nothing was changed");
      }
      Set<String> nodes = dryRun ? Set.of() : change.commit(edit);
      if (!dryRun) {
        giveLikes(edit.after());
      }
      if (replicator.json) {
        System.out.println(Json.write(new Result(!dryRun, changes, nodes)));
      } else {
        System.out.println(
            dryRun
                ? "Nothing was changed."
                : edit.addedServers().isEmpty() || !likes.isEmpty()
                    ? "Done."
                    : "Done. \"tidemark status\" shows how the new databases are filled.");
      }
      return 0;
    } catch (SQLException e) {
      throw new ProblemException(
          "cannot copy the grants and indexes",
          Database.firstLine(e),
          "Both sites' servers have to answer. Repeat this command when they do.");
    }
  }

  private static void refuseRemovedSites(TopologyEdit edit) {
    if (!edit.removedSites().isEmpty()) {
      String name = edit.removedSites().get(0).name();
      throw new ConfigException(
          "the file lacks site " + name,
          "The site may still have readers.",
          "Put it back, or run \"tidemark retire %s\" first.".formatted(name));
    }
  }

  private void checkLikes(TopologyEdit edit) throws SQLException {
    for (Map.Entry<String, String> like : likes.entrySet()) {
      if (!edit.after().hasSite(like.getKey()) || !edit.before().hasSite(like.getValue())) {
        throw new ConfigException(
            "--like %s names an unknown site".formatted(like),
            "",
            "Write the new site's name, \"=\", and that of a site which is open.");
      }
      Site site = edit.after().site(like.getKey());
      List<Problem> problems =
          OwnSettings.of(edit.before().site(like.getValue())).rolesMissingAt(site);
      if (!problems.isEmpty()) {
        throw new ConfigException(problems);
      }
    }
  }

  private void giveLikes(Config config) throws Exception {
    for (Site site : likes.keySet().stream().map(config::site).toList()) {
      LsnWaiter.at(site, () -> replicator.findAgain(config)).await(Lsn.ZERO, Optional.empty());

      Set<String> absent = OwnSettings.copy(config.site(likes.get(site.name())), site);
      if (!absent.isEmpty()) {
        throw new ProblemException(
            "site %s lacks some objects that have grants".formatted(site.name()),
            String.join(", ", absent) + ".",
            "All else is done. See \"tidemark status\", and repeat this command.");
      }
    }
  }
}
