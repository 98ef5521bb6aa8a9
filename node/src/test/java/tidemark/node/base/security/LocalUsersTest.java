package tidemark.node.base.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LocalUsersTest {
  private static final String SETPRIV = "/usr/bin/setpriv";
  private static final int OWNER = 60001;
  private static final int STRANGER = 60002;

  @Test
  void aNodeInsideRootsCommandServesTheOwnerOfItsDataDirectory(@TempDir Path dataDir)
      throws IOException {
    assumeTrue(
        System.getProperty("user.name").equals("root") && Files.exists(Path.of(SETPRIV)),
        "only root can act as another user");
    Files.setAttribute(dataDir, "unix:uid", OWNER);
    LocalUsers users = LocalUsers.start(dataDir);

    assertThat(admits(users, OWNER)).isTrue();
    assertThat(admits(users, 0)).isTrue();
    assertThat(admits(users, STRANGER)).isFalse();
  }

  private static boolean admits(LocalUsers users, int user) throws IOException {
    try (ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String wait = "exec cat </dev/tcp/127.0.0.1/" + port.getLocalPort();
      Process client = new ProcessBuilder(SETPRIV, "--reuid=" + user, "bash", "-c", wait).start();
      try (Socket accepted = port.accept()) {
        return users
            .ask(accepted.getLocalSocketAddress(), accepted.getRemoteSocketAddress())
            .join();
      } finally {
        client.destroyForcibly();
      }
    }
  }
}
