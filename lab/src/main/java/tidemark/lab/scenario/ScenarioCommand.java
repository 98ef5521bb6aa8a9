package tidemark.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tidemark.lab.rig.Scratch;
import tidemark.node.Json;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Layout;

/** {@code tidemark scenario}. */
@Command(
    name = "scenario",
    sortOptions = false,
    description = "Stages a failure under load, and checks the promises from outside.")
public final class ScenarioCommand implements Callable<Integer> {
  private record Summary(
      boolean passed,
      String source,
      Scale scale,
      Layout layout,
      long seed,
      int cores,
      List<ScenarioReport> runs) {}

  @Parameters(paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
  private Scenario scenario;

  @Option(names = "--variant", paramLabel = "NAME", description = "Default: each in turn.")
  private Optional<String> variant = Optional.empty();

  @Option(names = "--source", paramLabel = "KIND", description = "generator (default) or postgres.")
  private ScenarioSource.Kind source = ScenarioSource.Kind.GENERATOR;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "bank (default), or for failover also core, which runs on postgres.")
  private Scale.Tables workload = Scale.Tables.BANK;

  @Option(
      names = "--layout",
      paramLabel = "LAYOUT",
      description = "Of the replica: versions (default) or tables, which builds the extension.")
  private Layout layout = Layout.VERSIONS;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      description = "full (default from 16 cores and 32 GB) or small.")
  private Optional<Scale.Size> size = Optional.empty();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Transactions a second (default: 25,000 at full size, else 500).")
  private Optional<Double> rate = Optional.empty();

  @Option(
      names = "--stretch",
      paramLabel = "FACTOR",
      description = "Makes a stall so many times as long, such as 10.")
  private double stretch = 1;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Default: a fresh one, which is printed.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--json", description = "End with one line of JSON.")
  private boolean json;

  @Override
  public Integer call() {
    Scale usual = Scale.of(size.orElseGet(Scale::fittingThisMachine));
    Scale scale = new Scale(usual.size(), rate.orElse(usual.rate()), stretch, workload);
    if (!(scale.rate() > 0 && stretch > 0)) {
      throw new ConfigException("--rate and --stretch must be above 0", "", "");
    }
    if (workload == Scale.Tables.CORE && scenario != Scenario.FAILOVER) {
      throw new ConfigException(
          "the scenario %s runs only on bank".formatted(scenario), "", "Leave out --workload.");
    }
    if (scenario == Scenario.SWITCHOVER || workload == Scale.Tables.CORE) {
      source = ScenarioSource.Kind.POSTGRES;
    }
    List<Variant> variants =
        chosenVariants().stream().filter(each -> scenario.runs(each, scale, layout)).toList();
    if (variants.isEmpty()) {
      throw new ConfigException(
          "%s does not run on the layout \"%s\""
              .formatted(variant.orElse(scenario.toString()), layout),
          "",
          "Leave out --layout.");
    }
    return Scratch.exitCodeOf(
        () -> play(variants, new Scenario.Choices(source, scale, layout, seed)));
  }

  private List<Variant> chosenVariants() {
    Optional<Variant> several =
        variant
            .filter(unused -> scenario == Scenario.FAILOVER)
            .flatMap(FailoverScenario::onThreeNodes);
    if (several.isPresent()) {
      return List.of(several.get());
    }
    List<Variant> possible =
        scenario.variants().stream().filter(each -> each.sources().contains(source)).toList();
    List<Variant> chosen =
        possible.stream().filter(each -> variant.orElse(each.name()).equals(each.name())).toList();
    if (chosen.isEmpty()) {
      chosen =
          scenario.combinedRuns().stream()
              .filter(
                  each ->
                      each.sources().contains(source) && variant.equals(Optional.of(each.name())))
              .toList();
    }
    if (chosen.isEmpty()) {
      throw new ConfigException(
          "%s has no variant \"%s\" for the %s source"
              .formatted(scenario, variant.orElseThrow(), source),
          "",
          "Choose from " + possible.stream().map(Variant::name).toList() + ".");
    }
    return chosen;
  }

  private int play(List<Variant> variants, Scenario.Choices choices) {
    List<ScenarioReport> reports = new ArrayList<>();
    variants.forEach(each -> reports.add(scenario.play(each, choices, System.out)));
    System.out.println();
    reports.forEach(report -> System.out.println(report.verdict()));
    boolean passed = reports.stream().allMatch(ScenarioReport::passed);
    if (json) {
      int cores = Runtime.getRuntime().availableProcessors();
      System.out.println(
          Json.write(
              new Summary(
                  passed, source.toString(), choices.scale(), layout, seed, cores, reports)));
    }
    return passed ? 0 : 1;
  }
}
