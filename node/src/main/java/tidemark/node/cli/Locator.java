package tidemark.node.cli;

import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigFile;

/** The options by which a command finds a replicator. */
final class Locator {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Of \"tidemark run\" (default: ${DEFAULT-VALUE}).",
      defaultValue = DataDir.DEFAULT)
  Path dataDir;

  @Option(names = "--config", paramLabel = "FILE", description = "Of a cluster.")
  private Optional<Path> file = Optional.empty();

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  Config config() {
    return file.map(path -> ConfigFile.read(file, ConfigFile.Flags.NONE))
        .filter(config -> !config.members().isEmpty())
        .orElseGet(() -> DataDir.recall(dataDir));
  }
}
