package tidemark.lab.scenario;

import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.ReconnectingConnection;
import tidemark.lab.rig.ReplicaLock;
import tidemark.lab.rig.Site;
import tidemark.lab.workload.CoreSchema;

/** The cluster changes its shape under the load of {@code core}, and readers only see a pause. */
final class GrowScenario {
  private static final String QUEUES_ENDED = "waiting for every copy to reach";
  private static final String DECIDED = "replanning at";

  private final ScenarioRun run;
  private final LocalCluster cluster;

  /** The copy that is held back, to keep a replan in one of its steps. */
  private final Site.Server spare;

  private int channels;
  private ChildProcess command;

  private GrowScenario(ScenarioRun run) {
    this.run = run;
    cluster = run.servers().cluster();
    List<Site.Server> copies = run.servers().site().copies();
    spare = copies.get(copies.size() - 1);
    channels = run.scale().channels();
  }

  static List<Variant> variants() {
    return List.of(
        new Variant(
            "replan",
            needs -> twoCopies(needs).builtBeforeTheLoad(),
            run -> new GrowScenario(run).timed()),
        new Variant(
            "replan-batch",
            needs -> needs.batches(needs.scale.batch()),
            run -> new GrowScenario(run).amidTheBatch()),
        new Variant(
            "replan-wide",
            needs -> twoCopies(needs).core(needs.scale.pick(2000, 500)).builtBeforeTheLoad(),
            run -> new GrowScenario(run).timed()),
        kills(),
        ReshardScenario.variant("reshard", false),
        ReshardScenario.variant("reshard-kills", true),
        FullCopiesScenario.variant());
  }

  static List<Variant> combinedRuns() {
    return List.of(kills());
  }

  private static Variant kills() {
    return new Variant(
        "replan-kills",
        Set.of(ScenarioSource.Kind.POSTGRES),
        GrowScenario::twoCopies,
        run -> new GrowScenario(run).killedAtEveryStep());
  }

  private static ScenarioRequirements twoCopies(ScenarioRequirements needs) {
    return needs
        .core(needs.scale.pick(CoreSchema.USUAL_TABLES, 14))
        .rate(needs.scale.pick(needs.rate, needs.rate / 5))
        .shape(ClusterShape.parse("3xcoordination+queue+capture+gate+apply"))
        .set("apply.give-up", "1h") // A copy that is held back is not to be rebuilt.
        .site(Site.Layout.of(1, 2));
  }

  private void timed() {
    List.of(2 * channels, channels / 2, channels).forEach(this::timed);
  }

  private void timed(int count) {
    awaitCalm();

    double began = start(count);
    Standstill standstill = new Standstill(run);
    run.await("the replan to end", () -> standstill.watch() && !command.isAlive());
    Lsn end = run.source().end();
    run.await("the replica to go on", () -> standstill.watch() && run.consistent().covers(end));
    standstill.reader.drop();
    expectDone();
    String name = "to %d channels: ".formatted(count);
    run.sheet().seconds(name + "the LSN stood still for", standstill.longestSeconds, 5);
    run.sheet().figure(name + "lag is under 1 s again after", run.recover(began), "s");
    run.sheet().atMost(name + "look-ups refused", standstill.refused, 0, "");
  }

  private void amidTheBatch() {
    long rows = run.scale().batch().rows();
    run.await(
        "the batch to be written early",
        () -> run.servers().changesWrittenEarly() > rows / 5 || !run.source().isBatchPending(0));
    timed(2 * channels);
    run.awaitLsn(run.awaitBatchEnd(0));
  }

  private void killedAtEveryStep() {
    awaitCalm();
    List<String> files = files();
    int before = channels;
    whileCopiesAreAwaited(
        () -> {
          command.kill();
          run.event("kill the command");
          run.await("capture to go on", () -> logged("the command has ended") > 0);
        });
    run.sheet().promise("a replan ends with its command", areAllOn(before), "");

    whileCopiesAreAwaited(() -> killAndRestart(List.of(captureLeader())));
    expectDone();

    awaitCalm();
    long decisions = logged(DECIDED);
    FaultTarget capture = captureLeader();
    start(channels + 1);
    awaitStep("the decision", () -> logged(DECIDED) > decisions);
    killAndRestart(List.of(capture));
    expectDone();

    awaitCalm();
    // Only the transaction that joins the new queues writes that table.
    try (ReplicaLock lock =
        new ReplicaLock(spare.database(), "LOCK tidemark_data.piece IN SHARE MODE")) {
      start(before / 2);
      awaitStep(
          "one copy to take up the plan, and the other to try",
          () ->
              isOn(run.servers().site().copies().get(0), channels)
                  && lock.blocks("tidemark setup"));
      command.kill();
      List<FaultTarget> all =
          new ArrayList<>(cluster.nodes().stream().map(FaultTarget::of).toList());
      all.add(FaultTarget.of("the second copy", spare.postgres()));
      killAndRestart(all);
    }
    run.await("the second copy to take up the plan", () -> areAllOn(channels));
    awaitCalm();
    run.sheet().kept("a replan that has been decided is finished, whatever is killed", "");
    run.sheet().promise("no row was copied", files().equals(files), "");
  }

