package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Scratch;
import tidemark.lab.rig.Site;
import tidemark.node.base.config.NodeConfig;

/** What only the queues on existing servers have outlasts mistakes, and the loss of the source. */
class ExistingQueuesTest {
  private static final ClusterShape SHAPE =
      new ClusterShape(List.of(new ClusterShape.Node("one", List.of("capture", "gate", "apply"))));

  @Test
  void aCopiedFileIsRefusedAndAPromotionReadsTheQueues() throws Exception {
    try (StockServers stock = new StockServers(1);
        Scratch scratch = Scratch.create("checks");
        Postgres primary = Servers.small(Postgres.Version.DEFAULT);
        Postgres standby = Site.smallServer()) {
      Database source = primary.createDatabase("bank");
      Database replica = standby.createDatabase("bank");
      source.execute("CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)");
      try (Replication replication = Replication.between(source, replica, it -> on(stock, it))) {
        LocalCluster cluster = replication.cluster();
        replication.assertSame();
        Database other = standby.createDatabase("other");
        assertCopyIsRefused(cluster, replica, other);
        // With the same node, and so its data directory, that is a replacement.
        finish(check(scratch, "replacement", replacing(cluster.configFile(), replica, other)), 0);

        String storage = "tidemark_data.versions_t_" + source.value("SELECT 't'::regclass::oid");
        try (OpenTransaction unused = OpenTransaction.on(replica, "BEGIN; LOCK " + storage)) {
          source.execute("INSERT INTO t VALUES (2)");
          Lsn end = replication.sourceLsn();
          eventually(
              () ->
                  assertThat(Lsn.parse(cluster.status().path("gate_lsn").asText("0/0")).covers(end))
                      .isTrue());
          cluster.node("one").kill();
          primary.halt();
          replica.execute(
              "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name ^@ 'tidemark '");
        }

        standby.database("postgres").execute("CREATE DATABASE clone TEMPLATE bank");
        Path drill =
            replacing(
                cluster.configFile().resolveSibling("copy.toml"), other, standby.database("clone"));
        assertThat(finish(check(scratch, "drill", replacing(drill, source, other)), 2))
            .contains("holds the state of another replicator");

        assertThat(finish(cluster.command("promote", "--source-lost", "--yes"), 0))
            .doesNotContain("No queues are left");
        assertThat(replica.rows("SELECT k FROM t ORDER BY k")).containsExactly("1", "2");
      }
    }
  }

  private static LocalCluster.Builder on(StockServers stock, LocalCluster.Builder cluster) {
    stock.settings("/bank").forEach(cluster::set);
    return cluster.shape(SHAPE).set("tls.dir", "certs").set("queue.copies", "1");
  }

  private static Path replacing(Path file, Database old, Database other) throws IOException {
    return Files.writeString(
        file.resolveSibling(other.name() + ".toml"),
        Files.readString(file).replace(old.uri(), other.uri()));
  }

  private static ChildProcess check(Scratch scratch, String log, Path file) {
    return Commands.start(scratch, log, List.of("check", "--config=" + file));
  }

  /** The copy has another replica, node and port, but the same ZooKeeper path. */
  private static void assertCopyIsRefused(LocalCluster cluster, Database replica, Database other)
      throws IOException {
    try (Scratch scratch = Scratch.create("copied")) {
      NodeConfig node = cluster.config().members().get(0);
      Path copy =
          Files.writeString(
              cluster.configFile().resolveSibling("copy.toml"),
              Files.readString(cluster.configFile())
                  .replace(replica.uri(), other.uri())
                  .replaceAll("\\bone\\b", "two")
                  .replaceAll("port = " + node.port() + "\\b", "port = " + scratch.reservePorts()));
      finish(Commands.start(scratch, "certs", List.of("certs", "--config=" + copy)), 0);
      for (String command :
          List.of(
              "check",
              "destroy --yes",
              "node --name=two",
              "reload --yes",
              "retire replica --yes")) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.add("--config=" + copy);
        assertThat(finish(Commands.start(scratch, arguments.get(0), arguments), 2))
            .contains("holds the state of another replicator");
      }
    }
  }
}
