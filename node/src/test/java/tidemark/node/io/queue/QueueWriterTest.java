package tidemark.node.io.queue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tidemark.core.log.DurableWatermark;
import tidemark.core.log.Frame;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueEnd;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.VersionedFormat;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.zookeeper.EmbeddedZooKeeper;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.role.PortBlock;
import tidemark.node.role.queue.QueueServer;

/** A queue that has a frame in its last ledger is taken over, on bookies with other settings. */
@Timeout(120)
class QueueWriterTest {
  private static final String CLUSTER =
      """
      source = "postgresql://source/db"
      replica = "postgresql://replica/db"
      nodes.a = { port = %d, roles = ["coordination", "queue"] }
      nodes.z = { port = %d, roles = ["capture", "gate", "apply"] }
      """;

  private static final String MORE_BOOKIES =
      """
      nodes.b = { port = %d, roles = ["queue"] }
      nodes.c = { port = %d, roles = ["queue"] }
      """;

  private final Scope scope = new Scope();
  private final String cluster = CLUSTER.formatted(ports(), ports());
  @TempDir private Path folder;
  private final AtomicReference<TimedLsn> furthest = new AtomicReference<>(TimedLsn.ZERO);
  private long attempt;

  @AfterEach
  void stop() {
    scope.close();
  }

  @Test
  void theLastLedgerIsTrimmedWhileTheDiskIsFull() throws Exception {
    long ledger = writeOneFrame();
    LedgerClient ledgers = startBookies(scope, config("queue.reserve = '1000000GB'"));
    await(() -> !ledgers.register().full().isEmpty());
    QueueWriter writer = takeOver(scope, ledgers);

    await(
        () -> {
          writer.trim(end -> true);
          return ledgers.describe(ledger).isEmpty();
        });

    append(writer);
    await(() -> writer.problem().orElse("").contains("the disk is full on a"));
    assertThat(ledgers.all()).as("no further ledger, which would free nothing").hasSize(1);
  }

  @Test
  void aLedgerOnOneBookieIsFencedOnceTheQueuesAreReplicated() throws Exception {
    writeOneFrame();
    LedgerClient ledgers = startBookies(scope, config(MORE_BOOKIES.formatted(ports(), ports())));

    QueueWriter writer = takeOver(scope, ledgers);

    assertThat(writer.end().frames()).isEqualTo(1);
    append(writer);
    await(() -> writer.end().frames() == 2);
  }

  @Test
  void aZooKeeperThatHasGoneBackGivesNoLedgerTheEntriesOfAnother() throws Exception {
    Config config = config("");
    Path coordination = config.member("a").dataDir().resolve("coordination");
    Path image = folder.resolve("image");
    try (Scope first = new Scope()) {
      EmbeddedZooKeeper.start(first, config, config.member("a"));
      LedgerClient ledgers = startBookies(first.own(new Scope()), config);
      await(() -> !ledgers.register().writable().isEmpty());
    }
    PathUtils.copyDirectory(coordination, image);
    long lost = writeOneFrame(config);
    PathUtils.deleteDirectory(coordination);
    Files.move(image, coordination);

    assertThat(writeOneFrame(config)).isNotEqualTo(lost);
  }

  @Test
  void aBookieWaitsForTheNewQueuesOfAZooKeeperThatHasLostItsDataAndThenServesThem()
      throws Exception {
    Config config = config("");
    long old = writeOneFrame(config);
    PathUtils.deleteDirectory(config.member("a").dataDir().resolve("coordination"));
    EmbeddedZooKeeper.start(scope, config, config.member("a"));
    LedgerClient ledgers = startBookies(scope, config);
    ledgers.connect();
    Thread.sleep(3000);
    assertThat(ledgers.register().all()).as("it would collect the old ledgers").isEmpty();

    setUpQueues(ledgers);
    QueueWriter writer = takeOver(scope, ledgers);
    append(writer);

    await(() -> writer.end().frames() == 1);
    assertThat(writer.segment().ledger()).isNotEqualTo(old);
  }

  @Test
  void aBookieThatRanWhileZooKeeperLostItsDataKeepsItsNewFramesAtItsNextStart() throws Exception {
    Config config = config("");
    EmbeddedZooKeeper.start(scope, config, config.member("a"));
    try (Scope first = new Scope()) {
      LedgerClient ledgers = startBookies(first, config);
      QueueWriter writer = takeOver(first, ledgers);
      append(writer);
      await(() -> writer.end().frames() == 1);
      ledgers.coordinator().deletePath("/ledgers/cookies/" + config.member("a").queueAddress());
      ledgers.coordinator().deletePath("/ledgers/INSTANCEID");
      setUpQueues(ledgers);
      first.own(new LedgerClient(config, ledgers.coordinator())).connect();
    }

    assertThat(takeOver(scope, startBookies(scope, config)).end().frames()).isEqualTo(1);
  }

