package tidemark.node.command.cli;

import java.util.List;
import picocli.CommandLine.Option;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;

/** The option that adds to the file's list {@code accept}. */
final class AcceptOption {
  @Option(
      names = "--accept",
      paramLabel = "ENTRY",
      description = "Accept a difference from the source that a refusal has named. Repeatable.")
  private List<String> entries = List.of();

  Config addTo(Config config) {
    try {
      return config.withAccepted(config.accepted().and(entries));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "the value of --accept is not valid", e.getMessage(), "Copy it from the refusal.");
    }
  }
}
