package tidemark.node.embedded.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * A ZooKeeper server's files, with every snapshot written atomically and synced. Otherwise, after
 * its first election ZooKeeper would overwrite its only snapshot, and a power loss would leave an
 * empty file from which it cannot start.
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