  @Test
  void aReaderCanBeginAtTheEndOfAQueueWhoseLastFrameIsTrimmed() throws Exception {
    writeOneFrame();
    LedgerClient ledgers = startBookies(scope, config(""));
    QueueWriter writer = takeOver(scope, ledgers);
    QueueOffset boundary = writer.end();
    await(() -> writer.segment().firstFrame() == 1);
    writer.trim(end -> true);
    assertThat(writer.start()).isEqualTo(boundary);

    assertThat(new QueueReader(ledgers, 0).lastFrameBoundary(endOf(writer))).contains(boundary);

    // This fills the ledger, so the next one begins inside the body.
    writer.append(new Frame(0, 1, false, boundary, TimedLsn.ZERO, true, new byte[1 << 20]));
    await(() -> writer.segment().firstFrame() == 2);
    assertThat(new QueueReader(ledgers, 0).lastFrameBoundary(endOf(writer))).contains(boundary);
  }

  @Test
  void aQueueThatIsBehindTheOthersCatchesUpInTheReserveAndGoesNoFurther() throws Exception {
    writeOneFrame();
    long reserve = folder.toFile().getUsableSpace() / 2 * 3;
    LedgerClient ledgers =
        startBookies(scope, config("queue.reserve = '%dMB'".formatted(reserve >> 20)));
    await(() -> !ledgers.register().full().isEmpty());
    furthest.set(new TimedLsn(new Lsn(100), 0));
    QueueWriter writer = takeOver(scope, ledgers);

    for (int size : List.of(1, 100_000)) {
      long before = writer.end().frames();
      TimedLsn watermark = new TimedLsn(new Lsn(50 * before + 10), 0);
      writer.append(new Frame(0, 1, false, writer.end(), watermark, false, new byte[size]));
      await(() -> writer.end().frames() > before);
    }

    writer.append(new Frame(0, 1, false, writer.end(), TimedLsn.MAX, false, new byte[1]));
    await(() -> writer.problem().orElse("").contains("the disk is full on a"));
    assertThat(furthest.get().lsn()).isEqualTo(new Lsn(100));
  }

