package tidemark.lab.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LocalClusterTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Stands in for a node, and ends at once. */
  public static final class Impostor {
    private Impostor() {}

    public static void main(String[] arguments) {
      System.out.println("an impostor got " + arguments[arguments.length - 1]);
      System.exit(3);
    }
  }

  @Test
  void settingsReachTheNodesAndStatusComesBack() {
    try (Postgres source = Postgres.start();
        Postgres replica = Postgres.start()) {
      Database shop = source.createDatabase("shop");
      shop.execute("CREATE TABLE items (id int PRIMARY KEY)", "INSERT INTO items VALUES (7)");
      Database copy = replica.createDatabase("shop");
      try (LocalCluster cluster =
          LocalCluster.between(shop.uri(), copy)
              .shape(ClusterShape.parse("coordination+queue,capture+gate+apply"))
              .channels(3)
              .plan(Map.of("public.items", "2"))
              .set("queue.cap", "64MB")
              .start()) {
        cluster.awaitReadable(TIMEOUT);

        assertThat(copy.rows("TABLE items")).containsExactly("7");
        JsonNode status = cluster.status();
        assertThat(status.get("channels")).hasSize(3);
        assertThat(cluster.usageByRole())
            .containsOnlyKeys("coordination+queue", "capture+gate+apply");
      }
    }
  }

  @Test
  void aNodeThatEndsIsReportedWithItsLog() {
    Database nowhere = new Database(1, "nowhere");
    try (LocalCluster cluster =
        LocalCluster.between(nowhere.uri(), nowhere)
            .shape(ClusterShape.parse("coordination+queue+capture+gate+apply"))
            .mainClass("queue1", Impostor.class)
            .start()) {
      assertThatThrownBy(() -> cluster.awaitReadable(TIMEOUT))
          .hasMessageContaining("queue1 ended with exit code 3")
          .hasMessageContaining("an impostor got --name=queue1");
    }
  }
}
