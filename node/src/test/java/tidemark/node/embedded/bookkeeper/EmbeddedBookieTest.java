package tidemark.node.embedded.bookkeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Sets;
import com.google.common.net.InetAddresses;
import io.netty.buffer.Unpooled;
import java.io.File;
import java.io.RandomAccessFile;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.BookieResources;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.meta.MetadataDrivers;
import org.apache.bookkeeper.meta.NullMetadataBookieDriver;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.bookkeeper.versioning.Versioned;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.node.base.task.Scope;
import tidemark.node.io.queue.LedgerClient;

@Timeout(120)
class EmbeddedBookieTest {
  private static final long LEDGER = 7;

  private static Optional<Versioned<byte[]>> cookie = Optional.empty();

  @TempDir private Path folder;

  private int port;

  @BeforeEach
  void forgetTheLastBookie() {
    cookie = Optional.empty();
  }

  @Test
  void thePortOpensOnlyOnceTheBookieHasStarted() throws Exception {
    try (Scope scope = new Scope()) {
      EmbeddedBookie server = open(scope);
      assertThatIOException()
          .isThrownBy(() -> new Socket(InetAddresses.forString("127.0.0.1"), port).close());

      server.start(LedgerClient.key());
      new Socket(InetAddresses.forString("127.0.0.1"), port).close();
    }
  }

  @Test
  void aBookieThatIsInterruptedWhileItBindsGivesItsPortUp() throws Exception {
    Thread starting = Thread.currentThread();
    ServerConfiguration interrupting =
        new ServerConfiguration() {
          /** BookKeeper asks for this just before it binds. */
          @Override
          public int getServerSockLinger() {
            starting.interrupt();
            return super.getServerSockLinger();
          }
        };
    try (Scope scope = new Scope()) {
      try {
        open(scope, interrupting).start(LedgerClient.key());
      } finally {
        assertThat(Thread.interrupted()).isTrue();
      }
    }

    assertThatIOException()
        .isThrownBy(() -> new Socket(InetAddresses.forString("127.0.0.1"), port).close());
  }

  /** A thread that was left over could discard the journal of the next bookie in this process. */
  @Test
  void aBookieThatFailsToStartLeavesNoThreadBehind() throws Exception {
    try (Scope scope = new Scope()) {
      Bookie bookie = start(scope);
      add(bookie, LEDGER);
      bookie.getLedgerStorage().flush();
    }
    try (var journals = Files.newDirectoryStream(folder.resolve("journal/current"), "*.txn")) {
      for (Path journal : journals) {
        Files.delete(journal);
      }
    }
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (Scope scope = new Scope()) {
      assertThatIOException().isThrownBy(() -> start(scope));
    }

    for (Thread thread : Sets.difference(Thread.getAllStackTraces().keySet(), before)) {
      thread.join(10_000);
      assertThat(thread.isAlive()).as(thread.getName()).isFalse();
    }
  }

  /**
   * The journal ends inside a new ledger's key, and the rest of the file is the zeros ahead of it.
   */
  @ParameterizedTest
  @CsvSource({"0, false", "12, false", "12, true"})
  void aTornMasterKeyIsRepaired(int keyBytesWritten, boolean indexed) throws Exception {
    try (Scope scope = new Scope()) {
      Bookie bookie = start(scope);
      if (indexed) {
        bookie.getLedgerStorage().setMasterKey(LEDGER, LedgerClient.key());
        add(bookie, LEDGER + 1);
        bookie.getLedgerStorage().flush();
      }
    }
    appendTornKey(keyBytesWritten);

    try (Scope scope = new Scope()) {
      Bookie bookie = start(scope);

      assertThat(add(bookie, LEDGER)).isZero();
      assertThat(bookie.fenceLedger(LEDGER, LedgerClient.key()).get()).isTrue();
    }
  }

  private static int add(Bookie bookie, long ledger) throws Exception {
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    bookie.addEntry(
        Unpooled.buffer().writeLong(ledger).writeLong(0).writeLong(-1).writeZero(40),
        false,
        (code, same, entry, address, context) -> answer.complete(code),
        null,
        LedgerClient.key());
    return answer.get();
  }

  private void appendTornKey(int keyBytesWritten) throws Exception {
    ByteBuffer record = ByteBuffer.allocate(44).putInt(40).putLong(LEDGER);
    record.putLong(BookieImpl.METAENTRY_ID_LEDGER_KEY).putInt(20).put(LedgerClient.key());
    File journals = folder.resolve("journal/current").toFile();
    long last = Collections.max(Journal.listJournalIds(journals, any -> true));
    byte[] header = new byte[512];
    try (var file =
        new RandomAccessFile(new File(journals, Long.toHexString(last) + ".txn"), "r")) {
      file.readFully(header);
    }
    try (var file =
        new RandomAccessFile(new File(journals, Long.toHexString(last + 1) + ".txn"), "rw")) {
      file.write(header);
      file.write(Arrays.copyOf(record.array(), 20 + keyBytesWritten));
      file.setLength(4096);
    }
  }

  private Bookie start(Scope scope) throws Exception {
    EmbeddedBookie server = open(scope);
    server.start(LedgerClient.key());
    return server.bookie();
  }

  private EmbeddedBookie open(Scope scope) throws Exception {
    return open(scope, new ServerConfiguration());
  }

  private EmbeddedBookie open(Scope scope, ServerConfiguration settings) throws Exception {
    MetadataDrivers.registerBookieDriver("standalone", Standalone.class, true);
    settings.setBookieId("test");
    settings.setMetadataServiceUri("standalone://none/ledgers");
    try (ServerSocket free = new ServerSocket(0)) {
      port = free.getLocalPort();
    }
    settings.setAdvertisedAddress("127.0.0.1").setBookiePort(port);
    settings.setAllowLoopback(true).setListeningInterface("default");
    settings.setDiskUsageThreshold(0.999f).setDiskUsageWarnThreshold(0.999f);
    settings.setJournalDirName(folder.resolve("journal").toString());
    settings.setLedgerDirNames(new String[] {folder.resolve("ledgers").toString()});
    settings.setProperty(DbLedgerStorage.WRITE_CACHE_MAX_SIZE_MB, 2);
    settings.setProperty(DbLedgerStorage.READ_AHEAD_CACHE_MAX_SIZE_MB, 2);
    return new EmbeddedBookie(
        scope,
        settings,
        scope.own(BookieResources.createMetadataDriver(settings, NullStatsLogger.INSTANCE)),
        earlier -> false);
  }

  /** Stands in for coordination, of which a node on its own needs only its cookie back. */
  public static final class Standalone extends NullMetadataBookieDriver {
    @Override
    public RegistrationManager createRegistrationManager() {
      return new NullRegistrationManager() {
        @Override
        public Versioned<byte[]> readCookie(BookieId node) throws BookieException {
          return cookie.orElseThrow(() -> new BookieException.CookieNotFoundException("test"));
        }

        @Override
        public void writeCookie(BookieId node, Versioned<byte[]> written) {
          cookie = Optional.of(new Versioned<>(written.getValue(), new LongVersion(1)));
        }
      };
    }
  }
}
