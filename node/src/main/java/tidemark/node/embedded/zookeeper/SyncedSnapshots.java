package tidemark.node.embedded.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * A coordination member's files, with every snapshot written whole and synced. After its first
 * election ZooKeeper would write over its only snapshot without that, and a power loss would leave
 * an empty file from which it cannot start.
 */
final class SyncedSnapshots extends FileTxnSnapLog {
  SyncedSnapshots(File logs, File snapshots) throws IOException {
    super(logs, snapshots);
  }

  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
      throws IOException {
    File saved = super.save(tree, sessions, true);
    try (FileChannel folder = FileChannel.open(getSnapDir().toPath())) {
      folder.force(true);
    }
    return saved;
  }
}
