package tidemark.node.embedded.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.zookeeper.Watcher.Event.KeeperState;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PromptHostProviderTest {
  private long nowNanos;
  private final PromptHostProvider provider =
      new PromptHostProvider(
          new StaticHostProvider(List.of(loopback(1), loopback(2), loopback(3))), () -> nowNanos);

  @AfterEach
  void clearInterrupt() {
    Thread.interrupted();
  }

  /** A client that has never been connected does not sleep, and would keep the interrupt. */
  @Test
  void theClientsSleepIsCutShortOnlyInTheFirstSecondsAfterALoss() {
    provider.next(0);
    assertThat(Thread.interrupted()).isFalse();

    provider.onConnected();
    provider.next(0);
    assertThat(Thread.interrupted()).isTrue();

    nowNanos += Duration.ofSeconds(3).toNanos();
    provider.next(0);
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void theServerThatHasAcceptedOneClientIsTheLikeliestForTheNext() {
    InetSocketAddress accepting = provider.next(0);
    provider.onConnected();
    String name = accepting.getHostString() + ":" + accepting.getPort();

    assertThat(PromptHostProvider.likeliestOf("localhost:4," + name)).isEqualTo(name);
    assertThat(PromptHostProvider.likeliestOf("localhost:4,localhost:5"))
        .isEqualTo("localhost:4,localhost:5");
  }

  @Test
  void theLostServerAndASilentOneAreAvoidedUntilNoOtherIsLeft() {
    int lost = nextPort();
    provider.onConnected();
    int silent = nextPort();
    nowNanos += Duration.ofMillis(800).toNanos();

    int electing = 1 + 2 + 3 - lost - silent;
    assertThat(Stream.generate(this::nextPort).limit(4)).containsOnly(electing);

    nowNanos += Duration.ofMillis(800).toNanos();
    assertThat(Stream.generate(this::nextPort).limit(3)).containsExactlyInAnyOrder(1, 2, 3);
  }

  /** Fails if a release of ZooKeeper no longer sleeps there: its thread would then spin. */
  @Test
  void aRealClientConsumesTheInterruptAndKeepsItsSession(@TempDir Path folder) throws Exception {
    ServerCnxnFactory server = ServerCnxnFactory.createFactory(loopback(0), 0);
    try {
      server.startup(new ZooKeeperServer(folder.toFile(), folder.toFile(), 3000));
      Semaphore connections = new Semaphore(0);
      String address = "127.0.0.1:" + server.getLocalPort();
      ZooKeeper client =
          PromptHostProvider.connect(
              () -> address,
              60_000,
              event -> connections.release(event.getState() == KeeperState.SyncConnected ? 1 : 0),
              false);
      try {
        assertThat(connections.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        long session = client.getSessionId();
        server.closeAll(ServerCnxn.DisconnectReason.CLOSE_ALL_CONNECTIONS_FORCED);
        assertThat(connections.tryAcquire(1, TimeUnit.MINUTES)).isTrue();

        assertThat(client.exists("/", false)).isNotNull();
        assertThat(client.getSessionId()).isEqualTo(session);
        assertThat(Thread.getAllStackTraces().keySet())
            .filteredOn(thread -> thread.getName().endsWith(":" + server.getLocalPort() + ")"))
            .singleElement()
            .matches(thread -> !thread.isInterrupted());
      } finally {
        client.close();
      }
    } finally {
      server.shutdown();
    }
  }

  private int nextPort() {
    int port = provider.next(0).getPort();
    Thread.interrupted();
    return port;
  }

  private static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }
}
