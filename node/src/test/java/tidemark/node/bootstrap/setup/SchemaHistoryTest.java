package tidemark.node.bootstrap.setup;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.log.VersionedFormat;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.zookeeper.EmbeddedZooKeeper;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.source.Source;

/** Capture's catalogs in a real ZooKeeper. */
@Timeout(120)
class SchemaHistoryTest {
  private static final int COMMITS = 200;

  private static final String CLUSTER =
      """
      source = "generator://localhost:1"
      replica = "postgresql://replica/db"
      [nodes.z]
      port = %d
      roles = ["coordination", "queue", "capture", "gate", "apply"]
      """;

  @Test
  void everyCatalogThatIsNotPassedCanBeReadAfterOverlappingAttempts(@TempDir Path folder)
      throws Exception {
    Path file = folder.resolve("cluster.toml");
    try (ServerSocket free = new ServerSocket(0)) {
      Files.writeString(file, CLUSTER.formatted(free.getLocalPort() - 2));
    }
    Config config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    Table table = new Table(1, "s", "t", List.of(), List.of(), List.of(), List.of(), 0);
    List<Catalog> catalogs = new ArrayList<>(List.of(Catalog.of(List.of(table))));
    for (int commit = 1; commit <= COMMITS; commit++) {
      catalogs.add(schemaChange(commit).applyTo(catalogs.get(commit - 1)).catalog());
    }
    Setup setup =
        new Setup(
            VersionedFormat.STATE.written(),
            "id",
            new Source.Slot("", ""),
            catalogs.get(0),
            1,
            1,
            List.of(),
            1,
            Lsn.ZERO,
            Lsn.ZERO);

    try (Scope scope = new Scope()) {
      EmbeddedZooKeeper.start(scope, config, config.member("z"));
      ZooKeeperSession zooKeeper = scope.own(new ZooKeeperSession(config));
      SchemaHistory deposed = new SchemaHistory(zooKeeper, setup);
      SchemaHistory successor = new SchemaHistory(zooKeeper, setup);
      add(deposed, catalogs, 1, 90);
      add(successor, catalogs, 80, COMMITS);
      add(deposed, catalogs, 91, 150);

      for (int commit = COMMITS - 30; commit <= COMMITS; commit++) {
        assertThat(new SchemaHistory(zooKeeper, setup).at(new Lsn(commit)))
            .isEqualTo(catalogs.get(commit));
      }
      assertThat(zooKeeper.children("/catalogs/1"))
          .contains(COMMITS + "+")
          .doesNotContain("1", "2+");
    }
  }

  private static void add(SchemaHistory schemaHistory, List<Catalog> catalogs, int from, int to)
      throws Exception {
    for (int commit = from; commit <= to; commit++) {
      schemaHistory.add(
          new Lsn(commit),
          catalogs.get(commit),
          List.of(schemaChange(commit)),
          new Lsn(Math.max(0, commit - 20)));
    }
  }

  private static SchemaChange schemaChange(int commit) {
    return new SchemaChange.Close(List.of(1), ClosureReason.Cause.REQUESTED, "commit " + commit);
  }
}
