package tidemark.node.cluster;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import tidemark.node.task.Signal;

/**
 * What capture wants an operator to know, also when it has no link to the gate. Setting a note
 * never blocks: a thread of its own carries the latest to ZooKeeper.
 */
public final class Notes {
  private static final String PATH = "/notes";

  /**
   * A text is empty if there is nothing to say.
   *
   * @param obstacle why capture is not following the log
   * @param copying present while that is the first copy
   */
  public record Page(String obstacle, String warning, CopyProgress copying) {
    public static final Page BLANK = new Page("", "", null);
  }

  private final AtomicReference<Page> page = new AtomicReference<>(Page.BLANK);
  private final Signal changed = new Signal();

  public static Page read(Coordinator coordinator) throws Exception {
    return coordinator.read(PATH, Page.class).orElse(Page.BLANK);
  }

  public void obstacle(String text) {
    page.updateAndGet(now -> new Page(text, now.warning(), null));
    changed.raise();
  }

  public void copying(CopyProgress progress) {
    page.updateAndGet(now -> new Page(progress.toString(), now.warning(), progress));
    changed.raise();
  }

  public void warning(String text) {
    page.updateAndGet(now -> new Page(now.obstacle(), text, now.copying()));
    changed.raise();
  }

  public void keepWriting(Coordinator coordinator) throws Exception {
    for (Optional<Page> written = Optional.empty(); ; changed.await(Long.MAX_VALUE / 2)) {
      Page now = page.get();
      if (!written.equals(Optional.of(now))) {
        coordinator.write(PATH, now);
        written = Optional.of(now);
        Thread.sleep(200);
      }
    }
  }
}
