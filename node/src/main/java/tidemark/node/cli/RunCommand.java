package tidemark.node.cli;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.config.ConfigFile;
import tidemark.node.config.Member;
import tidemark.node.setup.Preflight;
import tidemark.node.setup.Reservation;
import tidemark.node.task.Scope;

@Command(
    name = "run",
    description = "Copy a database and follow it, on this machine. Run again, it resumes.",
    footer = {
      "%nExample:",
      "  tidemark run --source postgresql://postgres@db1/ledger \\",
      "               --replica postgresql://postgres@db2/ledger"
    })
final class RunCommand implements Callable<Integer> {
  @Option(names = "--source", paramLabel = "URI", description = "The database to copy.")
  private Optional<String> source = Optional.empty();

  @Option(names = "--replica", paramLabel = "URI", description = "An empty database to copy into.")
  private Optional<String> replica = Optional.empty();

  @Option(names = "--channels", paramLabel = "N", description = "From 1 to 1000 (default: 40).")
  private Optional<Integer> channels = Optional.empty();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "For the queues (default: ${DEFAULT-VALUE}).",
      defaultValue = DataDir.DEFAULT)
  private Path dataDir;

  @Option(names = "--config", paramLabel = "FILE", description = "More settings; flags beat it.")
  private Optional<Path> file = Optional.empty();

  @Mixin private TablePatterns tables;
  @Mixin private Listen listen;

  @Override
  public Integer call() throws Exception {
    Config given = ConfigFile.read(file, tables.with(source, replica, channels));
    if (!given.members().isEmpty()) {
      throw new ConfigException(
          "the configuration describes a cluster",
          "It has [nodes].",
          "Start each with \"tidemark node\".");
    }
    Optional<InetSocketAddress> address = listen.address();
    listen.secure(given, DataDir.member(dataDir, 0));
    boolean resuming = DataDir.wasUsed(dataDir);
    if (!resuming) {
      Preflight.check(given, false);
    }
    try (Scope scope = new Scope()) {
      Reservation.take(scope, given.replica(), resuming);
      run(given, resuming, address);
    }
    return 0;
  }

  private void run(Config given, boolean resuming, Optional<InetSocketAddress> address)
      throws Exception {
    try (DataDir folder = new DataDir(dataDir)) {
      if (resuming) {
        Preflight.checkMove(DataDir.recall(dataDir).replica(), given.replica());
        // A database that is down is waited for: there may be a replica to serve meanwhile.
        Preflight.check(given, true)
            .forEach(outage -> LoggerFactory.getLogger(getClass()).warn("{}", outage));
      }
      Member self = DataDir.member(dataDir, Ports.freeRange());
      Config config = given.withMembers(List.of(self));
      folder.remember(config);
      Node.run(config, self, address);
    }
  }
}
