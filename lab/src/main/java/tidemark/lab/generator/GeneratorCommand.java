package tidemark.lab.generator;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidemark.core.log.Lsn;
import tidemark.lab.generator.LoadControl.Action;
import tidemark.lab.workload.Workload;
import tidemark.node.Json;
import tidemark.node.base.config.ConfigException;

/** {@code tidemark generator}, and the subcommands that steer one that is running. */
@Command(
    name = "generator",
    subcommands = CheckCommand.class,
    description = "Serves a synthetic source log, until it is killed.")
public final class GeneratorCommand implements Callable<Integer> {

  private record Summary(boolean running, String end, String released, long commits, long rows) {}

  @Spec private CommandSpec command;

  @Option(names = "--workload", description = "A built-in name or a file. Default: bank.")
  private Optional<String> workload = Optional.empty();

  @Option(names = "--tables", description = "Of the workload core. Default: 500.")
  private Optional<Integer> tables = Optional.empty();

  @Option(names = "--rate", description = "Transactions a second, instead of the workload's.")
  private Optional<Double> rate = Optional.empty();

  @Option(names = "--size", description = "A factor on preloaded keys and the rows of batches.")
  private Optional<Double> size = Optional.empty();

  @Option(names = "--time", description = "A factor on the times of phases and batches.")
  private Optional<Double> time = Optional.empty();

  @Option(names = "--seed", description = "Instead of the workload's.")
  private Optional<Long> seed = Optional.empty();

  @Option(
      names = "--data-dir",
      defaultValue = "generator-data",
      description = "Started again on it, the same log goes on. Default: ${DEFAULT-VALUE}.")
  private Path dataDir;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "Default: ${DEFAULT-VALUE}.")
  private String listen;

  @Override
  public Integer call() throws InterruptedException {
    if (Stream.of(workload, tables, rate, size, time, seed).anyMatch(Optional::isPresent)) {
      GeneratorServer.prepare(dataDir, chosenWorkload());
    }
    try (GeneratorServer server =
        GeneratorServer.start(dataDir, LoadControl.address("generator://" + listen))) {
      print(server.uri());
      server.awaitClose();
    }
    return 0;
  }

  @Command(description = "Starts the load.")
  void start(@Parameters(paramLabel = "URI") String uri) {
    sendCommand(uri, Action.START, 0);
  }

  @Command(description = "Stops the load.")
  void stop(@Parameters(paramLabel = "URI") String uri) {
    sendCommand(uri, Action.STOP, 0);
  }

  @Command(description = "Stops the load, and commits this many transactions at once.")
  void backlog(
      @Parameters(paramLabel = "URI") String uri,
      @Parameters(paramLabel = "TRANSACTIONS") long transactions) {
    sendCommand(uri, Action.BACKLOG, transactions);
  }

  @Command(description = "Prints where the log ends and how much of it is released.")
  void status(@Parameters(paramLabel = "URI") String uri) {
    sendCommand(uri, Action.STATUS, 0);
  }

  private Workload chosenWorkload() {
    if (tables.isPresent() && !workload.equals(Optional.of("core"))) {
      throw new ConfigException("--tables needs --workload core", "", "");
    }
    Workload loaded =
        tables.map(Workload::core).orElseGet(() -> Workload.load(workload.orElse("bank")));
    return loaded
        .withRate(rate.orElse(loaded.rate().perSecond()))
        .withSize(size.orElse(1.0))
        .withTime(time.orElse(1.0))
        .withSeed(seed.orElse(loaded.seed()));
  }

  private void sendCommand(String uri, Action action, long amount) {
    LoadControl.Status status = LoadControl.send(uri, action, amount);
    String end = new Lsn(status.end()).toString();
    String released = new Lsn(status.released()).toString();
    boolean running = status.timeline().running();
    print(Json.write(new Summary(running, end, released, status.commits(), status.rows())));
  }

  private void print(String line) {
    PrintWriter out = command.commandLine().getOut();
    out.println(line);
    out.flush();
  }
}
