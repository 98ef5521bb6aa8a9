package tidemark.node.setup;

import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.cluster.Coordinator;

/**
 * The catalogs since the queues began, kept in ZooKeeper by their commit LSN, for whoever starts in
 * the middle of the log. Each is written before any frame of its commit. They follow from the log
 * alone, so a deposed capture can write nothing that its successor would not.
 */
public final class Archive {
  /** A new attempt can resume a little below the gate that its predecessor knew. */
  private static final int KEPT = 16;

  private final Coordinator coordinator;
  private final Setup setup;
  private final String folder;

  public Archive(Coordinator coordinator, Setup setup) {
    this.coordinator = coordinator;
    this.setup = setup;
    folder = "/catalogs/" + Long.toHexString(setup.queues());
  }

  public Setup setup() {
    return setup;
  }

  /**
   * The catalog at an LSN that capture has read, and that the source has not been told to release.
   */
  public Catalog at(Lsn lsn) throws Exception {
    Optional<Long> since = Optional.ofNullable(commits().floor(lsn.bits()));
    return since.isEmpty()
        ? setup.catalog()
        : coordinator.read(folder + "/" + since.get(), Catalog.class).orElseThrow();
  }

  /** Also forgets all but the last few of those that were replaced at or below {@code passed}. */
  public void add(Lsn commit, Catalog catalog, Lsn passed) throws Exception {
    coordinator.write(folder + "/" + commit.bits(), catalog);
    List<Long> old = List.copyOf(commits().headSet(passed.bits(), true));
    for (long since : old.subList(0, Math.max(0, old.size() - KEPT))) {
      coordinator.delete(folder + "/" + since);
    }
  }

  /** Fails if {@code resync --all} has given these queues up. */
  public void confirmCurrent() throws Exception {
    setup.confirmCurrent(coordinator);
  }

  void erase() throws Exception {
    for (String entry : coordinator.children(folder)) {
      coordinator.delete(folder + "/" + entry);
    }
    coordinator.delete(folder);
  }

  private NavigableSet<Long> commits() throws Exception {
    return coordinator.children(folder).stream()
        .map(Long::valueOf)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
