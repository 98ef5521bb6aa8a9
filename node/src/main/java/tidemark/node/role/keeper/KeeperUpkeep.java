package tidemark.node.role.keeper;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import tidemark.core.ProblemException;
import tidemark.core.keeper.Keeper;
import tidemark.core.log.Lsn;
import tidemark.core.wal.tuple.UndecodableWalException;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.node.embedded.DiskProof;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.keeper.KeeperDisk;
import tidemark.node.io.keeper.KeeperSession;
import tidemark.node.io.keeper.KeptCatalogs;
import tidemark.node.io.source.physical.TailDecoder;

/**
 * All that a keeper does beside streaming: it watches what the source's commits wait for, reads the
 * catalogs, and trims. No commit waits for any of this.
 */
final class KeeperUpkeep {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(30);

  /** A "smart" shutdown waits for every session, so none is kept for ever. */
  private static final Duration SESSION_LIFE = Duration.ofMinutes(1);

  /** Looks that are further apart than this are no watch. */
  private static final Duration LONGEST_BREAK = Duration.ofSeconds(2);

  private static final Duration STALE_LOOK = Duration.ofSeconds(10);

  /** A session of the source usually adds to the statistics within this time after its commit. */
  private static final Duration STATISTICS_LAG = Duration.ofMinutes(1);

  /** The pause is this many times as long as the work, which so takes 2% of a core at most. */
  private static final int PAUSE_FACTOR = 50;

