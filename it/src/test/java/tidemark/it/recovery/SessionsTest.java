package tidemark.it.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.Map;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.AbortableSockets;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

/** What keeps any of Tidemark's sessions from waiting without end. */
class SessionsTest {
  @Test
  void aSessionKeepsTheTimeoutThatItWasOpenedWith() throws SQLException {
    try (Scope scope = new Scope()) {
      Session session = open(scope, Map.of("socketTimeout", "600"));
      assertThat(session.connection().getNetworkTimeout()).isEqualTo(600_000);
      assertThat(open(scope, Map.of()).connection().getNetworkTimeout()).isZero();
    }
  }

  @Test
  void aMachineThatHasForgottenAConnectionIsAskedWithinSeconds() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket server = new ServerSocket(0, 1, loopback);
        Socket socket = new AbortableSockets().createSocket()) {
      socket.connect(new InetSocketAddress(loopback, server.getLocalPort()));
      int idle = socket.getOption(ExtendedSocketOptions.TCP_KEEPIDLE);
      int probing =
          socket.getOption(ExtendedSocketOptions.TCP_KEEPINTERVAL)
              * socket.getOption(ExtendedSocketOptions.TCP_KEEPCOUNT);
      assertThat(idle).isLessThanOrEqualTo(5);
      assertThat(idle + probing).isLessThanOrEqualTo(30);
    }
  }

  @Test
  void rowsThatRaiseNoticesLeaveNothingToReadOrToKeep() throws IOException, SQLException {
    try (Scope scope = new Scope()) {
      Session session = open(scope, Map.of());
      session.execute("CREATE TABLE public.alerts (terms tsquery)");
      byte[] rows = "\n".repeat(100).getBytes(UTF_8);
      session.copy().copyIn("COPY public.alerts FROM STDIN", new ByteArrayInputStream(rows));
      assertThat((Object) session.connection().getWarnings()).isNull();
    }
  }

  private static Session open(Scope scope, Map<String, String> settings) throws SQLException {
    return Database.replica(DatabaseUri.parse(Servers.newDatabase().uri()))
        .open(scope, "test", settings);
  }
}
