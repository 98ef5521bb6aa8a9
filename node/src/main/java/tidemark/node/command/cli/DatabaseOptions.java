package tidemark.node.command.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Decoding;
import tidemark.node.role.DataDir;

/** The options that say what is replicated, and where to. They override the configuration file. */
final class DatabaseOptions {
  @Option(
      names = "--source",
      paramLabel = "URI",
      description = "The database to replicate, named as for psql.")
  private Optional<String> source = Optional.empty();

  @Option(
      names = "--replica",
      paramLabel = "URI",
      description = "An empty database to replicate into.")
  private Optional<String> replica = Optional.empty();

  @Option(names = "--channels", paramLabel = "N", description = "From 1 to 1000 (default: 40).")
  private Optional<Integer> channels = Optional.empty();

  @Option(
      names = "--decoding",
      paramLabel = "MODE",
      description =
          "logical: the source decodes its WAL; physical: Tidemark does; auto (default): physical where the source allows it.")
  private Optional<Decoding> decoding = Optional.empty();

  @Mixin private TablePatterns tables;
  @Mixin private AcceptOption accept;

  Config read(LocationOptions location) {
    return withOptions(ConfigFile.read(location.file(), tables.with(source, replica, channels)));
  }

  /**
   * Reads the settings. If no file or database is named, uses those that {@code run} left in the
   * data directory.
   */
  Config readOrLastRun(LocationOptions location) {
    boolean unnamed = location.file().isEmpty() && source.isEmpty() && replica.isEmpty();
    return unnamed && DataDir.wasUsed(location.dataDir())
        ? withOptions(DataDir.readLastRun(location.dataDir()))
        : location.directed(read(location));
  }

  /** The file's URIs that these options override. */
  List<DatabaseUri> overridden(LocationOptions location) {
    if (location.file().isEmpty() || (source.isEmpty() && replica.isEmpty())) {
      return List.of();
    }
    Config file;
    try {
      file = ConfigFile.read(location.file(), ConfigFile.Flags.NONE);
    } catch (ConfigException e) {
      return List.of(); // It is not complete without them, so no other command can use it.
    }
    List<DatabaseUri> uris = new ArrayList<>();
    if (source.isPresent() && file.source() instanceof DatabaseUri database) {
      uris.add(database);
    }
    if (replica.isPresent()) {
      uris.add(file.replica());
    }
    return uris;
  }

  private Config withOptions(Config config) {
    return accept.addTo(decoding.map(config::withDecoding).orElse(config));
  }
}
