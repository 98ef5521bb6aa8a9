package tidemark.it.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tidemark.it.fixture.Commands.finish;
import static tidemark.it.fixture.Replication.TIMEOUT;
import static tidemark.it.fixture.Replication.eventually;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Frame;
import tidemark.core.log.VersionException;
import tidemark.core.log.VersionedFormat;
import tidemark.it.fixture.Replication;
import tidemark.it.fixture.Servers;
import tidemark.it.fixture.SideBySide;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.node.Json;
import tidemark.node.base.security.CertificateFolder;
import tidemark.node.base.security.TlsIdentity;

/** A format that is too new to be read is refused with a clear error, and is left unchanged. */
class OtherReleasesTest {
  private static final byte[] FROM_THE_FUTURE = new ByteWriter(8).int8(99).int8('?').withChecksum();
  private static final String NEWER = "is from a newer release of Tidemark";

  @Test
  void aFrameIsSaidToBeOfAnotherReleaseOnlyIfItIsIntact() {
    byte[] damaged = FROM_THE_FUTURE.clone();
    damaged[1]++;

    assertThatThrownBy(() -> Frame.decode(FROM_THE_FUTURE))
        .isInstanceOf(VersionException.class)
        .hasMessageContainingAll(NEWER, "frame format is 99");
    assertThatThrownBy(() -> Frame.decode(damaged)).hasMessageContaining("checksum");
  }

  @Test
  void whatWasWrittenBeforeTheFirstReleaseIsRefused() {
    assertThat(VersionedFormat.values())
        .allSatisfy(format -> assertThat(format.refusal("it", 4)).isPresent());
  }

  @SideBySide
  @Test
  void onTheWireAndOnEveryDisk() throws IOException, GeneralSecurityException {
    try (Replication replication = Replication.of("CREATE TABLE t (k int PRIMARY KEY)")) {
      replication.catchUp();
      Path folder = replication.cluster().dataFolder("run");
      assertRefusedOnTheWireBothWays(replication, folder);

      String format = Files.readString(folder.resolve("format"));
      Files.writeString(folder.resolve("format"), "99\n");
      assertStartRefused(replication, 2, "folder format is 99");
      Files.writeString(folder.resolve("format"), format);

      replication.replica().execute("UPDATE tidemark_data.setup SET format = 99");
      assertStartRefused(replication, 1, "layout format is 99");
      replication
          .replica()
          .execute("UPDATE tidemark_data.setup SET format = " + VersionedFormat.LAYOUT.written());

      // A field that a release does not know is no reason to refuse.
      String change =
          "UPDATE tidemark_data.setup SET setup = setup::jsonb || '{\"format\": %d, \"novelty\": 1}'";
      replication.replica().execute(change.formatted(99));
      assertStartRefused(replication, 2, "state format is 99");
      replication.replica().execute(change.formatted(VersionedFormat.STATE.written()));

      replication.run().restart();
      replication.assertSameAfter("INSERT INTO t VALUES (1)");
    }
  }

  /** The server of another release is a single one, a head, and a copy behind a head. */
  @SideBySide
  @ParameterizedTest
  @CsvSource({"0, 0, setup", "1, 0, head", "1, 1, setup"})
  void aPromotionReadsNoOtherLayout(int heads, int server, String record) {
    Database source = Servers.newDatabase();
    source.execute("CREATE TABLE t (k int PRIMARY KEY)");
    try (Site site = Site.start(new Site.Layout(1, 1, heads, false), Site::smallServer);
        Replication replication = Replication.between(source, site, cluster -> cluster)) {
      replication.assertSame();
      replication.run().kill();
      Database other = site.servers().get(server).database();
      other.execute(
          "SET default_transaction_read_only = off",
          "UPDATE tidemark_data.%s SET format = 99".formatted(record));

      String only = "--replica=" + replication.replica().uri();
      assertRefuses(
          replication.cluster().command("promote", "--source-lost", "--yes", only),
          1,
          "layout format is 99");
      assertThat(other.value("SELECT to_regclass('tidemark.promotion') IS NULL")).isEqualTo("t");
    }
  }

  /** Leaves Tidemark stopped. */
  private static void assertRefusedOnTheWireBothWays(Replication replication, Path folder)
      throws IOException, GeneralSecurityException {
    int port =
        Json.read(Files.readString(folder.resolve("run.json")), JsonNode.class).get("port").asInt();
    CertificateFolder certificates = new CertificateFolder(folder.resolve("own-certs"));
    TlsIdentity member = new TlsIdentity(certificates, certificates.operator());
    try (Socket socket = member.secure(new Socket(InetAddress.getLoopbackAddress(), port), false)) {
      sendFromTheFuture(socket);
      assertThat(receive(socket)[0]).isEqualTo((byte) VersionedFormat.MESSAGE.written());
    }
    eventually(() -> assertThat(replication.run().log()).contains(NEWER, "message format is 99"));
    replication.run().stop();

    try (ServerSocket gate = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      gate.setSoTimeout((int) TIMEOUT.toMillis());
      ChildProcess status = replication.cluster().command("status");
      try (Socket socket = member.secure(gate.accept(), true)) {
        receive(socket);
        sendFromTheFuture(socket);
        assertRefuses(status, 1, "message format is 99");
      }
    }
  }

  private static void assertStartRefused(Replication replication, int exitCode, String detail) {
    replication.run().restart();
    assertRefuses(replication.run(), exitCode, detail);
  }

  private static void assertRefuses(ChildProcess command, int exitCode, String detail) {
    assertThat(finish(command, exitCode))
        .contains(NEWER, detail, "upgrading.md")
        .doesNotContain("Exception");
  }

  private static void sendFromTheFuture(Socket socket) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(FROM_THE_FUTURE.length);
    out.write(FROM_THE_FUTURE);
  }

  private static byte[] receive(Socket socket) throws IOException {
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }
}
