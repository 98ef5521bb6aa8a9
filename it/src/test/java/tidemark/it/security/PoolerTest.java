package tidemark.it.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.SQLException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import tidemark.it.fixture.Servers;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;

class PoolerTest {
  /** Readers are evicted, and waits explained, by that number. */
  @Test
  void aSessionKnowsItsBackendThoughAPoolerNamesAnother() throws IOException, SQLException {
    tidemark.lab.rig.Database server = Servers.newDatabase();
    try (Scope scope = new Scope()) {
      ServerSocket pooler = scope.own(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      Socket back = scope.own(new Socket(server.host(), server.port()));
      scope.spawn("pooler", () -> passOn(scope, scope.own(pooler.accept()), back));
      String uri = new tidemark.lab.rig.Database(pooler.getLocalPort(), server.name()).uri();

      Session session =
          Database.replica(DatabaseUri.parse(uri + "?sslmode=disable")).open(scope, "test");

      assertThat(session.guardedBy().backendPid())
          .isEqualTo(session.number("SELECT pg_backend_pid()"));
    }
  }

  /** Makes up the message {@code BackendKeyData}, as PgBouncer does. */
  private static void passOn(Scope scope, Socket front, Socket back) throws IOException {
    scope.spawn("requests", () -> front.getInputStream().transferTo(back.getOutputStream()));
    DataInputStream in = new DataInputStream(back.getInputStream());
    DataOutputStream out = new DataOutputStream(front.getOutputStream());
    for (int type = in.read(); type >= 0; type = in.read()) {
      byte[] body = in.readNBytes(in.readInt() - 4);
      if (type == 'K') {
        Arrays.fill(body, (byte) 1);
      }
      out.write(type);
      out.writeInt(body.length + 4);
      out.write(body);
    }
  }
}
