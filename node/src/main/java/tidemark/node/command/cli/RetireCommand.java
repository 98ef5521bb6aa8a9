package tidemark.node.command.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.TopologyEdit;
import tidemark.node.base.task.Scope;
import tidemark.node.command.topology.Retirement;
import tidemark.node.command.topology.TopologyChange;

@Command(
    name = "retire",
    description = {
      "Stop replicating to a site, and close it once the others have all that it has shown.",
      "Its databases are not dropped, and one that has been promoted is not touched."
    },
    footer = {
      "%nExample:",
      "  tidemark retire replica --config tidemark.toml",
      "%nThe site may stay in the configuration file."
    })
final class RetireCommand implements Callable<Integer> {
  private record Result(boolean retired, String site) {}

  @Parameters(paramLabel = "SITE", description = "The site's name.")
  private String name;

  @Mixin private ReplicatorOptions replicator;
  @Mixin private ConfirmationPrompt prompt;

  @Option(
      names = "--dry-run",
      description = "Check that the site can be retired, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      defaultValue = "5min",
      description = "How long to wait for another site (default: 5min).")
  private Duration timeout;

  @Override
  public Integer call() throws Exception {
    try (Scope scope = new Scope()) {
      Config found = replicator.config();
      List<DatabaseUri> logins = replicator.asWritten().orElse(found).servers();
      Retirement retirement =
          Retirement.of(TopologyChange.ofRunning(scope, found), name, logins, timeout);
      Optional<TopologyEdit> edit = retirement.check();
      if (!dryRun && edit.isPresent()) {
        prompt.ask(
            "Site %s will refuse all readers, for good. Go on?".formatted(name),
            "nothing was changed");
      }
      if (!dryRun) {
        retirement.carryOut(edit);
      }
      System.out.println(
          replicator.json
              ? Json.write(new Result(!dryRun, name))
              : dryRun
                  ? "Site %s can be retired. Nothing was changed.".formatted(name)
                  : "Site %s is retired.".formatted(name));
      return 0;
    }
  }
}
