package tidemark.node.io.replica.extension;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import tidemark.core.Problem;

class ExtensionTest {
  @Test
  void anotherVersionOfTheLibraryIsRefusedWithTheRemedy() {
    String newer = Integer.toString(Extension.VERSION + 1);

    Problem problem = Extension.versionProblem(Optional.of(newer)).orElseThrow();

    assertThat(problem.detail()).contains("version " + newer, "needs " + Extension.VERSION);
    assertThat(problem.hint()).contains("make -C extension", "restart");
  }
}
