package tidemark.node.io.queue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The directory to which one attempt's stalled writers spill their frames, and how many bytes it
 * holds.
 */
public final class SpillArea {
  private static final long KEPT_FREE_BYTES = 1L << 30;

  private final Path folder;
  private final long reserveBytes;
  private final AtomicLong bytes = new AtomicLong();

  /** {@code reserveBytes} is the free space below which a bookie on this disk takes no frame. */
  public SpillArea(Path folder, long reserveBytes) {
    this.reserveBytes = reserveBytes;
    this.folder = folder;
  }

  public long bytes() {
    return bytes.get();
  }

  /**
   * A file is freed only once all of it has been queued, so the bookie needs as much room again.
   */
  boolean hasRoom() {
    return folder.toFile().getUsableSpace() - reserveBytes > KEPT_FREE_BYTES + bytes();
  }

  /** It has no name, so it goes when it is closed, or with the process. */
  RandomAccessFile newFile() throws IOException {
    Path path = Files.createTempFile(folder, "backlog", "");
    try {
      return new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.delete(path);
    }
  }

  Path folder() {
    return folder;
  }

  void count(long change) {
    bytes.addAndGet(change);
  }
}
