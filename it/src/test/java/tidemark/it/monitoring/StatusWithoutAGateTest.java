package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;

/**
 * A table can begin to refuse after the gate's last post, so that post does not say that none has.
 */
class StatusWithoutAGateTest {
  private static final String CLOSED = "SELECT name IS NULL, cause FROM tidemark.closed_tables";

  @Test
  void itIsUnknownWhetherATableIsClosed() {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)")) {
      replication.catchUp();
      eventually(() -> assertThat(replication.replica().rows(CLOSED)).isEmpty());
      assertThat(replication.cluster().status().path("closed_is_known").asText()).isEqualTo("true");
      replication.run().kill();

      eventually(() -> assertThat(replication.replica().rows(CLOSED)).containsExactly("t|unknown"));
      assertThat(replication.cluster().status().path("closed_is_known").asText())
          .isEqualTo("false");
      assertThat(finish(replication.cluster().command("status"), 1))
          .contains("It is unknown whether any table is closed.");
    }
  }
}
