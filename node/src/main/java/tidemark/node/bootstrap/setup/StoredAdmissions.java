package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.KeeperException;
import tidemark.core.ProblemException;
import tidemark.core.apply.ChannelProgress;
import tidemark.core.capture.Admissions;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.Json;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.Znodes;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;

/**
 * Keeps the {@link Admissions} in ZooKeeper, where they outlast the queues. The first copy has a
 * duplicate, for when ZooKeeper's data is lost. A copy that is filled gets one too, and the source
 * keeps the latest entries.
 */
public final class StoredAdmissions {
  static final String KEPT_COPY_HINT =
      "Save what you need from the copy; if it refuses readers, \"tidemark promote --source-lost --replica URI\" opens it."
          + " Then give it an empty database, or run \"tidemark resync --all\".";

  private static final String PATH = Znodes.ADMISSIONS;
  private static final long WATCH_MILLIS = 500;
  private static final Object UPDATING = new Object();

  /** What an attempt has put into a copy. */
  record Fed(long attempt, TimedLsn applied) {}

  private StoredAdmissions() {}

  public static Admissions read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Admissions.class).orElse(Admissions.NONE);
  }

  /** The present ones or, for a role that must not wait for ZooKeeper, the last that were read. */
  public static Supplier<Admissions> watch(Scope scope, ZooKeeperSession zooKeeper)
      throws Exception {
    AtomicReference<Admissions> latest = new AtomicReference<>(read(zooKeeper));
    BlockingQueue<CompletableFuture<Boolean>> requests = new LinkedBlockingQueue<>();
    scope.spawn(
        "watching the admissions",
        () -> {
          while (true) {
            CompletableFuture<Boolean> request = requests.poll(WATCH_MILLIS, TimeUnit.MILLISECONDS);
            try {
              zooKeeper.readStale(PATH, Admissions.class).ifPresent(latest::set);
            } catch (KeeperException e) {
              // Capture cannot add one either.
            }
            if (request != null) {
              request.complete(true);
            }
          }
        });
    return () -> {
      CompletableFuture<Boolean> request = new CompletableFuture<>();
      requests.add(request);
      request.completeOnTimeout(false, WATCH_MILLIS, TimeUnit.MILLISECONDS).join();
      requests.removeIf(CompletableFuture::isDone);
      return latest.get();
    };
  }

  /**
   * Comes before an operator is told of a refusal. A node that was frozen or cut off has missed the
   * last attempts, and would blame the copy for that.
   */
  public static void requireLatest(Admissions watched, ZooKeeperSession zooKeeper)
      throws IOException, InterruptedException {
    long last;
    try {
      last = read(zooKeeper).last();
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      throw new IOException("ZooKeeper has yet to say whether the copy may be fed", e);
    }
    if (last > watched.last()) {
      throw new IOException("this node had missed a change of capture");
    }
  }

  /** The capture leader's threads take turns. */
  public static Admissions update(
      ZooKeeperSession zooKeeper, Leadership capture, UnaryOperator<Admissions> change)
      throws Exception {
    synchronized (UPDATING) {
      Admissions before = read(zooKeeper);
      Admissions after = change.apply(before);
      if (!after.equals(before)) {
        capture.write(PATH, after);
      }
      return after;
    }
  }

  /** Returns the epoch of a new capture attempt. A generator's are not listed. */
  public static long begin(Config config, ZooKeeperSession zooKeeper, Leadership capture)
      throws Exception {
    long attempt = nextAttempt(zooKeeper, capture, 0);
    if (config.source() instanceof DatabaseUri) {
      update(zooKeeper, capture, known -> known.begun(attempt));
    }
    return attempt;
  }

  /** The time keeps a ZooKeeper that has gone back from giving a number again. */
  static long nextAttempt(ZooKeeperSession zooKeeper, Leadership capture, long after)
      throws Exception {
    long last = Math.max(after, read(zooKeeper).last());
    return capture.nextEpoch(Math.max(System.currentTimeMillis(), last + 1));
  }

  /** Returns false unless the copy belongs to these queues. */
  public static boolean save(Session copy, Setup setup, Admissions admissions) throws SQLException {
    return copy.queryBoolean(
        "UPDATE tidemark_data.admissions SET list = ? FROM tidemark_data.setup WHERE queues = ? RETURNING true",
        Json.write(admissions),
        setup.queues());
  }

  /** For a first copy that is in a resync, and so belongs to no queues. */
  static void saveAmidResync(Session copy, Admissions admissions) throws SQLException {
    copy.call("UPDATE tidemark_data.admissions SET list = ?", Json.write(admissions));
  }

  /**
   * Comes before a copy is attached to the queues. Until it takes a frame, it counts as fed by
   * {@code attempt}.
   */
  public static void stamp(
      Session copy, Installation.Stored expected, Admissions admissions, long attempt)
      throws SQLException {
    copy.call(
        "UPDATE tidemark_data.admissions SET list = ?, filled_by = ? FROM tidemark_data.setup WHERE attempt = ?",
        Json.write(admissions),
        attempt,
        expected.attempt());
  }

  /** False for a copy that a switchover has made, until some capture attempt has met it. */
  static boolean hasBeenFed(Installation copy) throws SQLException {
    return !on(copy.session()).equals(Admissions.NONE)
        || fed(copy).stream().anyMatch(each -> each.attempt() != 0);
  }

  public static long stampOf(Installation copy) throws SQLException {
    return copy.session().number("SELECT filled_by FROM tidemark_data.admissions");
  }

  /** Adds what the copy has to ZooKeeper's, and returns them all. */
  public static Admissions restore(Session copy, ZooKeeperSession zooKeeper, Leadership capture)
      throws Exception {
    Admissions duplicate = on(copy);
    return update(zooKeeper, capture, known -> known.completedBy(duplicate));
  }

  private static Admissions on(Session copy) throws SQLException {
    return !copy.hasRelation("tidemark_data.admissions")
        ? Admissions.NONE
        : copy.first(
                "SELECT list FROM tidemark_data.admissions WHERE list IS NOT NULL",
                row -> Json.read(row.getString(1), Admissions.class))
            .orElse(Admissions.NONE);
  }

  /** Comes before a copy is fed, or filled anew. Fails unless the source has all that it holds. */
  public static void checkNotLost(
      Admissions admissions, Copy copy, Installation installation, Setup setup)
      throws SQLException {
    if (installation.stored().filter(found -> found.id().equals(setup.id())).isEmpty()) {
      return;
    }
    List<Fed> channels = fed(installation);
    Optional<Lsn> lost = lostAbove(admissions, channels);
    if (lost.isPresent() || !canJudge(admissions, channels, setup)) {
      throw new ProblemException(
          "copy %s %s WAL that the source has lost, and is left as it is"
              .formatted(copy.name(), lost.isPresent() ? "holds" : "may hold"),
          "The copy is at %s. ".formatted(installation.consistent().orElse(Lsn.ZERO))
              + lost.map(
                      "The source was restored to about %s, or failed over, while the copy was away."
                          ::formatted)
                  .orElse(
                      "The source may have been restored since the copy was last fed: the record of that time is gone."),
          KEPT_COPY_HINT);
    }
  }

  /** Whether {@link #checkNotLost} would pass for a copy of this replicator. */
  static boolean hasLostNothing(Admissions admissions, Installation copy, Setup setup)
      throws SQLException {
    List<Fed> channels = fed(copy);
    return lostAbove(admissions, channels).isEmpty() && canJudge(admissions, channels, setup);
  }

  /**
   * Whether the copy is attached to these queues, and the source has all that it holds. A channel
   * that is amid its first commit still has the initial sync's LSN, but no longer its rows alone.
   */
  public static boolean isOfThePresent(
      Supplier<Admissions> admissions, Installation copy, Setup setup) throws SQLException {
    if (!copy.session().hasRelation("tidemark_data.setup")
        || !copy.session()
            .queryBoolean(
                "SELECT true FROM tidemark_data.setup WHERE queues = ?", setup.queues())) {
      return false;
    }
    Admissions known = admissions.get();
    return hasLostNothing(known, copy, setup)
        && copy.progress().stream()
            .filter(it -> it.ordinal() > 0 && it.cursor().attempt() != 0)
            .allMatch(it -> known.canJudge(it.cursor().attempt()));
  }

  /** Whether the first copy holds WAL that the source had lost when it fed the second. */
  public static boolean areOfTwoHistories(Session earlier, Session later) throws SQLException {
    return lostAbove(on(later), fed(new Installation(earlier))).isPresent();
  }

  /** By the channels that have taken a frame or, if none has, by the copy's stamp. */
  static List<Fed> fed(Installation copy) throws SQLException {
    List<ChannelProgress> channels = copy.progress();
    if (channels.stream().anyMatch(it -> it.cursor().attempt() != 0)) {
      return channels.stream()
          .filter(it -> it.cursor().attempt() != 0)
          .map(it -> new Fed(it.cursor().attempt(), it.applied()))
          .toList();
    }
    long stamp = stampOf(copy);
    return channels.stream().map(it -> new Fed(stamp, it.applied())).toList();
  }

  private static Optional<Lsn> lostAbove(Admissions admissions, List<Fed> channels) {
    return channels.stream()
        .flatMap(it -> admissions.lostAbove(it.attempt(), it.applied()).stream())
        .findAny();
  }

  /** A source that has the slot also has the snapshot that the slot began with. */
  private static boolean canJudge(Admissions admissions, List<Fed> channels, Setup setup) {
    TimedLsn initialSync = new TimedLsn(setup.plans().get(0).since(), 0);
    return channels.stream()
        .allMatch(it -> it.applied().equals(initialSync) || admissions.canJudge(it.attempt()));
  }
}
