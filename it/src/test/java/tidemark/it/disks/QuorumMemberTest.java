package tidemark.it.disks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;

/** With one of three ZooKeeper servers outside the quorum, the next loss stops the cluster. */
class QuorumMemberTest {
  private static final String OUTSIDE = "ZooKeeper server is outside the quorum";
  private static final String ZNODE = "/admission";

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

  @Test
  void aMemberWithADamagedLogDoesNotKeepTheOthersWaiting() throws IOException {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY)");
    ClusterShape shape = ClusterShape.parse("3xcoordination,queue+capture+gate+apply");
    try (Replication replication =
        Replication.between(source, Servers.newDatabase(), usual -> usual.shape(shape))) {
      LocalCluster cluster = replication.cluster();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      Path files = cluster.dataFolder("coordination1").resolve("coordination/data/version-2");
      // A member that has joined late may have all that in its snapshot.
      eventually(
          () -> {
            replication.assertSameAfter("UPDATE t SET k = k + 1");
            assertThat(lastLogWithAdmission(files)).isPresent();
          });
      cluster.nodes().forEach(ChildProcess::kill);
      Path log = lastLogWithAdmission(files).orElseThrow();
      Files.writeString(
          log, Files.readString(log, ISO_8859_1).replace(ZNODE, "/admissioN"), ISO_8859_1);
      cluster.nodes().forEach(ChildProcess::restart);
      replication.assertSameAfter("INSERT INTO t VALUES (0)");
    }
  }

  private static Optional<Path> lastLogWithAdmission(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      Optional<Path> last =
          files
              .filter(file -> file.getFileName().toString().startsWith("log."))
              .max(Comparator.comparingLong(file -> file.toFile().lastModified()));
      return last.isPresent() && Files.readString(last.get(), ISO_8859_1).contains(ZNODE)
          ? last
          : Optional.empty();
    }
  }
}
