package tidemark.node.bootstrap.setup;

import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.log.VersionedFormat;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.zookeeper.EmbeddedZooKeeper;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.source.Source;

/** A real ZooKeeper and a {@link Setup}, for the tests of what is stored beside that. */
final class SetupFixture {
  private static final String CLUSTER =
      """
      source = "generator://localhost:1"
      replica = "postgresql://replica/db"
      [nodes.z]
      port = %d
      roles = ["coordination", "queue", "capture", "gate", "apply"]
      """;

  private SetupFixture() {}

  static ZooKeeperSession zooKeeper(Scope scope, Path folder) throws Exception {
    Path file = folder.resolve("cluster.toml");
    try (ServerSocket free = new ServerSocket(0)) {
      Files.writeString(file, CLUSTER.formatted(free.getLocalPort() - 2));
    }
    Config config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    EmbeddedZooKeeper.start(scope, config, config.member("z"));
    return scope.own(new ZooKeeperSession(config));
  }

  static Setup setup(Catalog catalog, long queues, Setup.Predecessor predecessor) {
    return new Setup(
        VersionedFormat.STATE.written(),
        "id",
        new Source.Slot("", ""),
        catalog,
        1,
        1,
        List.of(),
        queues,
        Lsn.ZERO,
        Lsn.ZERO,
        Lsn.ZERO,
        0,
        predecessor != null,
        predecessor);
  }
}
