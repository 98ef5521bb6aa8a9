package tidemark.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.node.cluster.server.CoordinationServer;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigFile;
import tidemark.node.config.Member;
import tidemark.node.task.Retry;
import tidemark.node.task.Scope;

/** Two candidates and a real ZooKeeper. */
@Timeout(120)
class CandidateTest {
  /** Longer than both a session and the silence after which a rival takes over. */
  private static final long LONG_NANOS = Duration.ofMillis(3500).toNanos();

  private static final String CLUSTER =
      """
      source = "generator://localhost:1"
      replica = "postgresql://replica/db"
      [nodes.z]
      port = %d
      roles = ["coordination", "queue", "capture", "apply"]
      [nodes.a]
      port = %d
      roles = ["gate"]
      [nodes.b]
      port = %d
      roles = ["gate"]
      """;

  private record Node(Coordinator coordinator, Scope term, CompletableFuture<Leadership> lead) {}

  private final Scope scope = new Scope();
  private final Scope zooKeeper = scope.own(new Scope());
  private Config config;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    String text = CLUSTER.formatted(freePort() - 2, freePort(), freePort());
    Path file = Files.writeString(folder.resolve("cluster.toml"), text);
    config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    CoordinationServer.start(zooKeeper, config, config.member("z"));
  }

  @AfterEach
  void stop() {
    scope.close();
  }

  @Test
  void aLeaderThatItsRivalHearsStaysSureWithoutZooKeeper() throws Exception {
    Node first = start("a", true);
    Leadership leader = first.lead().get();
    Node second = start("b", true);

    zooKeeper.close();
    awaitAssuredForLong(leader);

    assertThat(first.term().hasEnded()).isFalse();
    assertThat(second.lead()).isNotDone();
  }

  @Test
  void aLeaderIsReplacedOnlyOnceItIsSilentInBothWays() throws Exception {
    Node first = start("a", true);
    Leadership old = first.lead().get();
    Node second = start("b", false);
    awaitAssuredForLong(old);
    assertThat(second.lead()).isNotDone();

    first.coordinator().close();
    Leadership next = second.lead().get();

    assertThat(first.term().hasEnded()).as("it cannot know").isFalse();
    assertThat(next.number()).isGreaterThan(old.number());
    assertThat(old.isInDoubt()).isTrue();
    assertThat(next.predecessorsAssuredNanos() - old.assuredNanos()).isNotNegative();
  }

  @Test
  void theWritesOfAnEarlierTermFail() throws Exception {
    Node first = start("a", true);
    Leadership old = first.lead().get();
    long epoch = old.nextEpoch();

    first.term().close();
    Leadership next = start("b", true).lead().get();

    assertThatThrownBy(old::nextEpoch).isInstanceOf(DeposedException.class);
    assertThatThrownBy(old::confirm).isInstanceOf(DeposedException.class);
    assertThat(next.nextEpoch()).isEqualTo(epoch + 1);
  }

  private Node start(String name, boolean listens) {
    Member self = config.member(name);
    Node node =
        new Node(
            scope.own(new Coordinator(config)), scope.own(new Scope()), new CompletableFuture<>());
    Switchboard switchboard = new Switchboard(config);
    Candidate candidate =
        new Candidate(config, self, Member.Role.GATE, node.coordinator()).listen(switchboard);
    if (listens) {
      switchboard.open(scope, self);
    }
    scope.keep(new Retry(name), unused -> node.lead().complete(candidate.lead(node.term())));
    return node;
  }

  private static void awaitAssuredForLong(Leadership leader) throws InterruptedException {
    long since = System.nanoTime();
    while (leader.assuredNanos() - since < LONG_NANOS) {
      Thread.sleep(20);
    }
  }

  private static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
