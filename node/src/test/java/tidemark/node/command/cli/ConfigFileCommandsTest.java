package tidemark.node.command.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A configuration file that runs a replicator is enough for the other commands too. */
class ConfigFileCommandsTest {
  @TempDir private Path folder;

  @Test
  void theDefaultDataDirectoryDoesNotDependOnTheCurrentFolder() throws IOException {
    Path file = write("replica = 'postgresql://db2/ledger'");
    LocationOptions location =
        CommandLine.populateCommand(new LocationOptions(), "--config=" + file);

    assertThat(location.dataDir()).isEqualTo(folder.resolve("tidemark-data"));
  }

  @Test
  void certsTakesAFileInWhichEveryApplyNodeNamesItsSite() throws IOException {
    Path file =
        write(
            """
            [tls]
            [sites.main]
            replica = 'postgresql://db2/ledger'
            [nodes]
            core = { port = 7100, roles = ['coordination', 'queue', 'capture', 'gate'] }
            worker = { port = 7200, roles = ['apply'], site = 'main' }
            """);

    assertThat(CommandLine.populateCommand(new CertsCommand(), "--config=" + file).call()).isZero();
    assertThat(folder.resolve("certs/node-worker.pem")).exists();
  }

  private Path write(String settings) throws IOException {
    return Files.writeString(
        folder.resolve("tidemark.toml"), "source = 'postgresql://db1/ledger'\n" + settings);
  }
}
