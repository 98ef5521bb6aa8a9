package tidemark.node.cli;

import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigFile;
import tidemark.node.security.CertificateFolder;
import tidemark.node.security.Identity;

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

  /**
   * For a command that needs no node. A {@code run} is then also found by its configuration file
   * alone, and has no members.
   */
  Config databases() {
    return file.filter(path -> !DataDir.wasUsed(dataDir))
        .map(path -> ConfigFile.read(file, ConfigFile.Flags.NONE))
        .filter(read -> read.members().isEmpty())
        .orElseGet(this::config);
  }

  /** Also takes on a certificate, if the replicator's nodes ask for one. */
  Config config() {
    Config config =
        file.map(path -> ConfigFile.read(file, ConfigFile.Flags.NONE))
            .filter(read -> !read.members().isEmpty())
            .orElseGet(() -> DataDir.recall(dataDir));
    config
        .tls()
        .map(CertificateFolder::new)
        .ifPresent(folder -> Identity.assume(folder, folder.forCommand(config.members())));
    return config;
  }
}
