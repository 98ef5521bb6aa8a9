package tidemark.core.quarantine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.quarantine.PromotionChoice.Ending;

class PromotionChoiceTest {
  private static final Ending WHOLE = ending(0x10);
  private static final Ending RECEIVED = ending(0x20, "s.old");

  @Test
  void nothingHasToBeChosenIfNoTableIsMissing() {
    assertThat(PromotionChoice.NONE.among(WHOLE, Optional.empty())).isEqualTo(WHOLE);
    assertThat(new PromotionChoice(true, Set.of()).among(WHOLE, Optional.empty())).isEqualTo(WHOLE);
  }

  @Test
  void neitherWayIsTakenUnasked() {
    assertThatThrownBy(() -> PromotionChoice.NONE.among(RECEIVED, Optional.of(WHOLE)))
        .hasMessageContainingAll(
            "0/10", "add: --at-last-whole", "0/20", "add: --without-table s.old");
    assertThat(new PromotionChoice(true, Set.of()).among(RECEIVED, Optional.of(WHOLE)))
        .isEqualTo(WHOLE);
    assertThat(new PromotionChoice(false, Set.of("s.old")).among(RECEIVED, Optional.of(WHOLE)))
        .isEqualTo(RECEIVED);
  }

  @Test
  void aStateThatIsGoneIsNotReplacedByTheOther() {
    assertThatThrownBy(
            () -> new PromotionChoice(true, Set.of("s.old")).among(RECEIVED, Optional.empty()))
        .hasMessageContaining("no state in which they are whole")
        .hasMessageNotContaining("--at-last-whole");
  }

  @Test
  void aTableThatWasNeverWholeHasToBeNamedEitherWay() {
    Optional<Ending> whole = Optional.of(ending(0x10, "s.it's new"));
    Ending received = ending(0x20, "s.it's new", "s.old");

    assertThatThrownBy(() -> new PromotionChoice(true, Set.of()).among(received, whole))
        .hasMessageContaining("--at-last-whole --without-table 's.it'\\''s new'");
    assertThatThrownBy(() -> new PromotionChoice(false, Set.of("s.old")).among(received, whole))
        .hasMessageContaining("tables are missing");
    assertThat(new PromotionChoice(true, Set.of("s.it's new")).among(received, whole))
        .isEqualTo(whole.get());
  }

  private static Ending ending(long lsn, String... missing) {
    SortedMap<String, String> reasons = new TreeMap<>();
    for (String table : missing) {
      reasons.put(table, "It is closed.");
    }
    return new Ending(new TimedLsn(new Lsn(lsn), 0), reasons);
  }
}
