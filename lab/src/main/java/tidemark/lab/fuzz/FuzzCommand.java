package tidemark.lab.fuzz;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tidemark.core.ProblemException;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;
import tidemark.node.Json;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Layout;

/** {@code tidemark fuzz}. */
@Command(
    name = "fuzz",
    sortOptions = false,
    description = "Runs random DDL on a source, and compares every read of the replica with it.")
public final class FuzzCommand implements Callable<Integer> {
  private static final int LINES_PRINTED = 30;

  private record Finding(long seed, FindingException.Kind kind, String detail, String log) {}

  private interface Round {
    void play(StepRunner runner) throws SQLException;
  }

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of the first round; each further round takes the next. Default: a fresh one.")
  private long seed = ThreadLocalRandom.current().nextInt(1_000_000_000);

  @Option(names = "--seconds", paramLabel = "N", description = "How long to run (default: 60).")
  private int seconds = 60;

  @Option(
      names = "--layout",
      paramLabel = "LAYOUT",
      description = "Of the replica: versions (default) or tables, which builds the extension.")
  private Layout layout = Layout.VERSIONS;

  @Option(names = "--shards", paramLabel = "N", description = "Default: 1, a single server.")
  private int shards = 1;

  @Option(names = "--copies", paramLabel = "N", description = "Of each shard (default: 1).")
  private int copies = 1;

  @Option(
      names = "--change-exclude",
      description = "Exclude some names, and change which while Tidemark runs.")
  private boolean changeExclude;

  @Option(
      names = "--backlogs",
      description =
          "Keep Tidemark down for each run of statements, so that it meets them as a backlog.")
  private boolean backlogs;

  @Option(
      names = "--continue",
      description = "Let the site go on past closed tables, so that readers meet them.")
  private boolean siteContinues;

  @Option(
      names = "--postgres",
      split = ",",
      paramLabel = "VERSION",
      description = "Those from which source and replica are drawn (default: V15,V18).")
  private List<Postgres.Version> versions = List.of(Postgres.Version.V15, Postgres.Version.V18);

  @Option(
      names = "--steps",
      paramLabel = "N",
      description = "Steps in a round, after which all starts afresh (default: 1500).")
  private int steps = 1500;

