package tidemark.node.command.cli;

import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.security.TlsIdentity;
import tidemark.node.role.DataDir;

/** The options by which a command finds a replicator. */
final class ReplicatorOptions {
  @Mixin private LocationOptions location;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  /**
   * For a command that needs no node. A {@code run} is then also found by its configuration file
   * alone, and has no members.
   */
  Config databases() {
    return location
        .file()
        .filter(path -> !DataDir.wasUsed(location.dataDir()))
        .map(path -> ConfigFile.read(location.file(), ConfigFile.Flags.NONE))
        .filter(read -> read.members().isEmpty())
        .orElseGet(this::config);
  }

  /**
   * Finds the replicator again, for a long-running command: a {@code run} may start later, and has
   * a new port each time.
   */
  Optional<Config> findAgain(Config earlier) {
    try {
      return Optional.of(earlier.members().size() > 1 ? earlier : config());
    } catch (ConfigException e) {
      return Optional.empty();
    }
  }

  /** Also loads a certificate, if the replicator's nodes require one. */
  Config config() {
    Config config =
        location
            .file()
            .map(path -> ConfigFile.read(location.file(), ConfigFile.Flags.NONE))
            .filter(read -> !read.members().isEmpty())
            .orElseGet(() -> DataDir.readLastRun(location.dataDir()));
    config
        .tls()
        .map(CertificateFolder::new)
        .ifPresent(folder -> TlsIdentity.assume(folder, folder.forCommand(config.members())));
    return config;
  }
}
