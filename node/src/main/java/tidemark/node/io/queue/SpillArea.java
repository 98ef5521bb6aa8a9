package tidemark.node.io.queue;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The directory to which one attempt's stalled writers spill their frames, and how many bytes it
 * holds.
 */
public final class SpillArea {
  private final Path folder;
  private final AtomicLong bytes = new AtomicLong();

  public SpillArea(Path folder) {
    this.folder = folder;
  }

  public long bytes() {
    return bytes.get();
  }

  Path folder() {
    return folder;
  }

  void count(long change) {
    bytes.addAndGet(change);
  }
}
