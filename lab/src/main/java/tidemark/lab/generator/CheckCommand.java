package tidemark.lab.generator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.CheckReport;
import tidemark.lab.checker.CheckedReader;
import tidemark.lab.checker.Checker;
import tidemark.lab.checker.LagProbe;
import tidemark.lab.checker.LagReport;
import tidemark.lab.checker.LoadedSource;
import tidemark.node.Json;

/** {@code tidemark generator check}: the bench, for a cluster that runs on other machines. */
@Command(
    name = "check",
    sortOptions = false,
    description = {
      "Runs the load for a while, checks a replica and prints the findings.",
      "Run it on the generator's machine: lag is measured by that clock."
    })
final class CheckCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /**
   * @param differences found on the copies that were named
   * @param beganMicros when second 0 of the lag's timeline was
   * @param unansweredSeconds the longest time for which a reader of all shards had no answer
   * @param drainedRowsPerSecond zero without a backlog
   */
  private record Verdict(
      CheckReport check,
      List<String> differences,
      LagReport lag,
      long beganMicros,
      double unansweredSeconds,
      long drainedRowsPerSecond) {}

  @Spec private CommandSpec command;

  @Parameters(paramLabel = "URI")
  private String uri;

  @Parameters(paramLabel = "REPLICA")
  private String replica;

  @Option(names = "--seconds", paramLabel = "N", description = "Of measured load (default: 30).")
  private int seconds = 30;

  @Option(names = "--warm-up", paramLabel = "N", description = "Seconds of load before that.")
  private int warmUp;

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description = "Afterwards, time the draining of so many transactions.")
  private long backlog;

  @Option(
      names = "--copies",
      paramLabel = "URI,...",
      description =
          "One copy of each shard, to compare every row there and not through the head. Repeatable.")
  private List<String> copies = List.of();

  @Option(names = "--fan-out", description = "Read whole tables through tidemark.fan_out().")
  private boolean fanOut;

  @Override
  public Integer call() throws Exception {
    try (GeneratorSource source = GeneratorSource.connect(uri);
        Checker checker =
            Checker.start(
                replica,
                fanOut ? new ShardedAggregateOracle(source.oracle()) : source.oracle(),
                source.workload().readers())) {
      await(checker, source.buildBacklog(1));
      source.startLoad();
      Thread.sleep(Duration.ofSeconds(warmUp).toMillis());
      CheckedReader checkedReader = checker.availabilityReader();
      long began = LoadedSource.nowMicros();
      LagProbe probe = checker.probeLag(source);
      Thread.sleep(Duration.ofSeconds(seconds).toMillis());
      source.stopLoad();
      LagReport lag = probe.finish(TIMEOUT);
      double unanswered = checkedReader.longestGapSeconds();
      checkedReader.close();
      long drained = backlog > 0 ? drain(source, checker) : 0;
      CheckReport report =
          copies.isEmpty() ? checker.finish(source.end(), TIMEOUT) : checker.stop();
      List<String> differences = new ArrayList<>();
      for (String set : copies) {
        differences.addAll(new ShardComparison(source).differences(List.of(set.split(","))));
      }
      command
          .commandLine()
          .getOut()
          .println(Json.write(new Verdict(report, differences, lag, began, unanswered, drained)));
      return report.violations() == 0 && differences.isEmpty() ? 0 : 1;
    }
  }

  /** Rows a second, from when the generator has the backlog: making it does not count. */
  private long drain(GeneratorSource source, Checker checker) {
    long before = source.counts().rows();
    Lsn end = source.buildBacklog(backlog);
    await(checker, end);
    long micros = LoadedSource.nowMicros() - source.lastCommandMicros();
    return (source.counts().rows() - before) * 1_000_000 / micros;
  }

  private static void await(Checker checker, Lsn lsn) {
    if (!checker.awaitLsn(lsn, TIMEOUT)) {
      throw new ProblemException(
          "the replica does not reach " + lsn, checker.report().toString(), "");
    }
  }
}
