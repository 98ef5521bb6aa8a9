package tidemark.node.embedded.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.persistence.Util;

/** Deletes the snapshots and transaction logs that a ZooKeeper server no longer needs. */
final class ZooKeeperFilePurge {
  private static final int KEPT_SNAPSHOTS = 3;

  private ZooKeeperFilePurge() {}

  /** Keeps the latest complete snapshots, and the transaction logs since the oldest of them. */
  static void purge(Path folder) throws IOException {
    File[] files;
    try (Stream<Path> listed = Files.list(folder)) {
      files = listed.map(Path::toFile).toArray(File[]::new);
    }
    int whole = 0;
    for (File snapshot : Util.sortDataDir(files, "snapshot", false)) {
      if (zxid(snapshot, "snapshot") >= 0
          && SnapStream.isValidSnapshot(snapshot)
          && ++whole == KEPT_SNAPSHOTS) {
        removeBefore(files, zxid(snapshot, "snapshot"));
        return;
      }
    }
  }

  private static void removeBefore(File[] files, long oldest) throws IOException {
    List<File> needed = List.of(FileTxnLog.getLogFiles(files, oldest));
    for (File file : files) {
      long zxid = Math.max(zxid(file, "snapshot"), zxid(file, "log"));
      if (zxid >= 0 && zxid < oldest && !needed.contains(file)) {
        Files.deleteIfExists(file.toPath());
      }
    }
  }

  /** Negative for a file of another kind. */
  private static long zxid(File file, String kind) {
    return Util.getZxidFromName(file.getName(), kind);
  }
}
