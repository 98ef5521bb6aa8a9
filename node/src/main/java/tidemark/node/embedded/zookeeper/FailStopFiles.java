package tidemark.node.embedded.zookeeper;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import tidemark.node.embedded.WriteFailureLatch;

/**
 * A ZooKeeper server's files. The transaction log takes no write after one has failed, and a
 * snapshot gets its name only once it is whole and synced.
 *
 * <p>Unpatched, ZooKeeper writes a failed buffer again behind its first part, and goes on
 * appending. At the next start it takes that seam for the end of the log, or for a length. A record
 * that is merely cut short does no harm: it was never acknowledged, and the next server begins a
 * new file.
 */
final class FailStopFiles extends FileTxnSnapLog {
  private static final int LOG_HEADER_BYTES = 16;

  private final WriteFailureLatch failureLatch = new WriteFailureLatch();
  private final Object snapshotLock = new Object();

  /** No other server may be using the directories. */
  FailStopFiles(File logs, File snapshots) throws IOException {
    super(logs, snapshots);
    try (DirectoryStream<Path> all = Files.newDirectoryStream(getDataLogDir().toPath(), "log.*")) {
      for (Path log : all) {
        if (Files.size(log) < LOG_HEADER_BYTES) {
          // It has no record, and ZooKeeper would fail on it at every start.
          Files.delete(log);
        } else {
          // The last server may have left records unsynced, and this one will build on them.
          force(log);
        }
      }
    }
    force(getDataLogDir().toPath());
  }

  /** Throws if a write to the log has failed. The server must then be started anew. */
  void check() throws IOException {
    failureLatch.check();
  }

  @Override
  public synchronized boolean append(Request request) throws IOException {
    boolean[] appended = new boolean[1];
    failureLatch.guard(() -> appended[0] = super.append(request));
    return appended[0];
  }

  @Override
  public synchronized void commit() throws IOException {
    failureLatch.guard(super::commit);
  }

  @Override
  public synchronized void rollLog() throws IOException {
    failureLatch.guard(super::rollLog);
  }

  /** ZooKeeper closes the log for this, and leaves it closed if it fails. */
  @Override
  public synchronized boolean truncateLog(long zxid) {
    try {
      failureLatch.guard(
          () -> {
            if (!super.truncateLog(zxid)) {
              throw new IOException("could not truncate the transaction log");
            }
          });
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Closing flushes, so after a failure the open file is left to the garbage collector. */
  @Override
  public synchronized void close() throws IOException {
    failureLatch.guard(super::close);
  }

  /** For good, so that a thread which outlives its server cannot write in the next one's files. */
  void release() throws IOException {
    synchronized (snapshotLock) {
      synchronized (this) {
        try {
          close();
        } finally {
          failureLatch.trip(new IOException("the server has stopped"));
        }
      }
    }
  }

  /**
   * ZooKeeper often writes the same snapshot again. Even its atomic way of doing so replaces the
   * whole file with a part, if a write fails. The log has all that a failed snapshot lacks.
   */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean sync)
      throws IOException {
    synchronized (snapshotLock) {
      check();
      Path folder = getSnapDir().toPath();
      Path snapshot = folder.resolve(Util.makeSnapshotName(tree.lastProcessedZxid));
      Path draft = folder.resolve("draft");
      try {
        new FileSnap(getSnapDir()).serialize(tree, sessions, draft.toFile(), false);
        force(draft);
        Files.move(draft, snapshot, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
      force(folder);
      return snapshot.toFile();
    }
  }

  private static void force(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
