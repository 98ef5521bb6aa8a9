package tidemark.node.role.capture;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.FullResync;
import tidemark.node.bootstrap.setup.FullResyncRequest;
import tidemark.node.bootstrap.setup.StoredPause;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.LiveConfig;
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * Lets the capture leader detect {@code tidemark resync --all}, whatever state its attempt is in.
 */
final class FullResyncWatch {
  private static final long POLL_MILLIS = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The queues may be beyond repair, and a resync is the remedy for that too. */
  private static final int POLLS_FOR_THE_QUEUES = 20;

  private final LiveConfig config;
  private final Supplier<TableSelection> selection;
  private final ZooKeeperSession zooKeeper;
  private final Leadership leadership;
  private volatile Optional<CaptureAttempt> latest = Optional.empty();
  private int polls;

  FullResyncWatch(
      LiveConfig config,
      Supplier<TableSelection> selection,
      ZooKeeperSession zooKeeper,
      Leadership leadership) {
    this.config = config;
    this.selection = selection;
    this.zooKeeper = zooKeeper;
    this.leadership = leadership;
  }

  /** The queues know how far readers may have got, also if the copies have been restored. */
  void opened(CaptureAttempt attempt) {
    latest = Optional.of(attempt);
  }

  void start(Scope term) {
    if (config.get().source() instanceof DatabaseUri) {
      config.keepRunning(
          term,
          Config::replica,
          (scope, now) -> scope.spawnQuietlyWithRetry("resyncing all tables", this::watch));
    }
  }

  private void watch(Scope scope) throws Exception {
    Session first =
        Database.replica(config.get().replica()).open(scope, "resync").withNetworkTimeout(TIMEOUT);
    new FullResync(config.get()).discardOutdatedSetup(first, zooKeeper, leadership);
    for (; ; Thread.sleep(POLL_MILLIS)) {
      boolean awaitsQueues = latest.isEmpty() && polls++ < POLLS_FOR_THE_QUEUES;
      // Not while paused: a pause guarantees readers one fixed LSN until it ends.
      if (FullResyncRequest.on(first).isPresent()
          && StoredPause.read(zooKeeper).isEmpty()
          && (!awaitsQueues || new FullResync(config.get()).isSourceAdmitted(zooKeeper))) {
        new FullResync(config.get().withSelection(selection.get()))
            .discardSetup(first, queued(), zooKeeper, leadership);
      }
    }
  }

  private Lsn queued() {
    return latest
        .map(it -> it.highestWatermark().max(it.captureLoop().lowestWatermark()).lsn())
        .orElse(Lsn.ZERO);
  }
}
