package tidemark.node.role;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.switchover.SwitchoverPhase;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Direction;
import tidemark.node.base.config.NodeConfig;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.bootstrap.setup.StoredDirection;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.SwitchoverRecord;

/**
 * The {@link Direction} that a node goes by. The databases have the record; the data directory
 * remembers it, so that a start needs no database that is down.
 */
public final class KnownDirection {
  private static final Logger LOG = LoggerFactory.getLogger(KnownDirection.class);
  private static final long POLL_MILLIS = 200;
  private static final long WATCH_MILLIS = 500;

  private final Path dataDir;
  private volatile Direction known;

  /** The last that was waited for. Its switchover may have been given up. */
  private volatile Direction awaited = Direction.AS_CONFIGURED;

  public KnownDirection(Path dataDir, Config given) {
    this.dataDir = dataDir;
    known = SwitchoverRecord.located(DataDir.direction(dataDir), given);
  }

  /**
   * A file's configuration in the present direction, for a command. A node may have missed a
   * switchover, so the databases are asked unless this machine has the state of every node.
   */
  public static Config forCommand(Config file, Supplier<Path> dataDirOfRun) {
    List<Path> folders =
        file.members().isEmpty()
            ? Stream.of(dataDirOfRun.get()).filter(DataDir::wasUsed).toList()
            : file.members().stream().map(NodeConfig::dataDir).filter(DataDir::hasState).toList();
    Optional<SwitchoverRecord> recorded =
        folders.size() == Math.max(1, file.members().size())
            ? Optional.empty()
            : SwitchoverRecord.lastDecided(file)
                .or(() -> SwitchoverRecord.beforeUnfinishedPromotion(file));
    return Stream.concat(
            folders.stream().map(DataDir::direction),
            recorded.map(KnownDirection::inForce).stream())
        .max(Comparator.comparingInt(Direction::attempt))
        .map(direction -> SwitchoverRecord.located(direction, file))
        .orElse(Direction.AS_CONFIGURED)
        .applyTo(file);
  }

  private static Direction inForce(SwitchoverRecord record) {
    return record.phase().isAtLeast(SwitchoverPhase.REVERSED) ? record.after() : record.before();
  }

  public Config applyTo(Config config) {
    return known.applyTo(config);
  }

  /**
   * Runs the checks of a start, and returns the configuration that has passed them. If they fail
   * after a switchover that this node has missed, they are run again in the new direction.
   */
  public Config passing(Config given, Checks checks) throws Exception {
    while (true) {
      try {
        checks.run(applyTo(given));
        return applyTo(given);
      } catch (ConfigException e) {
        await(given, missed(given).orElseThrow(() -> e));
        if (Files.isDirectory(dataDir)) {
          DataDir.recordDirection(dataDir, known);
        }
      }
    }
  }

  /** The checks of a start. */
  @FunctionalInterface
  public interface Checks {
    void run(Config config) throws Exception;
  }

  /** Runs the roles. At a switchover it stops them, and starts them anew in the new direction. */
  void keepRunning(
      Scope parent, Supplier<Config> given, ZooKeeperSession zooKeeper, Consumer<Scope> roles)
      throws Exception {
    while (true) {
      DataDir.recordDirection(dataDir, known);
      AtomicReference<StoredDirection> heard = new AtomicReference<>();
      Scope scope = parent.own(new Scope());
      try {
        scope.spawnWithRetry(
            new Retry("watching the direction"), unused -> watch(zooKeeper, heard));
        roles.accept(scope);
        scope.join();
      } catch (ConfigException e) {
        parent.release(scope);
        if (heard.get() != null && heard.get().inForce()) {
          known = SwitchoverRecord.located(heard.get().direction(), given.get());
          continue;
        }
        Direction next =
            heard.get() != null
                ? heard.get().direction()
                : missed(given.get()).orElseThrow(() -> e);
        new Retry("announcing the switchover")
            .run(unused -> new StoredDirection(next, false).announce(zooKeeper));
        await(given.get(), next);
      }
    }
  }

  /** The work, put off until it cannot take an earlier direction's queues for this one's. */
  Task onceAnnounced(ZooKeeperSession zooKeeper, Task work) {
    return () -> {
      if (known.isLaterThan(Direction.AS_CONFIGURED)) {
        zooKeeper.awaitConnection();
        new Retry("announcing the direction")
            .run(unused -> new StoredDirection(known, true).announce(zooKeeper));
      }
      work.run();
    };
  }

  private void watch(ZooKeeperSession zooKeeper, AtomicReference<StoredDirection> heard)
      throws Exception {
    for (; ; Thread.sleep(WATCH_MILLIS)) {
      zooKeeper.awaitConnection();
      try {
        StoredDirection.glance(zooKeeper)
            .filter(stored -> stored.direction().isLaterThan(known))
            .filter(stored -> stored.inForce() || stored.direction().isLaterThan(awaited))
            .ifPresent(heard::set);
      } catch (KeeperException e) {
        // No role stops because ZooKeeper is unavailable.
      }
      if (heard.get() != null) {
        throw new ConfigException("another node has met a switchover", "", "");
      }
    }
  }

  private Optional<Direction> missed(Config given) {
    return SwitchoverRecord.lastDecided(given)
        .map(SwitchoverRecord::after)
        .filter(after -> after.isLaterThan(known) && after.isLaterThan(awaited));
  }

  /** Returns when the switchover has made the replicas, or has been given up. */
  private void await(Config given, Direction next) throws InterruptedException {
    Database primary =
        Database.source(
            (DatabaseUri) SwitchoverRecord.located(next, given).applyTo(given).source());
    RateLimitedLog waiting = new RateLimitedLog(LOG);
    new Retry("following the switchover")
        .run(
            scope -> {
              Session session = primary.open(scope, "check");
              for (; ; Thread.sleep(POLL_MILLIS)) {
                Optional<SwitchoverRecord> record =
                    SwitchoverRecord.on(session).filter(it -> !next.isLaterThan(it.after()));
                if (record.isEmpty()) {
                  return;
                } else if (!next.isLaterThan(inForce(record.get()))) {
                  known = SwitchoverRecord.located(inForce(record.get()), given);
                  LOG.info("after a switchover, the source is {}", applyTo(given).source());
                  return;
                }
                if (waiting.isDue("waiting")) {
                  LOG.info(
                      "waiting for the switchover to {}; if its command has ended, run that again",
                      primary.uri());
                }
              }
            });
    awaited = next;
  }
}
