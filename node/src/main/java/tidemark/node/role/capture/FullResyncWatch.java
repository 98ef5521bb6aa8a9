package tidemark.node.role.capture;

import java.time.Duration;
import java.util.function.Supplier;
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
import tidemark.node.io.cluster.ZooKeeperSession;

/**
 * Lets the capture leader detect {@code tidemark resync --all}, whatever state its attempt is in.
 */
final class FullResyncWatch {
  private static final long POLL_MILLIS = 1000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private FullResyncWatch() {}

  static void start(
      Scope term,
      Config config,
      Supplier<TableSelection> selection,
      ZooKeeperSession zooKeeper,
      Leadership leadership) {
    if (!(config.source() instanceof DatabaseUri)) {
      return;
    }
    term.spawnQuietlyWithRetry(
        "resyncing all tables",
        scope -> {
          Session first =
              Database.replica(config.replica()).open(scope, "resync").withNetworkTimeout(TIMEOUT);
          new FullResync(config).discardOutdatedSetup(first, zooKeeper, leadership);
          for (; ; Thread.sleep(POLL_MILLIS)) {
            // Not while paused: a pause guarantees readers one fixed LSN until it ends.
            if (FullResyncRequest.on(first).isPresent() && StoredPause.read(zooKeeper).isEmpty()) {
              new FullResync(config.withSelection(selection.get()))
                  .discardSetup(first, zooKeeper, leadership);
            }
          }
        });
  }
}