  private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);
  private static final int MOST_UNCOVERED = 100;

  /** One look at the server that has this system identifier, and was started then. */
  @FunctionalInterface
  private interface Step {
    void take(KeeperSession asked, String system, String started) throws SQLException, IOException;
  }

  private final Database source;
  private final KeeperDisk disk;
  private final DiskProof proof;
  private final ZooKeeperSession zooKeeper;
  private volatile Optional<String> slot = Optional.empty();

  /** When the server was started that capture has accepted as the source. */
  private volatile Optional<String> accepted = Optional.empty();

  private volatile String problem = "";
  private volatile List<String> uncovered = List.of();

  // For the thread that watches the source.
  private volatile long lookedNanos = System.nanoTime() - STALE_LOOK.toNanos();
  private long watchedNanos;
  private long explainedNanos;
  private String settings = "";
  private String watchedRun = "";

  // For the thread that reads the catalogs.
  private String types = "";
  private String typesRead = "not yet";
  private long typesDueNanos = System.nanoTime();
  private long readingDueNanos = System.nanoTime();

  KeeperUpkeep(Database source, KeeperDisk disk, DiskProof proof, ZooKeeperSession zooKeeper) {
    this.source = source;
    this.disk = disk;
    this.proof = proof;
    this.zooKeeper = zooKeeper;
  }

  void start(Scope scope) {
    scope.spawnQuietlyWithRetry("keeper: watching the set-up", unused -> watchSetup());
    scope.spawnQuietlyWithRetry("keeper: watching the source", this::watchRule);
    scope.spawnQuietlyWithRetry("keeper: reading the catalogs", this::keepReading);
  }

  String problem() {
    return problem;
  }

  /** Whether it has lately seen what the source's commits wait for. */
  boolean isWatching() {
    return !isDue(lookedNanos + STALE_LOOK.toNanos());
  }

  List<String> uncovered() {
    return uncovered;
  }

  private void watchSetup() throws Exception {
    for (long known = -1; ; ) {
      zooKeeper.awaitConnection();
      try {
        long written = zooKeeper.lastWrite(Znodes.SETUP, known, POLL.toMillis());
        if (written != known) {
          slot = zooKeeper.readStale(Znodes.SETUP, Setup.class).map(it -> it.slot().name());
          known = written;
        }
        accepted =
            zooKeeper
                .readStale(Znodes.VERIFIED_SOURCE, VerifiedSourceRecord.class)
                .map(record -> record.incarnation().started());
      } catch (KeeperException e) {
        Thread.sleep(POLL.toMillis()); // What was known still holds.
      }
      if (accepted.isPresent() && slot.isPresent() && disk.accepted(accepted.get(), slot.get())) {
        proof.caughtUp();
      }
    }
  }

  /** It goes on after the fence, since a source that still runs may be told to wait no more. */
  private void watchRule(Scope parent) throws SQLException, IOException, InterruptedException {
    repeat(parent, this::look);
  }

  private void look(KeeperSession asked, String system, String started)
      throws SQLException, IOException {
    long began = System.nanoTime();
    if (!started.equals(watchedRun)) {
      watchedRun = started;
      watchedNanos = began + STATISTICS_LAG.toNanos(); // However quick the failover was.
    }
    if (disk.saw(system, started, asked.ruleAfter(disk.ask(Keeper::rule), this::hasWatched))) {
      lookedNanos = began;
    }
  }

  /** A session that stays in a transaction adds to the statistics later, which nothing explains. */
  private boolean hasWatched(String settingsNow) {
    if (isDue(lookedNanos + LONGEST_BREAK.toNanos())) {
      watchedNanos = System.nanoTime() + STATISTICS_LAG.toNanos();
      explainedNanos = System.nanoTime();
    } else if (!settingsNow.equals(settings)) {
      explainedNanos = System.nanoTime() + STATISTICS_LAG.toNanos();
    }
    settings = settingsNow;
    return isDue(watchedNanos) && !isDue(explainedNanos);
  }

  private void keepReading(Scope parent) throws SQLException, IOException, InterruptedException {
    repeat(parent, (asked, system, started) -> trimAndRead(asked, started));
  }

  private void repeat(Scope parent, Step step)
      throws SQLException, IOException, InterruptedException {
    while (true) {
      Scope scope = parent.own(new Scope());
      KeeperSession asked =
          new KeeperSession(source.open(scope, "keeper").withNetworkTimeout(NETWORK_TIMEOUT));
      String system = asked.system();
      String started = asked.started();
      long endNanos = System.nanoTime() + SESSION_LIFE.toNanos();
      for (; !isDue(endNanos); Thread.sleep(POLL.toMillis())) {
        step.take(asked, system, started);
      }
      parent.release(scope);
    }
  }

  private void trimAndRead(KeeperSession asked, String started) throws SQLException, IOException {
    String name = slot.orElseGet(() -> disk.ask(Keeper::stored).slot());
    Optional<Keeper.Slot> position = asked.slot(name);
    if (position.isEmpty()) {
      Lsn needed = asked.lowestRestart();
      disk.release(started, new Keeper.Slot(name, needed, Lsn.ZERO));
      return;
    }
    // A reading vouches for the WAL beside it, so it is only of a history that capture follows.
    boolean isWanted =
        disk.release(started, position.get())
            && accepted.equals(Optional.of(started))
            && (isDue(readingDueNanos)
                || (problem.isEmpty() && disk.ask(Keeper::needsReadingSoon)));
    String typesNow = typesNow(asked);
    if (isWanted || (!typesNow.equals(typesRead) && isDue(readingDueNanos))) {
      long began = System.nanoTime();
      try {
        KeptCatalogs catalogs = asked.readCatalogs(name);
        if (!typesNow.equals(typesRead)) {
          uncovered = TailDecoder.obstaclesIn(catalogs.snapshot(), MOST_UNCOVERED);
          typesRead = typesNow;
        }
        if (isWanted) {
          disk.add(started, position.get(), catalogs);
        }
        problem = "";
      } catch (SQLException | IOException | UndecodableWalException | ProblemException e) {
        problem = "cannot keep the source's catalogs: " + Retry.reason(e);
        throw new IOException(problem, e);
      } finally {
        readingDueNanos = afterPause(began);
      }
    }
  }

  private String typesNow(KeeperSession asked) throws SQLException {
    if (isDue(typesDueNanos)) {
      long began = System.nanoTime();
      types = asked.typesFingerprint();
      typesDueNanos = afterPause(began);
    }
    return types;
  }

  private static long afterPause(long beganNanos) {
    long now = System.nanoTime();
    long pause = Math.min(PAUSE_FACTOR * (now - beganNanos), LONGEST_PAUSE.toNanos());
    return now + Math.max(SHORTEST_PAUSE.toNanos(), pause);
  }

  private static boolean isDue(long nanos) {
    return System.nanoTime() - nanos >= 0;
  }
}
