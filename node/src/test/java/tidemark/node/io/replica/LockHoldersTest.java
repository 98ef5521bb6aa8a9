package tidemark.node.io.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LockHoldersTest {
  private final LockHolders holders = new LockHolders();

  @Test
  void aLookBetweenTwoTriesDoesNotForgetTheHolder() {
    assertThat(Stream.of(true, false, true, false, false, true).map(holders::isNews).toList())
        .containsExactly(true, false, true, false, false, true);
  }

  @Test
  void aHolderThatStaysAwayIsForgotten() {
    assertThat(Stream.of(false, true, false, false, false, false).map(holders::isNews).toList())
        .containsExactly(true, true, false, false, false, true);
  }
}
