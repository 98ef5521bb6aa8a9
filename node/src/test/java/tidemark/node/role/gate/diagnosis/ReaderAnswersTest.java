package tidemark.node.role.gate.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReaderAnswersTest {
  private static final long SECOND = 1_000_000_000;

  private final ReaderAnswers answers = new ReaderAnswers();

  @Test
  void unknownIsNotFine() {
    assertThat(answers.problem(0)).isPresent();
    answers.answered(0);

    assertThat(answers.problem(3 * SECOND)).isEmpty();
    assertThat(answers.problem(6 * SECOND)).isPresent();
    assertThat(answers.isFailing(6 * SECOND)).isFalse();
  }

  @Test
  void onlyARefusalThatLastsCounts() {
    answers.answered(0);
    answers.asking(SECOND);
    answers.failed("not serving");
    answers.asking(2 * SECOND);

    assertThat(answers.problem(3 * SECOND)).isEmpty();
    assertThat(answers.problem(3 * SECOND + 1)).contains("a reader's query fails: not serving");
  }

  @Test
  void aQueryThatHangsIsNoAnswer() {
    answers.answered(0);
    answers.asking(SECOND);

    assertThat(answers.problem(4 * SECOND)).contains("a reader's query hangs");
    answers.answered(4 * SECOND);
    assertThat(answers.problem(4 * SECOND)).isEmpty();
  }
}
