package tidemark.node.role.gate.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.task.Scope;

class ChannelAssignerTest {
  private static final String CLUSTER =
      """
      source = "generator://localhost:1"
      [sites.main]
      heads = ["postgresql://head/db"]
      shards = [["postgresql://a/db"], ["postgresql://b/db"]]
      [nodes.n1]
      port = 7100
      roles = ["coordination", "queue", "capture", "gate", "apply"]
      [nodes.n2]
      port = 7200
      roles = ["apply"]
      """;

  private final Scope scope = new Scope();
  private final AtomicLong epochs = new AtomicLong();
  private ChannelAssigner assigner;

  @TempDir private Path folder;

  private void start(String cluster) throws IOException {
    Path file = Files.writeString(folder.resolve("cluster.toml"), cluster);
    Config config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    assigner =
        new ChannelAssigner(
            config,
            List.of(new SiteState(config.sites().get(0), config.apply(), 4, Catalog.EMPTY)));
    scope.spawn("placer", () -> assigner.run(epochs::incrementAndGet));
  }

  @AfterEach
  void stop() {
    scope.close();
  }

  @Test
  @Timeout(30)
  void aNodeTakesOverTheChannelsOfOneThatLeaves() throws Exception {
    start(CLUSTER);
    ChannelAssigner.Seat first = assigner.join("n1");
    ChannelAssigner.Seat second = assigner.join("n2");
    awaitChannels(first, 0, 2);
    awaitChannels(second, 1, 3);

    first.close();

    awaitChannels(second, 0, 1, 2, 3);
  }

  @Test
  @Timeout(30)
  void aDeadLinkThatIsServedLateDoesNotOustTheLiveOne() throws Exception {
    start(CLUSTER);
    ChannelAssigner.Seat live = assigner.join("n1");
    ChannelAssigner.Seat dead = assigner.join("n1");
    awaitChannels(dead, 0, 1, 2, 3);

    dead.close();

    awaitChannels(live, 0, 1, 2, 3);
  }

  @Test
  @Timeout(60)
  void aNewGateOfManyNodesPlacesThemOnceThoughSomeComeLate() throws Exception {
    int nodes = 2000; // Their round is so long that a busy machine does not end the wait.
    StringBuilder cluster = new StringBuilder(CLUSTER);
    for (int n = 3; n <= nodes; n++) {
      cluster.append(
          "[nodes.n%1$d]\nhost = 'h%1$d'\nport = 7100\nroles = ['apply']\n".formatted(n));
    }
    start(cluster.toString());
    ChannelAssigner.Seat early = assigner.join("n1");
    early.changed().await(Duration.ofMillis(300).toNanos());
    assertThat(early.isPlaced()).isFalse();

    for (int n = 2; n <= nodes; n++) {
      assigner.join("n" + n);
    }
    awaitChannels(early, 0);
    assertThat(epochs).hasValue(1);
  }

  private static void awaitChannels(ChannelAssigner.Seat seat, Integer... channels)
      throws InterruptedException {
    while (!seat.placements().stream()
        .flatMap(placed -> placed.channels().stream())
        .sorted()
        .toList()
        .equals(List.of(channels))) {
      seat.changed().await(Duration.ofSeconds(1).toNanos());
    }
  }
}