  /** The queues have ended, and nothing has been decided. */
  private void whileCopiesAreAwaited(Runnable fault) {
    awaitCalm();
    long ends = logged(QUEUES_ENDED);
    try (ReplicaLock lock = ReplicaLock.onTable(spare.database(), "accounts")) {
      run.await("a worker to wait for the lock", lock::blocksAWorker);
      start(channels + 2);
      awaitStep("the queues to end", () -> logged(QUEUES_ENDED) > ends);
      fault.run();
    }
  }

  private FaultTarget captureLeader() {
    return FaultTarget.of(
        cluster.node(
            run.awaitStatus("a capture leader", status -> status.capture() != null).capture()));
  }

  private void killAndRestart(List<FaultTarget> victims) {
    victims.forEach(victim -> victim.kill().run());
    run.event("kill " + victims.stream().map(FaultTarget::name).toList());
    victims.forEach(victim -> victim.start().run());
  }

  private double start(int count) {
    channels = count;
    command = cluster.command("replan", "--yes", "--max-pause=10min", "--channels=" + count);
    return run.event("replan to %d channels".formatted(count));
  }

  /** Repeats the command if it is refused, as it is while a partition is being detached. */
  private void awaitStep(String step, BooleanSupplier isReached) {
    run.await(
        step,
        () -> {
          if (!command.isAlive() && command.awaitExit(ScenarioRun.TIMEOUT) != 0) {
            run.event(
                "the command has failed: "
                    + command.log().lines().dropWhile(line -> !line.startsWith("ERROR")).toList());
            start(channels);
          }
          return isReached.getAsBoolean();
        });
  }

  private void expectDone() {
    awaitStep(
        "the replan to end",
        () -> !command.isAlive() && command.awaitExit(ScenarioRun.TIMEOUT) == 0);
    run.sheet()
        .promise(
            "after the command, every copy has %d channels".formatted(channels),
            areAllOn(channels),
            "");
  }

  private void awaitCalm() {
    run.awaitLsn(run.source().end());
    run.awaitStatus("both copies to follow", ScenarioServers::allFollow);
  }

  private long logged(String words) {
    return cluster.nodes().stream()
        .flatMap(node -> node.log().lines())
        .filter(line -> line.contains(words))
        .count();
  }

  private boolean areAllOn(int count) {
    return run.servers().site().copies().stream().allMatch(copy -> isOn(copy, count));
  }

  private static boolean isOn(Site.Server copy, int count) {
    return copy.database().rows("SELECT FROM tidemark_data.channel").size() == count;
  }

  private List<String> files() {
    return run.servers().site().copies().stream()
        .map(Site.Server::database)
        .map(
            copy ->
                copy.value(
                    "SELECT pg_relation_filenode('%s')"
                        .formatted(ReplicaLock.storageOf(copy, "accounts"))))
        .toList();
  }

  /**
   * The longest time for which outside readers have seen one LSN. It also counts refusals, on a
   * table that the workload's own DDL leaves alone.
   */
  private static final class Standstill {
    private final ScenarioRun run;
    private Lsn seen = Lsn.ZERO;
    private double since;
    final ReconnectingConnection reader;
    double longestSeconds;
    int refused;

    Standstill(ScenarioRun run) {
      this.run = run;
      since = run.now();
      reader = new ReconnectingConnection(run.servers().replica()::connect);
    }

    /** Always true, so that it can be a part of what is waited for. */
    boolean watch() {
      try (Statement statement = reader.get().createStatement()) {
        statement.execute("SELECT FROM accounts WHERE id = 1");
      } catch (SQLException e) {
        refused++;
      }
      longestSeconds = Math.max(longestSeconds, run.now() - since);
      if (!seen.covers(run.consistent())) {
        seen = run.consistent();
        since = run.now();
      }
      return true;
    }
  }
}
