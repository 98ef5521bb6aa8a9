package tidemark.it.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;

/** With one of three ZooKeeper servers outside the quorum, the next loss stops the cluster. */
class QuorumMemberTest {
  private static final String OUTSIDE = "ZooKeeper server is outside the quorum";

  @Test
  void theStatusNamesAMemberThatCannotJoinUntilItHas() throws IOException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY)");
    ClusterShape shape = ClusterShape.parse("3xcoordination,queue+capture+gate+apply");
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), usual -> usual.shape(shape))) {
      LocalCluster cluster = replication.cluster();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      Path files = cluster.dataFolder("coordination1").resolve("coordination/data/version-2");
      eventually(() -> assertThat(files.resolve("acceptedEpoch")).exists());

      // A member records the leader's epoch whenever it joins.
      cluster.node("coordination1").kill();
      Path obstacle = files.resolve("currentEpoch.tmp");
      Files.deleteIfExists(obstacle);
      Files.createDirectories(obstacle.resolve("in the way"));
      cluster.node("coordination1").restart();
      eventually(
          () -> assertThat(cluster.status().path("nodes").toString()).containsOnlyOnce(OUTSIDE));

      Files.delete(obstacle.resolve("in the way"));
      Files.deleteIfExists(obstacle);
      eventually(
          () ->
              assertThat(cluster.status().path("nodes").toString())
                  .contains("coordination1")
                  .doesNotContain(OUTSIDE));
    }
  }
}
