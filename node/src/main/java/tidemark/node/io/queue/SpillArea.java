package tidemark.node.io.queue;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** Where one attempt's stalled writers keep their frames, and how much is there. */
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
