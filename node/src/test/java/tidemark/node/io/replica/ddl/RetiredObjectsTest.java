package tidemark.node.io.replica.ddl;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;

class RetiredObjectsTest {
  @Test
  void aSchemasNameDoesNotFollowFromTheSchemaChange() {
    assertThat(Stream.generate(RetiredObjectsTest::retire).limit(3).distinct())
        .hasSizeGreaterThan(1)
        .allMatch(script -> script.contains("tidemark_retired_100_2_"));
  }

  private static String retire() {
    ReversibleScript steps = new ReversibleScript();
    new RetiredObjects(new Lsn(100), 2).retire("TABLE", 7, List.of("tidemark_data.t"), steps);
    return steps.forward();
  }
}
