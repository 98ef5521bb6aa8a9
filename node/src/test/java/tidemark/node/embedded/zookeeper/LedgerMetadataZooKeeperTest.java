package tidemark.node.embedded.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.bookkeeper.EmbeddedBookie;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.QueueClient;
import tidemark.node.role.PortBlock;

@Timeout(120)
class LedgerMetadataZooKeeperTest {
  private static final String CLUSTER =
      """
      source = "postgresql://source/db"
      replica = "postgresql://replica/db"
      nodes.a = { port = %d, roles = ["coordination", "queue", "capture", "gate", "apply"] }
      """;

  /** A stray session that expires later has the client close the one that watches the bookies. */
  @Test
  void aTryToReconnectThatFailsLeavesNoSessionBehind(@TempDir Path folder) throws Exception {
    try (Scope scope = new Scope()) {
      Config config = config(folder, scope.own(PortBlock.claim()).first());
      String address = ZooKeeperSession.servers(config);
      Scope server = scope.own(new Scope());
      EmbeddedZooKeeper.start(server, config, config.member("a"));
      LedgerMetadataZooKeeper client = scope.own(new LedgerMetadataZooKeeper(() -> address, 2000));
      client.connect();

      server.close();
      for (Set<Thread> tried = new HashSet<>(); tried.size() < 4; Thread.sleep(20)) {
        tried.addAll(sessions(config));
      }
      EmbeddedZooKeeper.start(scope, config, config.member("a"));

      assertThat(client.exists("/", false)).isNotNull();
      while (sessions(config).size() > 1) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void norDoesABookies(@TempDir Path folder) throws Exception {
    try (Scope scope = new Scope()) {
      Config config = config(folder, scope.own(PortBlock.claim()).first());
      Scope server = scope.own(new Scope());
      EmbeddedZooKeeper.start(server, config, config.member("a"));
      ServerConfiguration settings = new ServerConfiguration();
      settings.setMetadataServiceUri(QueueClient.metadataUri(config)).setZkTimeout(2000);
      EmbeddedBookie.connect(scope, settings);

      server.close();
      for (Set<Thread> tried = new HashSet<>(); tried.size() < 4; Thread.sleep(20)) {
        tried.addAll(sessions(config));
      }
      EmbeddedZooKeeper.start(scope, config, config.member("a"));

      while (sessions(config).size() > 1) {
        Thread.sleep(20);
      }
    }
  }

  /** Each session has a thread that is named after its server. */
  private static List<Thread> sessions(Config config) {
    String port = ":" + config.member("a").coordinationPort() + ")";
    return Thread.getAllStackTraces().keySet().stream()
        .filter(
            thread -> thread.getName().contains("SendThread(") && thread.getName().endsWith(port))
        .toList();
  }

  private static Config config(Path folder, int port) throws IOException {
    Path file = Files.writeString(folder.resolve("cluster.toml"), CLUSTER.formatted(port));
    return ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
  }
}
