package tidemark.node.embedded.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.jute.BinaryOutputArchive;
import org.apache.jute.OutputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.SyncRequestProcessor;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigFile;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.DiskProof;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.role.PortBlock;

/** A ZooKeeper server whose disk is full for a moment. */
@Timeout(120)
class FailedWriteTest {
  private final Scope scope = new Scope();
  private final List<String> acknowledged = new ArrayList<>();
  @TempDir private Path folder;

  @AfterEach
  void stop() {
    scope.close();
  }

  /** A record begins with 8 bytes of checksum and 4 of length. */
  @ParameterizedTest
  @CsvSource({"1, 4", "3, 40"})
  void allThatWasAcknowledgedOutlivesAWriteThatWasCutShort(int members, int room) throws Exception {
    Config config = cluster(members);
    try (Scope servers = start(config)) {
      for (NodeConfig member : config.membersWith(NodeConfig.Role.COORDINATION)) {
        CompletableFuture<Void> failed = new CompletableFuture<>();
        do {
          write(config);
        } while (!cutNextWriteShort(member, room, failed));
        while (!failed.isDone()) {
          write(config);
        }
        do {
          write(config);
        } while (runningLog(member).isEmpty());
      }
      write(config);
    }

    scope.own(start(config));
    write(config);

    ZooKeeperSession session = scope.own(new ZooKeeperSession(config));
    for (String path : acknowledged) {
      assertThat(session.read(path, String.class)).as(path).contains("written");
    }
  }

  @Test
  void aLogThatEndsInItsHeaderDoesNotPreventTheNextStart() throws Exception {
    Config config = cluster(1);
    try (Scope server = start(config)) {
      write(config);
    }
    Path files = config.member("n0").dataDir().resolve("coordination/data/version-2");
    Files.writeString(files.resolve("log.ffff"), "ZKLG");

    scope.own(start(config));

    assertThat(scope.own(new ZooKeeperSession(config)).read(acknowledged.get(0), String.class))
        .contains("written");
  }

  /** Or a power loss takes its last record, and leaves a gap before the next log's first. */
  @Test
  void aLogThatTheLastServerDidNotSyncIsSyncedBeforeItIsRead() throws Exception {
    Path log = Files.createDirectory(folder.resolve("version-2")).resolve("log.1");
    Files.write(log, new byte[64]);
    Path events = folder.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      new FailStopFiles(folder.toFile(), folder.toFile()).release();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .filteredOn(event -> event.hasField("path"))
        .map(event -> event.getString("path"))
        .contains(log.toString());
  }

  @Test
  void aSnapshotThatFailsDoesNotReplaceTheWholeOne() throws Exception {
    RecoveringQuorumPeer peer = new RecoveringQuorumPeer(new CompletableFuture<>(), DiskProof.NONE);
    peer.setTxnFactory(new FileTxnSnapLog(folder.toFile(), folder.toFile()));
    FileTxnSnapLog files = peer.getTxnFactory();
    Path snapshot = files.save(new DataTree(), new ConcurrentHashMap<>(), false).toPath();
    byte[] whole = Files.readAllBytes(snapshot);
    DataTree tooLarge =
        new DataTree() {
          @Override
          public void serialize(OutputArchive archive, String tag) throws IOException {
            throw new IOException("No space left on device");
          }
        };

    assertThatThrownBy(() -> files.save(tooLarge, new ConcurrentHashMap<>(), false))
        .isInstanceOf(IOException.class);

    assertThat(snapshot).hasBinaryContent(whole);
  }

  private Config cluster(int members) throws IOException {
    StringBuilder text =
        new StringBuilder(
            "source = 'postgresql://source/db'\nreplica = 'postgresql://replica/db'\n");
    for (int i = 0; i < members; i++) {
      text.append(
          "nodes.n%d = { port = %d, roles = ['coordination'%s] }\n"
              .formatted(
                  i,
                  scope.own(PortBlock.claim()).first(),
                  i == 0 ? ", 'queue', 'capture', 'gate', 'apply'" : ""));
    }
    Path file = Files.writeString(folder.resolve("cluster.toml"), text);
    return ConfigFile.read(Optional.of(file), ConfigFile.Flags.NONE);
  }

  private Scope start(Config config) throws Exception {
    Scope servers = scope.own(new Scope());
    for (NodeConfig member : config.membersWith(NodeConfig.Role.COORDINATION)) {
      EmbeddedZooKeeper.start(servers, config, member);
    }
    return servers;
  }

  /** Returns once one more write has been acknowledged. */
  private void write(Config config) throws Exception {
    String path = "/written-" + acknowledged.size();
    while (!acknowledged.contains(path)) {
      try (ZooKeeperSession session = new ZooKeeperSession(config)) {
        session.write(path, "written");
        acknowledged.add(path);
      } catch (KeeperException | IOException e) {
        Thread.sleep(20);
      }
    }
  }

  /** Lets the member's open log take only {@code room} bytes of its next write, if it has one. */
  private static boolean cutNextWriteShort(
      NodeConfig member, int room, CompletableFuture<Void> failed) throws Exception {
    Optional<Object> log = runningLog(member);
    if (log.isEmpty()) {
      return false;
    }
    synchronized (log.get()) {
      Field stream = field(FileTxnLog.class, "logStream");
      if (stream.get(log.get()) == null) {
        return false;
      }
      ((OutputStream) stream.get(log.get())).flush();
      OutputStream file = (OutputStream) field(FileTxnLog.class, "fos").get(log.get());
      OutputStream fullOnce =
          new OutputStream() {
            @Override
            public void write(int value) throws IOException {
              file.write(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              boolean fails = failed.complete(null);
              file.write(bytes, offset, fails ? room : length);
              if (fails) {
                throw new IOException("No space left on device");
              }
            }
          };
      BufferedOutputStream buffered = new BufferedOutputStream(fullOnce);
      stream.set(log.get(), buffered);
      field(FileTxnLog.class, "oa").set(log.get(), BinaryOutputArchive.getArchive(buffered));
    }
    return true;
  }

  /** The member's transaction log, while it serves. */
  private static Optional<Object> runningLog(NodeConfig member) throws Exception {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread instanceof SyncRequestProcessor writer) {
        ZooKeeperServer server =
            (ZooKeeperServer) field(SyncRequestProcessor.class, "zks").get(writer);
        FileTxnSnapLog files = server.getTxnLogFactory();
        if (server.isRunning() && files.getSnapDir().toPath().startsWith(member.dataDir())) {
          return Optional.ofNullable(field(FileTxnSnapLog.class, "txnLog").get(files));
        }
      }
    }
    return Optional.empty();
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
