package tidemark.core.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.core.keeper.KeeperSimulation.Bug;
import tidemark.core.keeper.KeeperSimulation.Kind;

/** {@code -Dkeepers.seeds=1000000} searches further. */
class KeeperSimulationTest {
  private static final int SEEDS = Integer.getInteger("keepers.seeds", 3000);

  @ParameterizedTest
  @EnumSource
  void theInvariantsHold(Kind kind) {
    assertThat(claims(kind, Bug.NONE, SEEDS)).isGreaterThan(SEEDS / 5);
  }

  @ParameterizedTest
  @CsvSource({
    "CONFIRMS_BEFORE_THE_SYNC, HONEST, no acknowledged commit is missing",
    "CONFIRMS_AFTER_THE_FENCE, HONEST, no acknowledged commit is missing",
    "FORGETS_THE_FENCE, HONEST, no acknowledged commit is missing",
    "TRUSTS_ANY_DISK, HONEST, no acknowledged commit is missing",
    "KEEPS_THE_FIRST_RULE, HONEST, no acknowledged commit is missing",
    "FOLLOWS_ANY_SOURCE, HONEST, no acknowledged commit is missing",
    "TAKES_NO_SLOT_FOR_A_PASSED_ONE, HONEST, a keeper drops no acknowledged commit",
    "FORGETS_THE_REFUSAL, HONEST, a keeper drops no acknowledged commit",
    "CAPTURE_ASKS_NO_KEEPER, HONEST, acknowledged commit",
    "CAPTURE_COUNTS_ANY_DISK, HONEST, acknowledged commit",
    "CATCHING_UP_IS_ENOUGH, HONEST, acknowledged commit",
    "TRUSTS_WHAT_IT_HAS_NOT_WATCHED, HONEST, no acknowledged commit is missing",
    "ONLY_THE_LAST_RULE_EXEMPTS, HONEST, no acknowledged commit is missing",
    "COMPARES_NO_KEEPERS, HONEST, no acknowledged commit is missing",
    "TAKES_ONE_FOR_ALL, HONEST, no acknowledged commit is missing",
    "FORGETS_OPEN_TRANSACTIONS, HONEST, no acknowledged commit is missing",
    "TRIMS_TO_THE_QUEUES, COMPLETE, the promotion has every commit",
    "WAITS_FOR_ROOM, RECOVERS, every commit returns"
  })
  void aPlantedBugIsCaught(Bug bug, Kind kind, String invariant) {
    assertThatThrownBy(() -> claims(kind, bug, 50_000)).hasMessageContaining(invariant);
  }

  private static int claims(Kind kind, Bug bug, int seeds) {
    int claims = 0;
    for (int seed = 0; seed < seeds; seed++) {
      try {
        claims += new KeeperSimulation(seed, kind, bug).run() ? 1 : 0;
      } catch (IllegalStateException e) {
        throw new AssertionError("%s:%d: %s".formatted(kind, seed, e.getMessage()), e);
      }
    }
    return claims;
  }
}
