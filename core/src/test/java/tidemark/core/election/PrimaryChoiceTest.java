package tidemark.core.election;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrimaryChoiceTest {
  private static final long SECOND = 1_000_000_000;

  private final PrimaryChoice choice = new PrimaryChoice(2, 0);

  @BeforeEach
  void aPrimaryAndItsStandby() {
    choice.answeredAsPrimary(0, 1, 0);
    choice.answeredAsStandby(1, 0);
  }

  @Test
  void aSilentPrimaryIsGivenUpOnlyOnceItHasASuccessor() {
    choice.answeredAsStandby(1, 60 * SECOND);
    assertThat(choice.giveUp(60 * SECOND)).isEmpty();

    choice.answeredAsPrimary(1, 2, 61 * SECOND);
    assertThat(choice.giveUp(61 * SECOND)).containsExactly(0);
    assertThat(choice.giveUp(61 * SECOND)).isEmpty();
    assertThat(choice.order(61 * SECOND)).containsExactly(1, 0);
  }

  @Test
  void aFormerPrimaryThatReturnsComesAfterItsSuccessor() {
    choice.answeredAsPrimary(1, 2, 5 * SECOND);
    assertThat(choice.giveUp(5 * SECOND)).containsExactly(0);
    choice.answeredAsPrimary(0, 1, 6 * SECOND);

    assertThat(choice.order(6 * SECOND)).containsExactly(1, 0);
  }

  @Test
  void aStandbyThatIsPromotedBesideAWorkingPrimaryDoesNotDisplaceIt() {
    choice.answeredAsPrimary(1, 2, SECOND);
    choice.answeredAsPrimary(0, 1, SECOND);
    assertThat(choice.giveUp(SECOND)).isEmpty();

    choice.answeredAsPrimary(1, 2, 5 * SECOND);
    assertThat(choice.giveUp(5 * SECOND)).containsExactly(0);
    choice.answeredAsPrimary(0, 1, 6 * SECOND);
    assertThat(choice.order(6 * SECOND)).containsExactly(0, 1);
  }

  @Test
  void aPrimaryIsNotGivenUpForOneOnAnOlderTimeline() {
    choice.answeredAsPrimary(1, 2, 0);
    choice.answeredAsPrimary(0, 1, 5 * SECOND);

    assertThat(choice.giveUp(5 * SECOND)).isEmpty();
  }
}
