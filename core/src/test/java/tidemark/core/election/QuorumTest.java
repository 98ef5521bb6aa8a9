package tidemark.core.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuorumTest {
  @ParameterizedTest
  @CsvSource({
    "a b c, b c d, b c,",
    "a b c, a b c d, a b c,",
    "a b c d, b c d, b c,",
    "a b c d e, b c d e f, c d e,",
    "a, a, a,",
    "a b c, b c d, a b d, NO_MAJORITY",
    "a b c, a b c d, a b d, NO_MAJORITY",
    "a b c, b c, a b, NO_MAJORITY",
    "a b c, c d e, a b c, SEVERAL_AT_ONCE",
    "a b c, a b c d e, a b c, SEVERAL_AT_ONCE",
    "a b c d e, a b c, a b c, SEVERAL_AT_ONCE",
    "a, b, a, SINGLE_SERVER",
    "a b, a, a b, SINGLE_SERVER",
    "Aa b c, BB b c, b c, SAME_ID",
    "BB b c, Aa BB b c, BB b c, SAME_ID"
  })
  void onlyAChangeThatKeepsOneMajorityIsAllowed(
      String before, String after, String healthy, Quorum.Obstacle expected) {
    assertThat(quorum(before).obstacleTo(quorum(after), Set.of(healthy.split(" "))))
        .isEqualTo(Optional.ofNullable(expected));
  }

  private static Quorum quorum(String names) {
    return new Quorum(List.of(names.split(" ")));
  }
}
