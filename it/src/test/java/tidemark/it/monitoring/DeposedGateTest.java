package tidemark.it.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static tidemark.it.fixture.Replication.eventually;
import static tidemark.it.monitoring.StatusPage.get;
import static tidemark.it.monitoring.StatusPage.status;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.status.Status;
import tidemark.node.status.StatusClient;
import tidemark.node.status.StatusTable;

/** A gate that has been replaced, and cannot find that out, must not answer as the leader. */
class DeposedGateTest {
  @Test
  void aFrozenLeaderThatWakesCutOffFromAllNodesDoesNotShowItsOldLsn() throws Exception {
    Database source = Servers.newDatabase();
    source.execute(StatusPage.TABLE);
    ClusterShape twoGates = ClusterShape.parse("coordination+queue+capture+apply,2xgate");
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), cluster -> cluster.shape(twoGates))) {
      LocalCluster cluster = replication.cluster();
      replication.catchUp();
      String leader = awaitLeader(cluster);
      List<ChildProcess> others =
          cluster.nodes().stream().filter(node -> !node.name().equals(leader)).toList();
      URI page = cluster.page(leader);
      URI successorsPage = cluster.page(leader.equals("gate1") ? "gate2" : "gate1");

      cluster.node(leader).pause();
      source.execute("UPDATE holds SET v = 1");
      Lsn written = replication.sourceLsn();
      eventually(() -> assertShows(status(successorsPage), written));
      others.forEach(ChildProcess::pause);
      cluster.node(leader).resume();
      try {
        Status cutOff = status(page);
        assertThat(cutOff.state()).isEqualTo(Status.State.DOWN);
        assertThat(cutOff.consistentLsn())
            .matches(lsn -> lsn == null || Lsn.parse(lsn).covers(written), "has not gone back");
        assertThat(get(page, "readyz?lag=1h").statusCode()).isEqualTo(503);
      } finally {
        others.forEach(ChildProcess::resume);
      }

      eventually(() -> assertThat(get(page, "readyz?lag=1h").statusCode()).isEqualTo(200));
    }
  }

  @Test
  void aPostThatWasHeldUpDoesNotReplaceALaterOne() throws Exception {
    try (Replication replication = Replication.of(StatusPage.TABLE);
        Scope scope = new Scope()) {
      replication.catchUp();
      assertThat(replication.run().stop()).isZero();
      Database replica = replication.replica();
      String posting =
          "SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name = 'tidemark report'";
      eventually(() -> assertThat(replica.rows(posting)).isEmpty());
      long queues = Long.parseLong(replica.value("SELECT queues FROM tidemark_data.setup"));
      Site site = replication.cluster().config().sites().get(0);
      StatusTable old = new StatusTable(scope, site, site.readerEndpoints().get(0));
      StatusTable successor = new StatusTable(scope, site, site.readerEndpoints().get(0));
      Optional<String> channels = Optional.of("[]");

      String seenByOld = old.lastPost().orElseThrow();
      successor.post(successor.lastPost().orElseThrow(), queues, "\"later\"", channels, false);
      old.post(seenByOld, queues, "\"earlier\"", channels, false);

      assertThat(replica.value("SELECT document FROM tidemark_data.posted_status"))
          .contains("later");
    }
  }

  private static void assertShows(Status status, Lsn lsn) {
    assertThat(status.state()).isNotEqualTo(Status.State.DOWN);
    assertThat(status.consistentLsn()).isNotNull().matches(shown -> Lsn.parse(shown).covers(lsn));
  }

  private static String awaitLeader(LocalCluster cluster) {
    return await()
        .atMost(Replication.TIMEOUT)
        .until(
            () -> Stream.of("gate1", "gate2").filter(gate -> leads(cluster, gate)).findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  private static boolean leads(LocalCluster cluster, String gate) {
    try {
      StatusClient.ask(cluster.config(), cluster.config().member(gate));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
