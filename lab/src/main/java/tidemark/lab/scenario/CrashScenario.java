package tidemark.lab.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import tidemark.core.ProblemException;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Wait;
import tidemark.node.status.Status;

/** Processes die, freeze and return, and none of it may show in what readers get. */
final class CrashScenario {
  private enum FaultKind {
    KILL,
    STOP,
    PAUSE
  }

  private record PlannedFault(FaultKind fault, FaultTarget victim) {
    void inject() {
      switch (fault) {
        case KILL -> victim.kill().run();
        case STOP -> victim.stop().run();
        case PAUSE -> victim.freezer().pause().run();
      }
    }

    void undo() {
      (fault == FaultKind.PAUSE ? victim.freezer().resume() : victim.start()).run();
    }

    @Override
    public String toString() {
      return fault.name().toLowerCase(Locale.ROOT) + " " + victim.name();
    }
  }

  private CrashScenario() {}

  static List<Variant> variants() {
    return List.of(
        new Variant(
            "random",
            standby("3xcoordination+queue,2xcapture+gate+apply"),
            CrashScenario::atRandom),
        new Variant(
            "zombies",
            standby("coordination+queue+gate,2xcapture,2xapply"),
            CrashScenario::zombies));
  }

  private static UnaryOperator<ScenarioRequirements> standby(String small) {
    return needs -> needs.shape(needs.scale.pick(ClusterShape.STANDBY, ClusterShape.parse(small)));
  }

  /**
   * Every victim gets every fault. The seed decides the order, and which faults happen together.
   */
  private static void atRandom(ScenarioRun run) {
    Random random = new Random(run.seed());
    List<FaultTarget> victims = new ArrayList<>();
    run.servers().cluster().nodes().forEach(node -> victims.add(FaultTarget.of(node)));
    victims.add(run.source().victim());
    victims.add(run.servers().replicaAsVictim());
    List<PlannedFault> deck = new ArrayList<>();
    for (FaultKind fault : FaultKind.values()) {
      victims.forEach(target -> deck.add(new PlannedFault(fault, target)));
    }
    Collections.shuffle(deck, random);
    int faults = deck.size();
    double slowest = 0;
    while (!deck.isEmpty()) {
      List<PlannedFault> round = shuffledFaults(deck, run.scale().pick(1, 2) + random.nextInt(4));
      run.event(round.toString());
      // Each is undone on its own thread: a clean stop may have to wait for the return of another
      // victim.
      together(round.stream().map(planned -> injectAndUndo(planned, random)).toList());
      if (deck.isEmpty() || random.nextBoolean()) {
        slowest = Math.max(slowest, awaitProgress(run));
      }
    }
    run.sheet().kept("progress after each of the faults", faults + " of them");
    run.sheet().figure("longest wait for what was committed during a round", slowest, "s");
    allAtOnce(run, FaultKind.PAUSE, victims);
    allAtOnce(run, FaultKind.KILL, victims);
    run.sheet()
        .proof(
            "the faults affected readers", run.checks().readsRefused() > 0, "reads were refused");
    run.sheet().figure("longest refusal of reads", run.checks().longestRefusalMs() / 1000, "s");
  }

  private static List<PlannedFault> shuffledFaults(List<PlannedFault> deck, int most) {
    Map<String, PlannedFault> round = new LinkedHashMap<>();
    for (PlannedFault planned : List.copyOf(deck)) {
      if (round.size() < most && round.putIfAbsent(planned.victim().name(), planned) == null) {
        deck.remove(planned);
      }
    }
    return List.copyOf(round.values());
  }

  /** Some outages are too short to be noticed, and some outlast a lease. */
  private static Runnable injectAndUndo(PlannedFault planned, Random random) {
    Duration delay = Duration.ofMillis(random.nextInt(1000));
    Duration outage = Duration.ofMillis(random.nextInt(5000));
    return () -> {
      Wait.sleep(delay);
      planned.inject();
      Wait.sleep(outage);
      planned.undo();
    };
  }

