package tidemark.node.command.cli;

import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.io.source.objects.DelegatedInstall;

@Command(
    name = "grants",
    description = "Print the SQL by which an administrator lets a plain role replicate the source.",
    footer = {"%nExample:", "  tidemark grants --config cluster.toml | psql -U postgres ledger"})
final class GrantsCommand implements Callable<Integer> {
  @Option(names = "--source", paramLabel = "URI", description = "With the role as its user.")
  private Optional<String> source = Optional.empty();

  @Option(
      names = {"-c", "--config"},
      defaultValue = LocationOptions.USUAL_FILE,
      paramLabel = "FILE",
      description = "For the source, and the tables.")
  private Optional<Path> file = Optional.empty();

  @Mixin private TablePatterns tables;

  @Override
  public Integer call() {

    Config config =
        ConfigFile.read(file, tables.with(source, ConfigFile.Flags.ANY_REPLICA, Optional.empty()));
    if (!(config.source() instanceof DatabaseUri uri)) {
      throw new ConfigException("a generator has no roles", "", "Name a PostgreSQL source.");
    }
    System.out.print(DelegatedInstall.script(uri.user(), config.selection()));
    return 0;
  }
}
