package tidemark.node.bootstrap.setup;

import java.util.Optional;
import tidemark.core.capture.EarlyClosures;
import tidemark.core.controller.Pause;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * The operator's pause in ZooKeeper. It is written as JSON, so {@code hold} is null for none.
 *
 * @param latest the LSN of the latest pause, which may have ended
 * @param coversPublished whether nothing above {@code hold} had been published when it was stored
 */
public record StoredPause(Pause hold, Lsn latest, boolean coversPublished) {
  private static final String PATH = Znodes.PAUSE;

  public static Optional<Pause> read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, StoredPause.class).map(StoredPause::hold);
  }

  public static void write(
      ZooKeeperSession zooKeeper, Leadership leadership, Pause pause, boolean coversPublished)
      throws Exception {
    leadership.write(
        PATH, new StoredPause(pause, latest(zooKeeper).max(pause.at().lsn()), coversPublished));
  }

  public static void end(ZooKeeperSession zooKeeper, Leadership leadership) throws Exception {
    leadership.write(PATH, new StoredPause(null, latest(zooKeeper), false));
  }

  /** Whether a copy has gone on since, so that the pause has come back with an old disk. */
  static boolean isPassed(ZooKeeperSession zooKeeper, Lsn published) throws Exception {
    return zooKeeper
        .read(PATH, StoredPause.class)
        .filter(StoredPause::coversPublished)
        .map(StoredPause::hold)
        .filter(pause -> !pause.at().lsn().covers(EarlyClosures.resumable(published)))
        .isPresent();
  }

  /** The pause that the source has a note of, if ZooKeeper is new or from before it. */
  public static Optional<Pause> forgotten(ZooKeeperSession zooKeeper, Optional<Lsn> noted)
      throws Exception {
    return noted.isEmpty() || latest(zooKeeper).covers(noted.get())
        ? Optional.empty()
        : Optional.of(new Pause(new TimedLsn(noted.get(), 0), System.currentTimeMillis()));
  }

  private static Lsn latest(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, StoredPause.class).map(StoredPause::latest).orElse(Lsn.ZERO);
  }
}
