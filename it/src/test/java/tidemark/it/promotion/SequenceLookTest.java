package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import tidemark.core.capture.SequenceLeaps.Seen;
import tidemark.core.capture.WalActivity.Stretch;
import tidemark.core.log.Lsn;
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
      look.take(Stretch.UNKNOWN);
      source.execute("SELECT setval('s2100', 1002100)");

      for (int i = 0; i < 3; i++) {
        FLUSHES.set(0);
        assertThat(look.take(Stretch.UNKNOWN).sequences().stream().mapToLong(Seen::value).sum())
            .isEqualTo(2100 * 2101 / 2 + 1_000_000);
        assertThat(FLUSHES).hasValue(1);
      }

      // A failure amid the script leaves the session usable.
      try (OpenTransaction altering =
          OpenTransaction.on(source, "BEGIN; ALTER SEQUENCE s1500 CACHE 2")) {
        assertThat(look.take(Stretch.UNKNOWN).sequences())
            .filteredOn(seen -> seen.kind() != Kind.KNOWN)
            .map(seen -> source.value("SELECT %d::regclass".formatted(seen.id())))
            .containsExactly("s1500");
      }
    }
  }

  @Test
  void ofManySequencesOnlyThoseThatTheWalNamesAreRead() throws SQLException {
    Database source = Servers.newDatabase();
    source.execute(
        """
        DO $$ BEGIN FOR n IN 1..1500 LOOP
          EXECUTE format('CREATE SEQUENCE s%s', n); PERFORM setval('s' || n, n);
        END LOOP; END $$; CREATE UNLOGGED SEQUENCE quiet
        """);
    try (Connection connection = source.connect()) {
      Session session = new Session(connection);
      session.execute("SET lock_timeout = '50ms'");
      // It runs in the transaction that has read the last sequences, and so has their locks.
      String locks = "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid()";
      AtomicInteger locked = new AtomicInteger();
      SequenceLook look = new SequenceLook(session, locks, row -> locked.set(row.getInt(1)));
      Lsn first = look.take(Stretch.UNKNOWN).flushed();

      source.execute("SELECT setval('s700', 1000000), setval('quiet', 5)");
      Set<Integer> moved = Set.of(Integer.valueOf(source.value("SELECT 's700'::regclass::int4")));
      SequenceLook.Result some = look.take(new Stretch(Lsn.ZERO, true, moved, Set.of()));
      assertThat(some.flushed()).as("it holds only as far as the WAL is known").isEqualTo(first);
      assertThat(some.sequences()).containsExactlyInAnyOrderElementsOf(all(source));
      assertThat(locked.get()).isLessThan(550);

      // A transaction's sequences are found once it is visible, though it is named only before.
      try (OpenTransaction defining =
          OpenTransaction.on(
              source,
              "BEGIN; CREATE SEQUENCE later; SELECT setval('later', 9); DROP SEQUENCE s2; ALTER SEQUENCE s3 CACHE 7 RESTART 88")) {
        int xid =
            Integer.parseInt(
                source.value(
                    "SELECT backend_xid FROM pg_stat_activity WHERE query ~ '^BEGIN|CACHE 7' AND datname = current_database() AND backend_xid IS NOT NULL"));
        look.take(new Stretch(Lsn.ZERO, true, Set.of(), Set.of(xid)));
        defining.execute("COMMIT");
      }
      assertThat(look.take(new Stretch(Lsn.ZERO, true, Set.of(), Set.of())).sequences())
          .containsExactlyInAnyOrderElementsOf(all(source));

      // These leave the WAL with no change to pg_sequence: some before a full look, some after.
      String each =
          "DO $$ BEGIN FOR n IN %d..1500 BY 100 LOOP EXECUTE format('%s', n); END LOOP; END $$";
      for (int from : List.of(10, 20)) {
        source.execute(each.formatted(from, "ALTER SEQUENCE s%s SET UNLOGGED"));
        int definer = Integer.parseInt(source.value("SELECT pg_current_xact_id()::xid"));
        look.take(
            from == 10 ? Stretch.UNKNOWN : new Stretch(Lsn.ZERO, true, Set.of(), Set.of(definer)));
        source.execute(each.formatted(from, "SELECT setval(''s%s'', 5000000)"));
        assertThat(look.take(new Stretch(Lsn.ZERO, true, Set.of(), Set.of())).sequences())
            .containsExactlyInAnyOrderElementsOf(all(source));
      }
    }
  }

  /** A look reads at most 500 in turn, and lists the unreadable ones again once a second. */
  @Test
  void aGrantAmongManySequencesIsNoticedWithinASecond() throws SQLException, InterruptedException {
    Database source = Servers.newDatabase();
    source.execute(
        """
        CREATE ROLE looker; DO $$ BEGIN FOR n IN 1..700 LOOP
          EXECUTE format('CREATE SEQUENCE s%s', n); PERFORM setval('s' || n, n);
        END LOOP; END $$
        """);
    Stretch quiet = new Stretch(Lsn.ZERO, true, Set.of(), Set.of());
    try (Connection connection = source.connect()) {
      Session session = new Session(connection);
      session.execute("SET ROLE looker");
      SequenceLook look = new SequenceLook(session, "SELECT", row -> {});
      look.take(Stretch.UNKNOWN);
      assertThat(look.take(quiet).sequences()).noneMatch(seen -> seen.kind() == Kind.KNOWN);

      source.execute("GRANT SELECT ON ALL SEQUENCES IN SCHEMA public TO looker");
      Thread.sleep(1100);

      assertThat(look.take(quiet).sequences()).containsExactlyInAnyOrderElementsOf(all(source));
    }
  }

  private static List<Seen> all(Database source) throws SQLException {
    try (Connection connection = source.connect()) {
      SequenceLook look = new SequenceLook(new Session(connection), "SELECT", row -> {});
      return look.take(Stretch.UNKNOWN).sequences();
    }
  }
}
