package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.zookeeper.KeeperException;
import tidemark.core.ProblemException;
import tidemark.core.capture.Admissions;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.Leadership;
import tidemark.node.io.cluster.ZooKeeperSession;
import tidemark.node.io.replica.Installation;

/**
 * Keeps the {@link Admissions} in ZooKeeper, where they outlast the queues. The first copy has a
 * duplicate, for when ZooKeeper's data is lost. A copy that is rebuilt gets one too.
 */
public final class StoredAdmissions {
  private static final String PATH = "/admissions";
  private static final long WATCH_MILLIS = 500;

  private StoredAdmissions() {}

  public static Admissions read(ZooKeeperSession zooKeeper) throws Exception {
    return zooKeeper.read(PATH, Admissions.class).orElse(Admissions.NONE);
  }

  /** The latest that were read, for a role that must not wait for ZooKeeper. */
  public static Supplier<Admissions> watch(Scope scope, ZooKeeperSession zooKeeper)
      throws Exception {
    AtomicReference<Admissions> latest = new AtomicReference<>(read(zooKeeper));
    scope.spawn(
        "watching the admissions",
        () -> {
          while (true) {
            Thread.sleep(WATCH_MILLIS);
            try {
              zooKeeper.readStale(PATH, Admissions.class).ifPresent(latest::set);
            } catch (KeeperException e) {
              // Capture cannot add one either.
            }
          }
        });
    return latest::get;
  }

  public static void add(
      ZooKeeperSession zooKeeper, Leadership capture, long attempt, Admissions.Limits limits)
      throws Exception {
    capture.write(PATH, read(zooKeeper).with(attempt, limits));
  }

  /** Between two capture attempts. */
  static void add(ZooKeeperSession zooKeeper, Leadership capture, Admissions.Limits limits)
      throws Exception {
    add(zooKeeper, capture, capture.nextEpoch(System.currentTimeMillis()), limits);
  }

  /** Returns false unless the copy belongs to these queues. */
  public static boolean save(Session copy, Setup setup, Admissions admissions) throws SQLException {
    return copy.queryBoolean(
        "UPDATE tidemark_data.admissions SET list = ? FROM tidemark_data.setup WHERE queues = ? RETURNING true",
        Json.write(admissions.with(on(copy))),
        setup.queues());
  }

  /** Adds what the copy has to ZooKeeper's. */
  static void restore(Session copy, ZooKeeperSession zooKeeper, Leadership capture)
      throws Exception {
    capture.write(PATH, read(zooKeeper).with(on(copy)));
  }

  private static Admissions on(Session copy) throws SQLException {
    return !copy.hasRelation("tidemark_data.admissions")
        ? Admissions.NONE
        : copy.first(
                "SELECT list FROM tidemark_data.admissions WHERE list IS NOT NULL",
                row -> Json.read(row.getString(1), Admissions.class))
            .orElse(Admissions.NONE);
  }

  /** Comes before a copy is fed, or filled anew. Fails if it holds what the source has lost. */
  public static void checkNotLost(
      Admissions admissions, Copy copy, Installation installation, String replicator)
      throws SQLException {
    if (installation.stored().filter(found -> found.id().equals(replicator)).isEmpty()) {
      return;
    }
    Optional<Lsn> lost = lostAbove(admissions, installation);
    if (lost.isPresent()) {
      throw new ProblemException(
          "copy %s holds WAL that the source has lost, and is left as it is".formatted(copy.name()),
          "The copy is at %s. The source was restored to about %s, or failed over, while the copy was away."
              .formatted(installation.consistent().orElse(Lsn.ZERO), lost.get()),
          "Save what you need from the copy; if it refuses readers, \"tidemark promote --source-lost --replica URI\" opens it."
              + " Then give it an empty database, or run \"tidemark resync --all\".");
    }
  }

  /** Whether the first copy holds WAL that the source had lost when it fed the second. */
  public static boolean areOfTwoHistories(Session earlier, Session later) throws SQLException {
    return lostAbove(on(later), new Installation(earlier)).isPresent();
  }

  static Optional<Lsn> lostAbove(Admissions admissions, Installation copy) throws SQLException {
    return copy.progress().stream()
        .flatMap(it -> admissions.lostAbove(it.cursor().attempt(), it.applied()).stream())
        .findAny();
  }
}
