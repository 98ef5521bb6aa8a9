package tidemark.core.simulation;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tidemark.core.ProblemException;

/** One run, which follows from its kind and its seed alone. */
final class Simulation {
  private static final int CHECK_MILLIS = 50;

  /**
   * How a run ended.
   *
   * @param failure a {@link Violation}, or whatever the core threw
   */
  record Outcome(
      long seed,
      Scenario scenario,
      long millis,
      long events,
      Set<Rare> reached,
      Optional<RuntimeException> failure) {

    boolean broke(Class<? extends Promise> promise) {
      return failure.filter(e -> e instanceof Violation v && v.promise() == promise).isPresent();
    }
  }

  private final Cluster cluster;
  private final CatchesUp catchesUp = new CatchesUp();
  private final List<Promise> promises;
  private final long[] siteRevisions;
  private final Map<CopyServer, Long> copyRevisions = new HashMap<>();

  private Simulation(Cluster cluster) {
    this.cluster = cluster;
    siteRevisions = new long[cluster.sites().size()];
    promises =
        List.of(
            new Forward(),
            new Whole(),
            new CutoffsStay(),
            new Waits(),
            new InStep(),
            new DurableOnce(),
            new OneHeadServes(),
            new ReadsNeverGoBack(),
            new ClosedTables(),
            cluster.trimming(),
            cluster.rebuildsEnd(),
            new IntactShardsStay(),
            new AnswersAfterRestart(),
            new AnswersWhenCutOff(),
            catchesUp);
  }

  static Outcome run(Scenario.Kind kind, long seed, Sabotage sabotage) {
    World world = new World(seed);
    Cluster cluster = new Cluster(world, Scenario.draw(world, kind), sabotage);
    return run(seed, cluster, each -> new Faults(each).start());
  }

  /** A run with faults that are written by hand. The seed decides only the load and the delays. */
  static Outcome staged(long seed, Scenario scenario, Sabotage sabotage, Consumer<Cluster> faults) {
    return run(seed, new Cluster(new World(seed), scenario, sabotage), faults);
  }

  private static Outcome run(long seed, Cluster cluster, Consumer<Cluster> faults) {
    World world = cluster.world();
    Optional<RuntimeException> failure = Optional.empty();
    try {
      new Simulation(cluster).run(faults);
    } catch (RuntimeException e) {
      failure = Optional.of(e);
      cluster.copies().forEach(copy -> world.trace(() -> "END " + copy.describe()));
      cluster.queues().all().forEach(queue -> world.trace(() -> "END " + queue.describe()));
    }
    return new Outcome(
        seed, cluster.scenario(), world.now(), world.events(), world.reached(), failure);
  }

  private void run(Consumer<Cluster> faults) {
    cluster.start();
    new GateDemotions(cluster).poll();
    faults.accept(cluster);
    checkRegularly();
    while (!catchesUp.isDone()) {
      try {
        cluster.world().step();
      } catch (ProblemException e) {
        cluster.chainBroke(e);
      }
      cluster.sites().forEach(this::checkIfChanged);
    }
  }

  private void checkRegularly() {
    promises.forEach(promise -> promise.check(cluster));
    cluster.recoveredGate().check(cluster);
    cluster.world().after(CHECK_MILLIS, this::checkRegularly);
  }

  private void checkIfChanged(Site site) {
    if (site.revision() != siteRevisions[site.number]) {
      siteRevisions[site.number] = site.revision();
      for (CopyServer copy : site.copies) {
        if (!Long.valueOf(copy.revision()).equals(copyRevisions.put(copy, copy.revision()))
            && copy.isBuilt()) {
          promises.forEach(promise -> promise.check(cluster, copy));
        }
      }
      promises.forEach(promise -> promise.check(cluster, site));
    }
  }
}
