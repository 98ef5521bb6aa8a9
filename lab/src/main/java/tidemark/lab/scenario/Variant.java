package tidemark.lab.scenario;

import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import tidemark.node.base.config.Layout;

/** One way to run a scenario: what it needs, and what then happens. */
record Variant(
    String name,
    Set<ScenarioSource.Kind> sources,
    UnaryOperator<ScenarioRequirements> needs,
    Consumer<ScenarioRun> script) {
  Variant(String name, UnaryOperator<ScenarioRequirements> needs, Consumer<ScenarioRun> script) {
    this(name, Set.of(ScenarioSource.Kind.values()), needs, script);
  }

  ScenarioRequirements needs(Scale scale, Layout layout) {
    return needs.apply(new ScenarioRequirements(scale, layout));
  }
}
