package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionSteps;

/** Runs the steps that the chosen servers have stored, one {@link ConversionPhase} at a time. */
final class Conversion {
  /** The conversion comes again for what had to wait for an index, such as its comment. */
  private static final List<ConversionPhase> AFTER_OPENING =
      List.of(
          ConversionPhase.OTHER_INDEXES,
          ConversionPhase.CONVERT,
          ConversionPhase.VALIDATION,
          ConversionPhase.FOREIGN_KEYS,
          ConversionPhase.REFRESH);

  private final Scope scope;
  private final ChosenServers chosen;
  private final ProgressListener listener;
  private final long fenceNanos;
  private final int applyConnections;
  private final List<StepRunner> runners = new ArrayList<>();
  private long openNanos;

  Conversion(
      Scope scope,
      ChosenServers chosen,
      ProgressListener listener,
      long fenceNanos,
      int applyConnections) {
    this.applyConnections = applyConnections;
    this.scope = scope;
    this.chosen = chosen;
    this.listener = listener;
    this.fenceNanos = fenceNanos;
  }

  /** Turns the views into tables that refuse writes. */
  void convert(PromotionRequest request, PromotionInputs inputs) throws Exception {
    DatabaseSettings settings = settingsOfSource(inputs);
    Accepted accepted = request.config().map(Config::accepted).orElse(Accepted.NOTHING);
    for (SiteServer server : chosen.all()) {
      runners.add(new StepRunner(scope, server, settings, applyConnections));
      // After a disaster, a table is better open with a constraint listed as missing.
      ConversionSteps.doWithout(
          server.session(),
          what -> request.sourceLost() || accepted.has(Accepted.Kind.WITHOUT, what));
      if (request.acceptsOldGrants()) {
        ConversionSteps.acceptOldGrants(server.session());
      }
    }
    run(ConversionPhase.ORDER);
    run(ConversionPhase.CONVERT);
  }

  /** The gate has given them to the database. A planned promotion has read them once more. */
  private DatabaseSettings settingsOfSource(PromotionInputs inputs) throws SQLException {
    Map<String, Optional<String>> values = new HashMap<>();
    try (Scope asking = new Scope()) {
      Database promoted = Database.replica(chosen.primary().uri()).showingItsZone();
      values.putAll(DatabaseSettings.ofSource(promoted.open(asking, "check")).values());
    }
    if (inputs.contents() != null) {
      inputs
          .contents()
          .settings()
          .forEach(each -> values.put(each.name(), Optional.ofNullable(each.value())));
    }
    return new DatabaseSettings(values);
  }

  void openAndFinish(PromotionHooks hooks) throws Exception {
    run(ConversionPhase.OPEN);
    openNanos = System.nanoTime();
    listener.say(
        "%s takes writes, from LSN %s on"
            .formatted(chosen.primary().uri(), chosen.decision().finalLsn()));
    run(ConversionPhase.UNIQUE_INDEXES);
    hooks.afterOpen();
    List<ConversionPhase> finishing = new ArrayList<>(AFTER_OPENING);
    if (!hooks.tidiesLater()) {
      finishing.add(ConversionPhase.TIDY);
    }
    run(finishing);
    boolean putOff = false;
    for (StepRunner runner : runners) {
      putOff |= runner.becomePatient();
    }
    if (putOff) {
      listener.say("running the steps that were put off; their tables refuse writes until then");
      run(List.of(ConversionPhase.CONVERT, ConversionPhase.OPEN, ConversionPhase.UNIQUE_INDEXES));
      run(finishing);
    }
  }

  /** From the fence, in this attempt. */
  double secondsUntilOpen() {
    return (openNanos - fenceNanos) / 1e9;
  }

  private void run(List<ConversionPhase> phases) throws Exception {
    for (ConversionPhase phase : phases) {
      run(phase);
    }
  }

  /** Runs a phase on the copies in parallel. */
  private void run(ConversionPhase phase) throws Exception {
    boolean announced = false;
    List<Task> tasks = new ArrayList<>();
    for (StepRunner runner : runners) {
      boolean untried = runner.hasUntried(phase);
      if (untried && !announced) {
        announced = true;
        listener.say(phase.activity());
      }
      tasks.add(() -> runner.run(phase, untried && phase.isUrgent()));
    }
    scope.runAll("promote", tasks.size(), tasks);
  }
}