  @Option(names = "--rounds", paramLabel = "N", description = "Stop after so many rounds.")
  private int rounds = Integer.MAX_VALUE;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long the replica may take to catch up, or a table to open (default: 60).")
  private int timeoutSeconds = 60;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "The tidemark script of another build, to test in place of this one.")
  private Optional<Path> launcher = Optional.empty();

  @Option(
      names = "--reads-only",
      description = "Ignore errors, waits and triggers that Tidemark causes on the source.")
  private boolean readsOnly;

  @Option(
      names = "--replay",
      paramLabel = "FILE",
      description = "Run the statement log of a finding in place of random steps.")
  private Optional<Path> replay = Optional.empty();

  @Option(
      names = "--findings-dir",
      paramLabel = "DIR",
      description = "Where the logs of findings are written (default: fuzz-findings).")
  private Path findingsDir = Path.of("fuzz-findings");

  @Option(names = "--json", description = "End with one line of JSON.")
  private boolean json;

  private final FuzzCounts counts = new FuzzCounts();
  private final List<Finding> findings = new ArrayList<>();

  @Override
  public Integer call() {
    if (seconds < 1 || shards < 1 || copies < 1 || steps < 1 || rounds < 1 || timeoutSeconds < 1) {
      throw new ConfigException(
          "--seconds, --shards, --copies, --steps, --rounds and --timeout must be at least 1",
          "",
          "");
    }
    if (layout == Layout.TABLES && shards * copies > 1) {
      throw new ConfigException("--shards and --copies need --layout versions", "", "");
    }
    return Scratch.exitCodeOf(
        () -> {
          replay.ifPresentOrElse(this::replay, this::playRandomRounds);
          printSummary();
          return findings.isEmpty() ? 0 : 1;
        });
  }

  private void playRandomRounds() {
    long deadline = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
    BooleanSupplier timeLeft = () -> System.nanoTime() - deadline < 0;
    for (int i = 0; i < rounds && timeLeft.getAsBoolean(); i++) {
      long roundSeed = seed + i;
      play(
          roundSeed,
          runner ->
              new RandomWorkload(runner, roundSeed, changeExclude, backlogs)
                  .run(
                      versions,
                      Site.Layout.of(shards, copies),
                      siteContinues ? "continue" : "wait",
                      layout,
                      steps,
                      timeLeft));
    }
  }

  private void replay(Path file) {
    List<FuzzStep> saved;
    try {
      saved =
          Files.readAllLines(file).stream().flatMap(line -> FuzzStep.parse(line).stream()).toList();
    } catch (IOException e) {
      throw new ConfigException("cannot read " + file, e.toString(), "Name a finding's log.");
    }
    play(
        seed,
        runner -> {
          for (FuzzStep step : saved) {
            runner.run(step);
          }
          runner.run(new FuzzStep.Control(FuzzStep.Action.SETTLE, ""));
        });
  }

  private void play(long roundSeed, Round round) {
    counts.add(FuzzCounts.Count.ROUNDS, 1);
    try (StepRunner runner =
        new StepRunner(launcher, Duration.ofSeconds(timeoutSeconds), readsOnly, counts)) {
      try {
        round.play(runner);
        System.out.printf(
            "Seed %d: no finding in %d steps.%n", roundSeed, runner.statementLog().size());
        runner
            .decoderGiveUps()
            .forEach((why, n) -> System.out.printf("%6d left to the walsender: %s%n", n, why));
      } catch (FindingException finding) {
        report(roundSeed, finding, runner);
      } catch (CorruptSourceException e) {
        counts.add(FuzzCounts.Count.ROUNDS_ABANDONED, 1);
        System.out.printf("Seed %d: abandoned, since %s%n", roundSeed, e.getMessage());
      } catch (SQLException e) {
        throw new ProblemException(
            "the fuzzer could not query the source in the round with seed " + roundSeed,
            "SQLSTATE %s: %s".formatted(e.getSQLState(), e.getMessage()),
            "Its statements are in " + save(roundSeed, e.getMessage(), runner) + ".");
      }
    }
  }

  private void report(long roundSeed, FindingException finding, StepRunner runner) {
    String text = finding.kind() + ": " + finding.getMessage();
    Path file = save(roundSeed, text, runner);
    findings.add(new Finding(roundSeed, finding.kind(), finding.getMessage(), file.toString()));
    System.out.printf("Seed %d: %s%nThe last steps:%n", roundSeed, text);
    List<String> lines = runner.statementLog();
    for (int i = Math.max(0, lines.size() - LINES_PRINTED); i < lines.size(); i++) {
      System.out.printf("%6d  %s%n", i + 1, lines.get(i));
    }
    System.out.printf("To run all of them again: tidemark fuzz --replay %s%n%n", file);
  }

  /** Writes the statement log, followed as comments by what happened and by Tidemark's own log. */
  private Path save(long roundSeed, String what, StepRunner runner) {
    List<String> lines = new ArrayList<>(runner.statementLog());
    (what + "\n\n" + runner.diagnosis()).lines().forEach(line -> lines.add("# " + line));
    try {
      Files.createDirectories(findingsDir);
      return Files.write(findingsDir.resolve("seed-" + roundSeed + ".log"), lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void printSummary() {
    System.out.println(findings.size() == 1 ? "1 finding." : findings.size() + " findings.");
    counts
        .byName()
        .forEach((name, n) -> System.out.printf("%,12d %s%n", n, name.replace('_', ' ')));
    if (json) {
      Map<String, Object> summary = new LinkedHashMap<>();
      summary.put("seed", seed);
      summary.put("shards", shards);
      summary.put("layout", layout);
      summary.putAll(counts.byName());
      summary.put("findings", findings);
      System.out.println(Json.write(summary));
    }
  }
}
