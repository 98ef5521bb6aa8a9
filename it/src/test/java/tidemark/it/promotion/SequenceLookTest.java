package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import tidemark.core.capture.SequenceLeaps.Seen;
import tidemark.core.schema.SequenceMark.Kind;
import tidemark.it.fixture.OpenTransaction;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.sequence.SequenceLook;

/** Every commit waits for a look, so a look has one round trip however many sequences there are. */
class SequenceLookTest {
  private static final AtomicInteger FLUSHES = new AtomicInteger();

  /** The driver flushes whenever it is about to wait for the server. */
  public static final class CountingSockets extends SocketFactory {
    @Override
    public Socket createSocket() {
      return new Socket() {
        @Override
        public OutputStream getOutputStream() throws IOException {
          return new FilterOutputStream(super.getOutputStream()) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              out.write(bytes, offset, length);
            }

            @Override
            public void flush() {
              FLUSHES.incrementAndGet();
            }
          };
        }
      };
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void thousandsOfSequencesTakeOneRoundTrip() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        """
        DO $$ BEGIN FOR n IN 1..2100 LOOP
          EXECUTE format('CREATE UNLOGGED SEQUENCE s%s', n); PERFORM setval('s' || n, n); COMMIT;
        END LOOP; END $$
        """);
    Properties properties = new Properties();
    properties.put("socketFactory", CountingSockets.class.getName());
    properties.put("prepareThreshold", "1");
    properties.put("options", "-c lock_timeout=50ms");
    try (Connection connection = source.connect(properties)) {
      SequenceLook look = new SequenceLook(new Session(connection), "SELECT", row -> {});
      look.take();
      source.execute("SELECT setval('s2100', 1002100)");

      for (int i = 0; i < 3; i++) {
        FLUSHES.set(0);
        assertThat(look.take().sequences().stream().mapToLong(Seen::value).sum())
            .isEqualTo(2100 * 2101 / 2 + 1_000_000);
        assertThat(FLUSHES).hasValue(1);
      }

      // A failure amid the script leaves the session usable.
      try (OpenTransaction altering =
          OpenTransaction.on(source, "BEGIN; ALTER SEQUENCE s1500 CACHE 2")) {
        assertThat(look.take().sequences())
            .filteredOn(seen -> seen.kind() != Kind.KNOWN)
            .map(seen -> source.value("SELECT %d::regclass".formatted(seen.id())))
            .containsExactly("s1500");
      }
    }
  }
}
