package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.publish.PublishProposal;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.SourceUri;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Replica;
import tidemark.node.role.gate.publish.PublishSession;

/** Work that Tidemark skips for speed is really skipped, and no promise depends on it. */
class OptimizationsTest {
  private static final String TABLES =
      "CREATE TABLE busy (k int PRIMARY KEY); CREATE TABLE quiet (k int PRIMARY KEY)";
  private static final Map<String, String> PLAN = Map.of("public.busy", "0", "public.quiet", "1");
  private static final Lsn FAR = new Lsn(1L << 50);

  @SideBySide
  @Test
  void aQuietChannelCommitsOnlyItsHeartbeats() {
    try (Replication replication = start(cluster -> cluster)) {
      replication.catchUp();
      long began = System.nanoTime();
      long before = commitsOfQuiet(replication);
      for (int k = 0; k < 50; k++) {
        replication.source().execute("INSERT INTO busy VALUES (" + k + ")");
        replication.catchUp();
      }
      long commits = commitsOfQuiet(replication) - before;
      long heartbeats = Duration.ofNanos(System.nanoTime() - began).toSeconds() + 3;
      assertThat(commits).isLessThanOrEqualTo(heartbeats);
      replication.assertSameAfter("INSERT INTO quiet VALUES (1)");
    }
  }

  @SideBySide
  @Test
  void workersThatCannotReachCaptureReadTheQueues() {
    try (Replication replication =
        start(
            cluster ->
                cluster
                    .shape(ClusterShape.SMALL)
                    .setFor("apply1", "nodes.capture1.port", "1100"))) {
      replication.assertSameAfter("INSERT INTO busy SELECT generate_series(1, 100)");
      replication.assertSameAfter("INSERT INTO quiet TABLE busy; DELETE FROM busy");
    }
  }

  /** As after a crash that lost commits, which the workers have not noticed yet. */
  @SideBySide
  @Test
  void theReplicaPublishesNothingThatItsOwnRowsDoNotBearOut() throws Exception {
    try (Replication replication = start(cluster -> cluster);
        Scope scope = new Scope()) {
      replication.assertSameAfter("INSERT INTO busy VALUES (1)");
      replication.run().stop();
      Database replica = replication.replica();
      long queues = Long.parseLong(replica.value("SELECT queues FROM tidemark_data.setup"));
      Lsn applied =
          new Lsn(
              Long.parseLong(
                  replica.value(
                      "SELECT applied_lsn FROM tidemark_data.channel WHERE channel = 0")));
      Config config =
          ConfigFile.defaults(
              SourceUri.parse(replication.source().uri()), DatabaseUri.parse(replica.uri()));
      PublishSession session =
          new PublishSession(
              scope,
              new Replica(
                  config,
                  config.copies().get(0),
                  replica.value("SELECT id FROM tidemark_data.setup"),
                  queues),
              config.sites().get(0),
              List.of(0, 1),
              catalog -> {});
      Lsn consistent = session.publish(PublishProposal.NONE).lsn();

      int term = Integer.parseInt(replica.value("SELECT gate_term FROM tidemark.consistent"));
      session.setGateTerm(term + 1);
      session.publish(PublishProposal.NONE);
      session.setGateTerm(term);
      assertThatThrownBy(() -> session.publish(proposal(consistent, applied)))
          .hasMessageContaining("another gate");
      session.setGateTerm(term + 1);

      assertThat(session.publish(proposal(consistent, next(applied))).lsn()).isEqualTo(consistent);
      assertThat(session.publish(proposal(next(consistent), applied)).lsn()).isEqualTo(consistent);
      assertThat(session.publish(proposal(consistent, applied)).lsn()).isEqualTo(FAR);
    }
  }

  private static PublishProposal proposal(Lsn from, Lsn applied) {
    return new PublishProposal(
        from, new TimedLsn(FAR, 0), List.of(new PublishProposal.Demand(0, applied)));
  }

  private static Lsn next(Lsn lsn) {
    return new Lsn(lsn.bits() + 1);
  }

  private static long commitsOfQuiet(Replication replication) {
    return Long.parseLong(
        replication.replica().value("SELECT commits FROM tidemark_data.channel WHERE channel = 1"));
  }

  private static Replication start(UnaryOperator<LocalCluster.Builder> choices) {
    Database source = Servers.newDatabase();
    source.execute(TABLES);
    return Replication.between(
        source, Servers.newDatabase(), cluster -> choices.apply(cluster.channels(2).plan(PLAN)));
  }
}
