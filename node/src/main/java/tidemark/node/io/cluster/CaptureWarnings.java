package tidemark.node.io.cluster;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import tidemark.node.base.task.Signal;

/**
 * What capture wants an operator to know, even when it has no link to the gate. Setting a message
 * never blocks: a separate thread writes the latest ones to ZooKeeper.
 */
public final class CaptureWarnings {
  private static final String PATH = "/notes";

  /**
   * The current messages. Each is empty if there is nothing to report.
   *
   * @param obstacle why capture is not following the WAL
   * @param resync the progress of the tables that are being resynced
   * @param copying present while the obstacle is the initial sync
   */
  public record Page(String obstacle, String warning, String resync, CopyProgress copying) {
    public static final Page BLANK = new Page("", "", "", null);

    public List<String> warnings() {
      return Stream.of(warning, resync).filter(text -> !text.isEmpty()).toList();
    }
  }

  private final AtomicReference<Page> page = new AtomicReference<>(Page.BLANK);
  private final Signal changed = new Signal();

  public static Page read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Page.class).orElse(Page.BLANK);
  }

  public void obstacle(String text) {
    page.updateAndGet(now -> new Page(text, now.warning(), now.resync(), null));
    changed.raise();
  }

  public void copying(CopyProgress progress) {
    page.updateAndGet(now -> new Page(progress.toString(), now.warning(), now.resync(), progress));
    changed.raise();
  }

  /** Ends what {@link #copying} began, and leaves any other obstacle. */
  public void copied() {
    if (page.get().copying() != null) {
      obstacle("it is opening the queues");
    }
  }

  public void warning(String text) {
    page.updateAndGet(now -> new Page(now.obstacle(), text, now.resync(), now.copying()));
    changed.raise();
  }

  public void resync(String text) {
    page.updateAndGet(now -> new Page(now.obstacle(), now.warning(), text, now.copying()));
    changed.raise();
  }

  public void keepWriting(ZooKeeperSession zooKeeper) throws Exception {
    for (Optional<Page> written = Optional.empty(); ; changed.await(Long.MAX_VALUE / 2)) {
      Page now = page.get();
      if (!written.equals(Optional.of(now))) {
        zooKeeper.write(PATH, now);
        written = Optional.of(now);
        Thread.sleep(200);
      }
    }
  }
}
