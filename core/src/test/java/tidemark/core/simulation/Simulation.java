package tidemark.core.simulation;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One run, which follows from its seed alone. */
final class Simulation {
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

  private Simulation() {}

  static Outcome run(long seed, Sabotage sabotage) {
    World world = new World(seed);
    Cluster cluster = new Cluster(world, Scenario.draw(world), sabotage);
    Optional<RuntimeException> failure = Optional.empty();
    try {
      run(cluster);
    } catch (RuntimeException e) {
      failure = Optional.of(e);
    }
    return new Outcome(
        seed, cluster.scenario(), world.now(), world.events(), world.reached(), failure);
  }

  private static void run(Cluster cluster) {
    List<Promise> promises =
        List.of(new Forward(), new Whole(), new Waits(), new DurableOnce(), new Throttles());
    Promise catchesUp = new CatchesUp();
    cluster.restart();
    new Faults(cluster).start();
    long checked = -1;
    while (!CatchesUp.isDone(cluster)) {
      cluster.world().step();
      catchesUp.check(cluster);
      if (cluster.replica().revision() != checked) {
        checked = cluster.replica().revision();
        promises.forEach(promise -> promise.check(cluster));
        cluster.recoveredGate().check(cluster);
      }
    }
  }
}
