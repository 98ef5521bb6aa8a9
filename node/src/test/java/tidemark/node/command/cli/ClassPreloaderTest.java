package tidemark.node.command.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassPreloaderTest {
  /** Releases of Java differ in some classes. */
  @ParameterizedTest
  @ValueSource(strings = {ClassPreloader.OF_NODE, ClassPreloader.OF_RUN})
  void theListIsNotFarOutOfDate(String list) {
    Queue<String> names = ClassPreloader.names(list);

    assertThat(names.stream().filter(name -> !ClassPreloader.load(name)))
        .hasSizeLessThan(names.size() / 10);
  }
}
