package tidemark.node.io.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.election.ElectionTimeouts;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.zookeeper.EmbeddedZooKeeper;

/** Two candidates and a real ZooKeeper. */
@Timeout(120)
class LeaderElectionTest {
  /** Longer than both a session and the silence after which a rival takes over. */
  private static final long LONG_NANOS = Duration.ofMillis(3500).toNanos();

  private static final Duration A_WHILE = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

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

  private record Node(
      ZooKeeperSession coordinator, Scope term, CompletableFuture<Leadership> lead) {}

  private final Scope scope = new Scope();
  private final Scope zooKeeper = scope.own(new Scope());
  private Path file;
  private Config config;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    String text = CLUSTER.formatted(freePort() - 2, freePort(), freePort());
    file = Files.writeString(folder.resolve("cluster.toml"), text);
    config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    EmbeddedZooKeeper.start(zooKeeper, config, config.member("z"));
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
    awaitKnownTerm("b", leader.number());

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
    assertThat(System.nanoTime() - old.assuredNanos())
        .isGreaterThan(ElectionTimeouts.DEFAULT.silence().toNanos());
    assertThat(old.awaitProof(A_WHILE)).isFalse();
    assertThat(next.awaitProof(TIMEOUT)).isTrue();
    assertThat(next.predecessorsAssuredNanos() - old.assuredNanos()).isNotNegative();
  }

  @Test
  void withoutZooKeeperOnlyARivalThatHasSeenTheTermProvesIt() throws Exception {
    Leadership leader = start("a", true).lead().get();
    Scope rival = scope.own(new Scope());
    NodeLinkServer linkServer = new NodeLinkServer(config);
    AtomicInteger seenTerm = new AtomicInteger(leader.number());
    linkServer.route(
        Message.Heartbeat.class::isInstance,
        (unused, link, hello) -> {
          for (; ; link.receive(Message.Heartbeat.class)) {
            link.send(new Message.Heartbeat(((Message.Heartbeat) hello).role(), seenTerm.get()));
          }
        });
    linkServer.open(rival, config.member("b"));
    zooKeeper.close();
    assertThat(leader.awaitProof(TIMEOUT)).isTrue();

    seenTerm.set(0); // As after a restart, when it may have led and forgotten that.

    assertThat(leader.awaitProof(A_WHILE)).isFalse();
  }

  /** Such a leader writes no heartbeats, and takes itself for the leader without asking anyone. */
  @Test
  void aLeaderWhoseFileHasNoOtherGateIsNotReplaced(@TempDir Path folder) throws Exception {
    Config both = config;
    String text = Files.readString(file);
    Path lacking = folder.resolve("lacking.toml");
    Files.writeString(lacking, text.substring(0, text.indexOf("[nodes.b]")));
    config = ConfigFile.read(Optional.of(lacking), ConfigFile.Flags.NONE);
    Node first = start("a", true);
    Leadership alone = first.lead().get();
    config = both;
    Node second = start("b", true);
    awaitKnownTerm("b", alone.number());

    awaitAssuredForLong(alone);
    assertThat(second.lead()).isNotDone();

    first.term().close();
    assertThat(second.lead().get().number()).isGreaterThan(alone.number());
  }

  @Test
  void theWritesOfAnEarlierTermFail() throws Exception {
    Node first = start("a", true);
    Leadership old = first.lead().get();
    long epoch = old.nextEpoch();

    first.term().close();
    Leadership next = start("b", true).lead().get();

    assertThatThrownBy(old::nextEpoch).isInstanceOf(LeadershipLostException.class);
    assertThatThrownBy(old::confirm).isInstanceOf(LeadershipLostException.class);
    assertThat(next.nextEpoch()).isEqualTo(epoch + 1);
  }

  @Test
  void aReplacedLeaderLeavesNoWarning() throws Exception {
    Node first = start("a", true);
    Leadership old = first.lead().get();
    first.term().close();
    start("b", true).lead().get();
    CaptureWarnings warnings = new CaptureWarnings();
    warnings.obstacle("the source does not answer");

    assertThatThrownBy(() -> warnings.keepWriting(old)).isInstanceOf(LeadershipLostException.class);
    assertThat(CaptureWarnings.read(first.coordinator()).obstacle()).isEmpty();
  }

  @Test
  void epochsThatFollowAClockGoOnRisingWhenItIsSetBack() throws Exception {
    Leadership leader = start("a", true).lead().get();

    assertThat(leader.nextEpoch(5000)).isEqualTo(5000);
    assertThat(leader.nextEpoch(1000)).isEqualTo(5001);
  }

  private Node start(String name, boolean listens) {
    NodeConfig self = config.member(name);
    Node node =
        new Node(
            scope.own(new ZooKeeperSession(config)),
            scope.own(new Scope()),
            new CompletableFuture<>());
    NodeLinkServer linkServer = new NodeLinkServer(config);
    LeaderElection election =
        new LeaderElection(
                new LiveConfig(config, same -> same),
                self,
                NodeConfig.Role.GATE,
                node.coordinator())
            .listen(linkServer);
    if (listens) {
      linkServer.open(scope, self);
    }
    scope.spawnWithRetry(
        new Retry(name), unused -> node.lead().complete(election.lead(node.term())));
    return node;
  }

  /** A rival's answers count only once it has read a term from ZooKeeper. */
  private void awaitKnownTerm(String rival, int term) throws InterruptedException {
    new Retry("asking " + rival)
        .run(
            asking -> {
              NodeLink link = NodeLink.connect(asking, config, config.member(rival));
              do {
                link.send(new Message.Heartbeat("gate", 0));
              } while (link.receive(Message.Heartbeat.class).term() != term);
            });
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
