package tidemark.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

class SimulationTest {
  private static final String SEED = "simulation.seed";

  @Test
  @DisabledIfSystemProperty(named = SEED, matches = ".+")
  void everyPromiseHoldsUnderFaultsAndEveryRareBranchIsReached() {
    long first = Long.getLong("simulation.first", 0);
    long seeds = Long.getLong("simulation.seeds", 8000);
    Map<Rare, Integer> reached = new ConcurrentSkipListMap<>();
    LongAdder events = new LongAdder();

    LongStream.range(first, first + seeds)
        .parallel()
        .mapToObj(SimulationTest::runOrFail)
        .forEach(
            outcome -> {
              events.add(outcome.events());
              outcome.reached().forEach(branch -> reached.merge(branch, 1, Integer::sum));
            });

    System.out.printf("%d seeds, %d events; seeds by branch: %s%n", seeds, events.sum(), reached);
    assertThat(reached).containsKeys(Rare.values());
  }

  @Test
  @EnabledIfSystemProperty(named = SEED, matches = ".+")
  void theChosenSeedKeepsEveryPromise() {
    runOrFail(Long.getLong(SEED));
  }

  @Test
  void aSeedRunsTheSameWayEveryTime() {
    for (long seed = 0; seed < 50; seed++) {
      assertThat(runOrFail(seed)).isEqualTo(runOrFail(seed));
    }
  }

  private static Simulation.Outcome runOrFail(long seed) {
    Simulation.Outcome outcome = Simulation.run(seed, Sabotage.NONE);
    if (outcome.failure().isPresent()) {
      RuntimeException failure = outcome.failure().get();
      fail(
          "%s%nafter %d ms of %s%nReplay: mvn test -pl core -Dtest=SimulationTest -D%s=%d"
              .formatted(failure, outcome.millis(), outcome.scenario(), SEED, seed),
          failure);
    }
    return outcome;
  }
}
