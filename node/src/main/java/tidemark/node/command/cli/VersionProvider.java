package tidemark.node.command.cli;

import java.util.stream.Stream;
import picocli.CommandLine.IVersionProvider;
import tidemark.core.log.VersionedFormat;

/** What {@code --version} prints: the release, and the format versions that it reads and writes. */
final class VersionProvider implements IVersionProvider {
  private static final String NUMBER = "0.2.0";

  @Override
  public String[] getVersion() {
    return Stream.concat(
            Stream.of("tidemark " + NUMBER),
            Stream.of(VersionedFormat.values())
                .map(
                    format ->
                        "%s format: writes %d, reads %s"
                            .formatted(format, format.written(), format.range())))
        .toArray(String[]::new);
  }
}
