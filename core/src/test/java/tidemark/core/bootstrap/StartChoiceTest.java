package tidemark.core.bootstrap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tidemark.core.bootstrap.StartChoice.Adopt;
import tidemark.core.bootstrap.StartChoice.CopyAgain;
import tidemark.core.bootstrap.StartChoice.Fact;
import tidemark.core.bootstrap.StartChoice.Loss;
import tidemark.core.bootstrap.StartChoice.Refuse;
import tidemark.core.bootstrap.StartChoice.Sync;

class StartChoiceTest {
  /**
   * A character for each {@link Fact}, in order: y, n, or a dot for either. The groups are the
   * request; the copies; the pause; the slot and the queues; the shards.
   */
  private static final Map<String, StartChoice> TABLE =
      Map.ofEntries(
          Map.entry("y ... . .... ..", new Sync()),
          Map.entry("n nn. . .... ..", new Sync()),
          Map.entry("n ny. n .... ..", new CopyAgain(Loss.FIRST_COPY)),
          Map.entry("n ny. y .... ..", new Refuse(Loss.FIRST_COPY)),
          Map.entry("n y.n . .... ..", new Refuse(Loss.COPY_OF_A_SHARD)),
          Map.entry("n y.y . y..n ..", new Refuse(Loss.CHANGES)),
          Map.entry("n y.y . yn.y ..", new CopyAgain(Loss.CHANGES)),
          Map.entry("n y.y n yyyy ..", new CopyAgain(Loss.CHANGES)),
          Map.entry("n y.y n yyny ..", new Refuse(Loss.CHANGES)),
          Map.entry("n y.y y yy.y ..", new Refuse(Loss.CHANGES)),
          Map.entry("n y.y n n..y y.", new CopyAgain(Loss.EARLY_CLOSURE)),
          Map.entry("n y.y n n..n y.", new Refuse(Loss.EARLY_CLOSURE)),
          Map.entry("n y.y y n... y.", new Refuse(Loss.EARLY_CLOSURE)),
          Map.entry("n y.y n n..y ny", new CopyAgain(Loss.REPLAN)),
          Map.entry("n y.y n n..n ny", new Refuse(Loss.REPLAN)),
          Map.entry("n y.y y n... ny", new Refuse(Loss.REPLAN)),
          Map.entry("n y.y . n... nn", new Adopt()));

  @Test
  void everyCombinationOfFactsIsInOneRowOfTheTableAndGetsItsChoice() {
    int facts = Fact.values().length;
    for (int bits = 0; bits < 1 << facts; bits++) {
      String state =
          Integer.toBinaryString((1 << facts) | bits)
              .substring(1)
              .replace('1', 'y')
              .replace('0', 'n');
      StartChoice choice =
          StartChoice.of(fact -> state.charAt(List.of(Fact.values()).indexOf(fact)) == 'y');

      assertThat(
              TABLE.keySet().stream()
                  .filter(row -> state.matches(row.replace(" ", "")))
                  .map(TABLE::get))
          .as(state)
          .containsExactly(choice);
    }
  }
}
