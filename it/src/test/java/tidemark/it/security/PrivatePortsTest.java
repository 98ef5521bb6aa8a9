package tidemark.it.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Commands.finish;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Replication;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.io.cluster.Message;
import tidemark.node.io.cluster.ReplicatorIdentity;
import tidemark.node.role.DataDir;

/** With nothing set up, {@code run} serves only those who may read its data directory. */
class PrivatePortsTest {
  private static final int UNAUTHORIZED = 102;

  @Test
  void aClientWithoutItsCertificateIsServedAtNoPort() throws IOException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)")) {
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
      Path folder = replication.cluster().dataFolder("run");
      Config config = DataDir.readLastRun(folder);
      NodeConfig run = config.members().get(0);
      for (String role : List.of("queue", "coordination")) {
        assertThat(
                PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(role))))
            .as("a data directory that the operator has made may be open to all")
            .isEqualTo("rwx------");
      }

      try (Socket bookie = RawClient.connect(run.queuePort())) {
        byte[] readEntry = ByteBuffer.allocate(20).putInt(0x02020000).array();
        bookie.getOutputStream().write(RawClient.framed(readEntry));
        assertThat(ByteBuffer.wrap(RawClient.frame(bookie)).getInt(4)).isEqualTo(UNAUTHORIZED);
      }
      byte[] status =
          Bytes.concat(
              RawClient.framed(ReplicatorIdentity.of(config).introduction().encode()),
              RawClient.framed(new Message.StatusRequest().encode()));
      assertThat(RawClient.PLAIN.ask(run.port(), status)).doesNotContain("consistent_lsn");
      assertThat(RawClient.PLAIN.ask(run.coordinationPort(), "srvr\n".getBytes(US_ASCII)))
          .doesNotContain("Mode:");
      finish(replication.cluster().command("status"), 0);

      replication.run().kill();
      Files.writeString(config.tls().orElseThrow().resolve("ca.key"), "damaged");
      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (2)");
    }
  }
}
