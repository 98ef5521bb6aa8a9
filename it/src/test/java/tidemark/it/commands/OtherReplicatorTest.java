package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Commands.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Commands;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.LocalCluster;
import tidemark.lab.rig.Scratch;
import tidemark.node.Json;

/** Another replicator is running on the ports of one that is stopped. */
class OtherReplicatorTest {
  private static final String TABLE = "CREATE TABLE t (k int PRIMARY KEY)";

  @Test
  void neitherCommandsNorNodesTakeItForTheirOwn() throws IOException {
    try (Replication other = Replication.of(TABLE);
        Replication own = Replication.of(TABLE)) {
      LocalCluster cluster = own.cluster();
      other.catchUp();
      own.catchUp();
      own.run().stop();
      int taken = port(other);
      Files.writeString(
          runFile(own),
          Files.readString(runFile(own)).replace("\"port\":" + port(own), "\"port\":" + taken));
      assertThat(port(own)).isEqualTo(taken);

      JsonNode status = json(finish(cluster.command("status", "--json"), 1));
      assertThat(status.path("state").asText()).isEqualTo("down");
      assertThat(finish(cluster.command("pause"), 1)).contains("has to be running");
      other.source().execute("INSERT INTO t VALUES (1)");
      other.catchUp();

      // A cluster without TLS has no certificates to tell it from another.
      Database third = Servers.newDatabase();
      third.execute(TABLE);
      ClusterShape alone = ClusterShape.parse("coordination+queue+capture+gate+apply");
      try (Replication plain =
          Replication.between(third, Servers.newDatabase(), usual -> usual.shape(alone))) {
        plain.catchUp();
        assertNodeRefusesPeerAt(plain.cluster().config().members().get(0).port(), own);
      }

      own.source().execute("INSERT INTO t VALUES (2)");
      assertThat(finish(cluster.command("promote", "--yes"), 0)).contains("the stopped node");
      assertThat(own.replica().rows("TABLE t")).containsExactly("2");
    }
  }

  private static void assertNodeRefusesPeerAt(int port, Replication own) throws IOException {
    try (Scratch scratch = Scratch.create("node")) {
      Path file = scratch.folder().resolve("cluster.toml");
      Files.writeString(
          file,
          """
          source = "%s"
          replica = "%s"
          nodes.peer = { port = %d, roles = ["coordination", "queue", "capture", "gate"] }
          nodes.worker = { port = %d, roles = ["apply"] }
          """
              .formatted(own.source().uri(), own.replica().uri(), port, scratch.reservePorts()));
      List<String> node = List.of("node", "--config=" + file, "--name=worker");
      assertThat(finish(Commands.start(scratch, "worker", node), 2))
          .contains("another Tidemark has the address of node peer");
      assertThat(finish(Commands.start(scratch, "pause", List.of("pause", "--config=" + file)), 1))
          .contains("has to be running");
    }
  }

  private static int port(Replication replication) throws IOException {
    return Json.read(Files.readString(runFile(replication)), JsonNode.class).get("port").asInt();
  }

  private static Path runFile(Replication replication) {
    return replication.cluster().dataFolder("run").resolve("run.json");
  }
}
