package tidemark.node.io.replica.versions.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.apply.StagedChanges.BarrierState.GATHERING;

import org.junit.jupiter.api.Test;

class BarrierStateCacheTest {
  private static final long MILLISECOND = 1_000_000;

  private final BarrierStateCache cache = new BarrierStateCache(0);

  @Test
  void anAnswerCountsForItsOwnBarrierAndExpiresEvenIfItsQueryWasSlow() {
    cache.put(7, GATHERING, MILLISECOND, 1000 * MILLISECOND);
    assertThat(cache.get(7, 1001 * MILLISECOND)).contains(GATHERING);
    assertThat(cache.get(8, 1001 * MILLISECOND)).isEmpty();
    assertThat(cache.get(7, 1020 * MILLISECOND)).isEmpty();
  }

  @Test
  void aStepOfThisNodeDropsTheAnswerAndOneThatIsStillOnItsWay() {
    cache.put(7, GATHERING, MILLISECOND, 2 * MILLISECOND);
    cache.invalidate(4 * MILLISECOND);
    assertThat(cache.get(7, 4 * MILLISECOND)).isEmpty();
    cache.put(7, GATHERING, 3 * MILLISECOND, 5 * MILLISECOND);
    assertThat(cache.get(7, 5 * MILLISECOND)).isEmpty();
  }
}