  private static void allAtOnce(ScenarioRun run, FaultKind fault, List<FaultTarget> victims) {
    String name = fault.name().toLowerCase(Locale.ROOT) + " of everything";
    List<PlannedFault> faults =
        victims.stream().map(target -> new PlannedFault(fault, target)).toList();
    together(faults.stream().<Runnable>map(planned -> planned::inject).toList());
    run.hold(run.event(name), Duration.ofSeconds(fault == FaultKind.PAUSE ? 5 : 1));
    double back = run.event("everything returns");
    together(faults.stream().<Runnable>map(planned -> planned::undo).toList());
    run.sheet().figure(name + ": lag is under 1 s again after", run.recover(back), "s");
  }

  private static void together(List<Runnable> tasks) {
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      CompletableFuture.allOf(
              tasks.stream()
                  .map(task -> CompletableFuture.runAsync(task, threads))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ProblemException known ? known : e;
    } finally {
      threads.shutdown();
    }
  }

  /** Returns the seconds until readers saw all that the source has now. */
  private static double awaitProgress(ScenarioRun run) {
    double since = run.now();
    run.awaitLsn(run.source().end());
    return run.now() - since;
  }

  private static void zombies(ScenarioRun run) {
    int atWork = run.servers().commitsChannelsTogether() ? 1 : 2;
    Status placed =
        run.awaitStatus(
            atWork + " of the apply nodes to have channels",
            status -> NodeMachines.workers(status).size() == atWork);
    String worker = NodeMachines.workers(placed).get(new Random(run.seed()).nextInt(atWork));
    zombie(
        run,
        worker,
        status ->
            !NodeMachines.workers(status).isEmpty()
                && !NodeMachines.workers(status).contains(worker),
        status ->
            atWork == 1
                ? status.nodes().stream().allMatch(node -> Boolean.TRUE.equals(node.up()))
                : NodeMachines.workers(status).contains(worker));
    String capture = run.status().capture();
    ChildProcess node = run.servers().cluster().node(capture);
    int logged = node.log().length();
    zombie(
        run,
        capture,
        status -> !capture.equals(status.capture()),
        status -> node.log().substring(logged).contains("WARN"));
    run.sheet()
        .promise("the old capture stays deposed", !capture.equals(run.status().capture()), "");
  }

  /**
   * The node freezes in the middle of its work, and wakes when all is quiet, so that any change it
   * makes would show.
   */
  private static void zombie(
      ScenarioRun run, String name, Predicate<Status> isReplaced, Predicate<Status> hasNoticed) {
    ChildProcess node = run.servers().cluster().node(name);
    FindingSheet findings = run.sheet();
    node.pause();
    double paused = run.event("pause " + name);
    run.awaitStatus(name + " to be replaced", isReplaced);
    double replaced = run.event(name + " is replaced");
    findings.shown(
        name + " was replaced while paused", "after %.1f s".formatted(replaced - paused));
    findings.figure(name + ": lag is under 1 s again after", run.recover(paused), "s");
    run.awaitLsn(run.source().loaded().stopLoad());
    findings.kept(name + " blocks no one", "");
    String before = appliedPositions(run);
    node.resume();
    double woken = run.event(name + " wakes");
    run.awaitStatus(name + " to notice that it has been replaced", hasNoticed);
    run.hold(woken, Duration.ofSeconds(3));
    findings.promise(name + " changes nothing", appliedPositions(run).equals(before), "");
    run.source().startLoad();
    run.hold(run.event("the load goes on"), Duration.ofSeconds(1));
    run.recover(woken);
  }

  private static String appliedPositions(ScenarioRun run) {
    String sql = "SELECT applied_lsn, ordinal FROM tidemark_data.channel ORDER BY channel";
    return run.servers().replica().rows(sql).toString();
  }
}
