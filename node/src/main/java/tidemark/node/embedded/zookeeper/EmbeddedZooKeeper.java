package tidemark.node.embedded.zookeeper;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import org.apache.zookeeper.server.embedded.ExitHandler;
import org.apache.zookeeper.server.embedded.ZooKeeperServerEmbedded;
import org.apache.zookeeper.server.quorum.FastLeaderElection;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;

/** The coordination role: a ZooKeeper server in this process. */
public final class EmbeddedZooKeeper {
  private static final long WATCH_MILLIS = 2000;
  private static final long PURGE_MILLIS = 30_000;

  /** Where in the role's directory ZooKeeper keeps its snapshots and transaction logs. */
  private static final String FILES = "data/version-2";

  private EmbeddedZooKeeper() {}

  public static void start(Scope scope, Config config, NodeConfig self) throws Exception {
    Path folder = Files.createDirectories(self.dataDir().resolve("coordination"));
    Path files = Files.createDirectories(folder.resolve(FILES));
    Properties settings = new Properties();
    settings.put("dataDir", files.getParent().toString());
    ZooKeeperClientPort.configure(settings, self);
    settings.putAll(
        Map.of(
            "tickTime", "250",
            "initLimit", "60",
            "syncLimit", "5",
            "maxSessionTimeout", "60000",
            "maxClientCnxns", "0",
            "admin.enableServer", "false",
            "preAllocSize", "4096"));
    scope.spawnWithRetry(new Retry("purging ZooKeeper's files"), unused -> keepPurging(files));
    List<NodeConfig> quorum = config.membersWith(NodeConfig.Role.COORDINATION);
    if (quorum.size() > 1) {
      for (NodeConfig peer : quorum) {
        settings.put(
            "server." + (quorum.indexOf(peer) + 1),
            peer.host() + ":" + peer.quorumPort() + ":" + peer.electionPort());
      }
      Files.writeString(files.resolveSibling("myid"), quorum.indexOf(self) + 1 + "\n");
      // Otherwise a member that has waited long for the others repeats its vote once a minute.
      System.setProperty(FastLeaderElection.MAX_NOTIFICATION_INTERVAL, "800");
      GuardedQuorumPeer.start(scope, settings, RecoveringQuorumPeer::new);
    } else {
      startAlone(scope, settings, folder, self);
    }
  }

  /** Returns once it listens. */
  private static void startAlone(Scope scope, Properties settings, Path folder, NodeConfig self)
      throws InterruptedException {
    CountDownLatch started = new CountDownLatch(1);
    scope.spawnWithRetry(
        new Retry("coordination"),
        run -> {
          run.own(
                  ZooKeeperServerEmbedded.builder()
                      .baseDir(folder)
                      .configuration(settings)
                      .exitHandler(ExitHandler.LOG_ONLY)
                      .build())
              .start(Duration.ofMinutes(1).toMillis());
          syncSnapshots(folder.resolve(FILES));
          started.countDown();
          watch(new InetSocketAddress(self.host(), self.coordinationPort()));
        });
    started.await();
  }

  /** Used instead of ZooKeeper's own purge, which prints each file's name to standard output. */
  private static void keepPurging(Path files) throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(PURGE_MILLIS);
      syncSnapshots(files);
      ZooKeeperFilePurge.purge(files);
    }
  }

  /**
   * Probes the port, because a standalone server that fails to write, as on a full disk, closes it
   * without reporting anything.
   */
  private static void watch(InetSocketAddress address) throws IOException, InterruptedException {
    while (true) {
      Thread.sleep(WATCH_MILLIS);
      try (Socket probe = new Socket()) {
        probe.connect(address);
      }
    }
  }

  /**
   * A standalone server does not sync its snapshots, and after a power loss cannot start without
   * one.
   */
  private static void syncSnapshots(Path folder) throws IOException {
    try (var snapshots = Files.newDirectoryStream(folder, "snapshot.*")) {
      for (Path snapshot : snapshots) {
        sync(snapshot);
      }
    }
    sync(folder);
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (NoSuchFileException e) {
      // An old snapshot, purged meanwhile.
    }
  }
}
