package tidemark.node.command.promote.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.node.io.definitions.Definitions.Sequence;
import tidemark.node.io.sequence.SequenceReading;

class SequenceMoveTest {
  private static final Sequence USUAL = sequence(1, 1, Long.MAX_VALUE, false, "bigint");

  @Test
  void itPassesBothTheRowsAndTheReadingByAMarginThatGrowsWithThePace() {
    assertThat(seen(USUAL, 50, 70).last()).isEqualTo(1070);
    assertThat(seen(USUAL, 90, 70).last()).isEqualTo(1090);
    assertThat(new SequenceMove(USUAL, reading(90, 300), 0, Optional.of(70L)).last())
        .isEqualTo(4090);
  }

  @Test
  void withoutRowsToGoByItPassesAllThatTheUnreadWalCouldHold() {
    SequenceMove move = new SequenceMove(USUAL, reading(100, 0), 99_000, Optional.empty());

    assertThat(move.last()).isGreaterThan(100 + 1000 * 33);
    assertThat(move.isSafe()).isTrue();
  }

  @Test
  void itsOwnRowsDoNotProveThatNothingElseTookValues() {
    assertThat(new SequenceMove(USUAL, reading(100, 0), 99_000, Optional.of(100L)).last())
        .isGreaterThan(100 + 1000 * 33);
  }

  @Test
  void aDescendingOneGoesDownAndKeepsItsStride() {
    assertThat(seen(sequence(-10, Long.MIN_VALUE, -1, false, "bigint"), -3, -25).last())
        .isEqualTo(-33 - 10_000);
  }

  @Test
  void aMarginNeverUsesUpTheSequenceOrItsColumn() {
    assertThat(seen(USUAL, Long.MAX_VALUE - 100, 5).last()).isEqualTo(Long.MAX_VALUE - 90);
    assertThat(seen(USUAL, Long.MAX_VALUE, 5).last()).isEqualTo(Long.MAX_VALUE);
    assertThat(seen(sequence(1, 1, Long.MAX_VALUE, false, "smallint"), 32_000, 32_667).last())
        .isEqualTo(32_677);
  }

  @Test
  void aMarginThatHadToBeCutShortIsNotCalledSure() {
    Sequence small = sequence(1, 1, 5000, false, "bigint");

    assertThat(new SequenceMove(small, reading(9, 0), 99_000, Optional.empty()).isSafe()).isFalse();
  }

  @Test
  void aCyclingOneIgnoresItsRowsAndWrapsRound() {
    Sequence clock = sequence(1, 1, 101, true, "integer");

    assertThat(seen(clock, 20, 101).last()).isEqualTo(30);
    assertThat(seen(clock, 95, 101).last()).isEqualTo(4);
  }

  @Test
  void aSentinelAtTheEndOfTheRangeDoesNotExhaustIt() {
    Sequence serial = sequence(1, 1, Integer.MAX_VALUE, false, "integer");

    assertThat(seen(serial, 500, Integer.MAX_VALUE).last()).isEqualTo(1500);
  }

  private static SequenceMove seen(Sequence sequence, long recorded, long used) {
    return new SequenceMove(sequence, reading(recorded, 0), 0, Optional.of(used));
  }

  private static SequenceReading.Value reading(long last, double pace) {
    return new SequenceReading.Value(last, true, pace, 0);
  }

  private static Sequence sequence(long increment, long min, long max, boolean cycle, String type) {
    List<Sequence.Use> uses = List.of(new Sequence.Use(2, "id", type));
    return new Sequence(1, "s", increment > 0 ? min : max, increment, min, max, 1, cycle, uses);
  }
}
