package tidemark.node.command.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.role.DataDir;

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

  @Test
  void aPasswordInTheFileReplacesThatOfTheLastRun() throws IOException {
    String settings =
        """
        source = 'postgresql://t:%1$s@db1/ledger'
        [sites.main]
        heads = ['postgresql://t:%1$s@head/ledger']
        shards = [['postgresql://t:%1$s@a/ledger', 'postgresql://%2$s@b/ledger', 'postgresql://%3$s@c/ledger']]
        """;
    Path file = folder.resolve("tidemark.toml");
    Files.writeString(file, settings.formatted("old", "t:old", "t:old"));
    Path directory = folder.resolve(DataDir.DEFAULT);
    try (DataDir run = new DataDir(directory)) {
      run.saveRun(
          ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE)
              .withMembers(List.of(DataDir.member(directory, 7100))));
    }
    Files.writeString(file, settings.formatted("new", "t", "other:new"));

    Config found =
        CommandLine.populateCommand(new ReplicatorOptions(), "--config=" + file).config();

    assertThat(((DatabaseUri) found.source()).keywords()).containsEntry("password", "new");
    assertThat(found.site("main").servers())
        .extracting(server -> server.user() + ":" + server.keywords().get("password"))
        .containsExactly("t:new", "t:new", "t:old", "t:old");
  }

  @Test
  void aPasswordThatRunHasOverriddenIsNotUsed() throws IOException {
    String settings =
        """
        source = 'postgresql://t:%s@db1/ledger'
        replica = 'postgresql://t:%s@db2/ledger'
        """;
    Path file = folder.resolve("tidemark.toml");
    Files.writeString(file, settings.formatted("old", "old"));
    LocationOptions location =
        CommandLine.populateCommand(new LocationOptions(), "--config=" + file);
    DatabaseOptions options =
        CommandLine.populateCommand(
            new DatabaseOptions(),
            "--source=postgresql://t:given@db1/ledger",
            "--replica=postgresql://t:given@db2/ledger");
    try (DataDir run = new DataDir(location.dataDir())) {
      run.saveOverridden(options.overridden(location));
      run.saveRun(
          options.read(location).withMembers(List.of(DataDir.member(location.dataDir(), 7100))));
    }
    assertThat(passwordsWith(file)).containsExactly("given", "given");

    Files.writeString(file, settings.formatted("old", "new"));
    assertThat(passwordsWith(file)).containsExactly("given", "new");
  }

  private static List<String> passwordsWith(Path file) {
    Config found =
        CommandLine.populateCommand(new ReplicatorOptions(), "--config=" + file).config();
    return List.of(
        ((DatabaseUri) found.source()).keywords().get("password"),
        found.replica().keywords().get("password"));
  }

  private Path write(String settings) throws IOException {
    return Files.writeString(
        folder.resolve("tidemark.toml"), "source = 'postgresql://db1/ledger'\n" + settings);
  }
}
