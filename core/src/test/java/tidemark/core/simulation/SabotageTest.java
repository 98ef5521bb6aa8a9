package tidemark.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Shows that each invariant can fail. {@link SimulationTest} passes the same seeds unsabotaged. */
class SabotageTest {
  private static final int SEEDS = 2000;

  static List<Arguments> sabotage() {
    return List.of(
        arguments(Sabotage.NO_GATE, Waits.class),
        arguments(Sabotage.MARK_BEFORE_SYNC, RecoveredGate.class),
        arguments(Sabotage.MARK_BEFORE_SYNC, DurableOnce.class),
        arguments(Sabotage.NO_QUEUE_FENCE, Whole.class),
        arguments(Sabotage.NO_WORKER_FENCE, DurableOnce.class),
        arguments(Sabotage.WRITE_AHEAD_BLINDLY, DurableOnce.class),
        arguments(Sabotage.NO_MEETING, DurableOnce.class),
        arguments(Sabotage.PUBLISH_HIGHEST, Whole.class),
        arguments(Sabotage.PUBLISH_ON_TRUST, Whole.class),
        arguments(Sabotage.PUBLISH_BEFORE_SYNC, Forward.class),
        arguments(Sabotage.NO_SKEW_LIMIT, Waits.class),
        arguments(Sabotage.NO_THROTTLE, Throttles.class),
        arguments(Sabotage.PUBLISH_ONLY_WHEN_DUE, CatchesUp.class));
  }

  @ParameterizedTest(name = "{0} breaks {1}")
  @MethodSource("sabotage")
  void aBrokenRuleIsCaught(Sabotage sabotage, Class<? extends Promise> promise) {
    boolean caught =
        LongStream.range(0, SEEDS).anyMatch(seed -> Simulation.run(seed, sabotage).broke(promise));

    assertThat(caught).as("caught within %d seeds", SEEDS).isTrue();
  }
}