  /** RocksDB sets room aside at its first write. */
  @Test
  void aBookieWithOneFrameTakesLittleRoom() throws Exception {
    Config config = config("");
    EmbeddedZooKeeper.start(scope, config, config.member("a"));
    QueueWriter writer = takeOver(scope, startBookies(scope, config));
    append(writer);
    await(() -> writer.end().frames() == 1);
    Path index = config.member("a").dataDir().resolve("queue/ledgers/current/ledgers");
    await(
        () -> {
          try (Stream<Path> files = Files.list(index)) {
            return files.anyMatch(it -> it.toString().endsWith(".log") && it.toFile().length() > 0);
          }
        });

    Process usage = new ProcessBuilder("du", "-sm", index.toString()).start();
    String megabytes = new String(usage.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(Integer.parseInt(megabytes.split("\t", -1)[0])).isLessThan(10);
  }

  @Test
  void aBookieWithLittleRoomWritesSmallFiles() throws Exception {
    Config config = config("queue.reserve = '1000000GB'");
    EmbeddedZooKeeper.start(scope, config, config.member("a"));
    LedgerClient ledgers = startBookies(scope, config);
    await(() -> !ledgers.register().full().isEmpty());

    Path journals = config.member("a").dataDir().resolve("queue/journal/current");
    await(() -> PathUtils.sizeOfDirectory(journals) > 1 << 19);
    assertThat(PathUtils.sizeOfDirectory(journals)).isLessThan(4 << 20);
  }

  @Test
  void theQueuesOfASingleNodeOutliveItsGrowthAndShrinking() throws Exception {
    String alone =
        cluster
            .replaceAll("nodes.z.*", "")
            .replace("\"queue\"", "\"queue\", \"capture\", \"gate\", \"apply\"");
    Config first = read(alone);
    EmbeddedZooKeeper.start(scope, first, first.member("a"));

    long frames = 0;
    for (Config config : List.of(first, config(""), first)) {
      try (Scope run = new Scope()) {
        QueueWriter writer = takeOver(run, startBookies(run, config));
        assertThat(writer.end().frames()).isEqualTo(frames);
        append(writer);
        long expected = ++frames;
        await(() -> writer.end().frames() == expected);
      }
    }
  }

  @Test
  void aFrameThatIsDamagedOnTheOnlyBookieNamesTheRemedy() throws Exception {
    Config config = config("");
    EmbeddedZooKeeper.start(scope, config, config.member("a"));
    QueueEnd end;
    try (Scope first = new Scope()) {
      QueueWriter writer = takeOver(first, startBookies(first, config));
      writer.append(
          new Frame(
              0, 1, false, writer.end(), TimedLsn.ZERO, false, "needle".getBytes(ISO_8859_1)));
      await(() -> writer.end().frames() == 1);
      end = endOf(writer);
    }
    try (Stream<Path> files = Files.walk(config.member("a").dataDir().resolve("queue"))) {
      for (Path file : files.filter(it -> it.toString().matches(".*\\.(log|txn)")).toList()) {
        Files.writeString(
            file, Files.readString(file, ISO_8859_1).replace("needle", "neeele"), ISO_8859_1);
      }
    }
    LedgerClient ledgers = startBookies(scope, config);
    await(() -> !ledgers.register().writable().isEmpty());

    await(
        () ->
            new QueueReader(ledgers, 0)
                .read(0, end, 1)
                .handle(
                    (frames, failure) ->
                        Retry.reason(failure).contains("remove their data directories"))
                .get());
  }

  /** Returns its ledger, which is left open. */
  private long writeOneFrame() throws Exception {
    Config config = config("");
    EmbeddedZooKeeper.start(scope, config, config.member("a"));
    return writeOneFrameToZooKeeperOf(config);
  }

  /** The same, with a ZooKeeper server that runs only meanwhile. */
  private long writeOneFrame(Config config) throws Exception {
    try (Scope server = new Scope()) {
      EmbeddedZooKeeper.start(server, config, config.member("a"));
      return writeOneFrameToZooKeeperOf(config);
    }
  }

  private long writeOneFrameToZooKeeperOf(Config config) throws Exception {
    try (Scope first = new Scope()) {
      QueueWriter writer = takeOver(first, startBookies(first, config));
      append(writer);
      await(() -> writer.end().frames() == 1);
      return writer.segment().ledger();
    }
  }

  private static QueueEnd endOf(QueueWriter writer) {
    QueueOffset end = writer.end();
    return new QueueEnd(
        new DurableWatermark(end.frames(), end.bytes(), end.watermark()), writer.segment());
  }

  private static void setUpQueues(LedgerClient ledgers) throws Exception {
    ledgers.coordinator().write("/setup", Map.of("format", VersionedFormat.STATE.written()));
  }

  private static void append(QueueWriter writer) {
    writer.append(new Frame(0, 1, false, writer.end(), TimedLsn.ZERO, false, new byte[] {1}));
  }

  private static LedgerClient startBookies(Scope owner, Config config) {
    LedgerClient ledgers =
        owner.own(new LedgerClient(config, owner.own(new ZooKeeperSession(config))));
    for (NodeConfig node : config.membersWith(NodeConfig.Role.QUEUE)) {
      owner.own(new Scope()).spawn("queue", new QueueServer(config, node, ledgers)::run);
    }
    return ledgers;
  }

  private QueueWriter takeOver(Scope owner, LedgerClient ledgers) throws Exception {
    ScheduledExecutorService background = Executors.newSingleThreadScheduledExecutor();
    owner.own(background::shutdownNow);
    while (true) {
      QueueWriter.Shared shared =
          new QueueWriter.Shared(
              ledgers,
              new BookieHealthCheck(),
              ++attempt,
              background,
              frame -> {},
              owner::fail,
              1 << 20,
              new SpillArea(folder, 0),
              furthest);
      try {
        return owner.own(new QueueWriter(shared, 0, TimedLsn.ZERO, 1 << 20));
      } catch (IOException bookiesAreNotReady) {
        Thread.sleep(100);
      }
    }
  }

  private Config config(String more) throws IOException {
    return read(cluster + more);
  }

  private Config read(String text) throws IOException {
    Path file = Files.writeString(folder.resolve("cluster.toml"), text);
    return ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
  }

  private int ports() {
    return scope.own(PortBlock.claim()).first();
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }
}
