package tidemark.node.command.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import tidemark.node.base.config.ConfigFile;

/** The options that choose tables. */
final class TablePatterns {
  @Option(
      names = "--include",
      paramLabel = "PATTERN",
      description = "Only these tables, such as 'sales.*' (default: all). May be repeated.")
  private List<String> include = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "PATTERN",
      description = "Not these tables, such as 'public.tmp_*'. May be repeated.")
  private List<String> exclude = new ArrayList<>();

  ConfigFile.Flags with(
      Optional<String> source, Optional<String> replica, Optional<Integer> channels) {
    return new ConfigFile.Flags(source, replica, channels, include, exclude);
  }
}
