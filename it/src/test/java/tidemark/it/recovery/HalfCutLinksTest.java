package tidemark.it.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.CuttableProxy;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Wait;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.InjectionPoints;

/** One link between two nodes is cut, and all others are whole. */
class HalfCutLinksTest {
  private static final String INSERT = "INSERT INTO items DEFAULT VALUES";

  @Test
  void aGateThatTheOnlyApplyNodeCannotReachGivesWay() {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (id serial PRIMARY KEY)");
    CompletableFuture<Integer> port = new CompletableFuture<>();
    try (CuttableProxy link = new CuttableProxy(port::join, NodeConfig.PORTS);
        Replication replication =
            Replication.between(
                source,
                Servers.newDatabase(),
                it ->
                    it.detach(InjectionPoints.IGNORE_SLOWNESS)
                        .shape(ClusterShape.parse("coordination+queue+capture,2xgate,apply"))
                        .setFor("apply1", "nodes.gate1.port", Integer.toString(link.port())))) {
      LocalCluster cluster = replication.cluster();
      port.complete(cluster.config().member("gate1").port());
      cluster.node("gate2").pause();
      try {
        replication.assertSameAfter(INSERT);
      } finally {
        cluster.node("gate2").resume();
      }

      link.set(CuttableProxy.Cut.REQUESTS);

      replication.assertSameAfter(INSERT);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"EVERYONE", "NARROW"})
  void aCaptureThatCannotReachTheSourceGivesWayWhileTheSiteWaitsForATable(CuttableProxy.Cut cut) {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE items (id serial PRIMARY KEY, filler text)");
    try (CuttableProxy link = new CuttableProxy(source::port);
        Replication replication =
            Replication.between(
                source,
                Servers.newDatabase(),
                it ->
                    it.detach(InjectionPoints.IGNORE_SLOWNESS)
                        .shape(ClusterShape.parse("coordination+queue+gate+apply,2xcapture"))
                        .setFor(
                            "capture1",
                            "source",
                            new Database(link.port(), source.name()).uri()))) {
      LocalCluster cluster = replication.cluster();
      cluster.node("capture2").pause();
      try {
        replication.assertSameAfter(INSERT);
      } finally {
        cluster.node("capture2").resume();
      }
      source.execute("ALTER TABLE items ADD _tm_closed int");
      Replication.eventually(
          () -> assertThat(cluster.status().path("state").asText()).isEqualTo("waiting"));
      Wait.sleep(
          Duration.ofSeconds(12)); // For 10 s after any lag, the nodes time the source anyway.

      link.set(cut);
      // Its resync would take minutes on the narrow link.
      source.execute(
          "INSERT INTO items (filler) SELECT repeat('x', 1 << 20) FROM generate_series(1, 40)",
          "ALTER TABLE items DROP _tm_closed");

      replication.awaitOpen();
      replication.assertSameAfter(INSERT);
    }
  }
}
