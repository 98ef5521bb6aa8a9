package tidemark.core.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tidemark.core.promotion.PromotionMachine.Kind;

/** A promotion that is killed anywhere, again and again, ends as one that runs through. */
class PromotionSimulationTest {
  private static final int SEEDS = 1500;

  @Test
  void everySeedKeepsTheRules() {
    Set<Kind> cutOff = EnumSet.noneOf(Kind.class);
    int mostAtOnce = 0;
    for (long seed = 0; seed < SEEDS; seed++) {
      SimulatedSite site = new SimulatedSite(seed);
      assertThatCode(site::promote).as("seed " + seed).doesNotThrowAnyException();
      cutOff.addAll(site.cutOff);
      mostAtOnce = Math.max(mostAtOnce, site.steps.mostAtOnce);
    }
    assertThat(cutOff).containsExactly(Kind.values());
    assertThat(mostAtOnce).isGreaterThan(3);
  }
}
