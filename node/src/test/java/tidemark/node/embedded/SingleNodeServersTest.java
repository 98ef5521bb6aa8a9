package tidemark.node.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.WriteFlag;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.util.ByteBufList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.zookeeper.EmbeddedZooKeeper;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.io.queue.QueueClient;
import tidemark.node.role.PortBlock;
import tidemark.node.role.queue.QueueServer;

/** The patches that show only when ZooKeeper and a bookie are started as a node starts them. */
@Timeout(120)
class SingleNodeServersTest {
  private static final long LEDGER = 7;

  private static final String CLUSTER =
      """
      source = "postgresql://source/db"
      replica = "postgresql://replica/db"
      [nodes.only]
      port = %d
      roles = ["coordination", "queue", "capture", "gate", "apply"]
      """;

  private final Scope scope = new Scope();
  @TempDir private Path folder;
  private Config config;
  private NodeConfig self;

  @BeforeEach
  void configure() throws IOException {
    String text = CLUSTER.formatted(scope.own(PortBlock.claim()).first());
    Path file = Files.writeString(folder.toRealPath().resolve("cluster.toml"), text);
    config = ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
    self = config.member("only");
  }

  @AfterEach
  void stop() {
    scope.close();
  }

  /** Neither server starts again if a power loss takes these. */
  @Test
  void theFirstSnapshotAndTheCookiesAreSyncedBeforeTheBookieListens() throws Exception {
    Path events = folder.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      startBoth();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.getString("path") != null)
        .map(event -> self.dataDir().relativize(Path.of(event.getString("path"))).toString())
        .contains(
            "coordination/data/version-2/draft",
            "coordination/data/version-2",
            "queue/journal/current/VERSION",
            "queue/ledgers/current/VERSION");
  }

  @Test
  void aFirstStartThatWasCutShortInACookieCanBeRepeated() throws Exception {
    Path journal = Files.createDirectories(self.dataDir().resolve("queue/journal/current"));
    Files.createFile(journal.resolve("VERSION"));

    startBoth();

    assertThat(journal.resolve("VERSION")).isNotEmptyFile();
  }

  @Test
  void aBatchIsReceivedIntoMemoryThatTheGarbageCollectorFrees() throws Exception {
    LedgerClient ledgers = startBoth();
    BookieId bookie = BookieId.parse(QueueClient.bookieId(config, self));
    CompletableFuture<Integer> added = new CompletableFuture<>();
    ledgers
        .bookies()
        .addEntry(
            bookie,
            LEDGER,
            LedgerClient.key(),
            0,
            LedgerClient.digest(LEDGER)
                .computeDigestAndPackageForSending(
                    0, -1, 8, Unpooled.copyLong(1), LedgerClient.key(), BookieProtocol.FLAG_NONE),
            (code, ledger, entry, address, context) -> added.complete(code),
            null,
            BookieProtocol.FLAG_NONE,
            false,
            WriteFlag.NONE);
    assertThat(added.get()).isEqualTo(BKException.Code.OK);

    CompletableFuture<ByteBufList> read = new CompletableFuture<>();
    ledgers
        .bookies()
        .batchReadEntries(
            bookie,
            LEDGER,
            0,
            1,
            1000,
            (code, ledger, first, entries, context) -> read.complete(entries),
            null,
            BookieProtocol.FLAG_NONE);

    assertThat(read.get().getBuffer(0).isDirect()).isFalse();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void noUnpackedLibraryIsLeftInTheTemporaryDirectory() throws Exception {
    startBoth();

    assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
        .filteredOn(
            mapping -> mapping.contains("librocksdbjni") || mapping.contains("libnative-io"))
        .isNotEmpty()
        .allMatch(mapping -> mapping.endsWith("(deleted)"));
  }

  @Test
  void zooKeeperComesBackAfterAFailedWrite() throws Exception {
    EmbeddedZooKeeper.start(scope, config, self);
    Path obstacle =
        Files.createDirectory(self.dataDir().resolve("coordination/data/version-2/log.1"));
    try (ZooKeeperSession firstWriter = new ZooKeeperSession(config)) {
      await(() -> !isListening(self.coordinationPort()));
    }

    Files.delete(obstacle);

    await(() -> isListening(self.coordinationPort()));
    scope.own(new ZooKeeperSession(config)).write("/probe", "written");
  }

  private LedgerClient startBoth() throws Exception {
    EmbeddedZooKeeper.start(scope, config, self);
    LedgerClient ledgers =
        scope.own(new LedgerClient(config, scope.own(new ZooKeeperSession(config))));
    scope.own(new Scope()).spawn("queue", new QueueServer(config, self, ledgers)::run);
    await(() -> isListening(self.queuePort()));
    return ledgers;
  }

  private boolean isListening(int port) {
    try (Socket probe = new Socket(self.host(), port)) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
