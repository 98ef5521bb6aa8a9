package tidemark.node.role.gate.rebuild;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Scope;

/**
 * Tells a rebuild that hangs from one that is slow, by the progress that its servers report. It
 * reads only their memory, so a disk that hangs does not stop it. Its sessions also show the
 * workers of other copies that this one is being rebuilt.
 */
final class LoadWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LoadWatch.class);
  private static final String ACTIVITY = Sql.load(LoadWatch.class, "load-activity.sql");
  private static final long PAUSE_MILLIS = 500;

  private record Activity(boolean inStatement, boolean computes, boolean runs, String progress) {}

  private final Duration limit;

  /**
   * The limit while a statement shows neither progress nor a wait. It may be stuck in a call to the
   * file system, or only have much to compute. So this doubles for the try after one that met it.
   */
  private volatile Duration nextRunLimit;

  /** One watch serves all tries at a rebuild. */
  LoadWatch(Duration limit) {
    this.limit = limit;
    nextRunLimit = limit;
  }

  /** Calls {@code hangs} again and again while no target has got anywhere for too long. */
  void start(Scope scope, List<Copy> targets, Runnable hangs) {
    Duration runLimit = nextRunLimit;
    scope.spawn(
        "watching the load",
        () -> {
          while (true) {
            Thread.sleep(PAUSE_MILLIS);
            try (Scope connections = scope.own(new Scope())) {
              List<Session> sessions = new ArrayList<>();
              for (Copy target : targets) {
                sessions.add(Database.replica(target.uri()).open(connections, "rebuild"));
              }
              keepWatching(sessions, runLimit, hangs);
            } catch (SQLException e) {
              LOG.debug("the load cannot be watched", e); // ServerWatch notices a silent server.
            }
          }
        });
  }

  private void keepWatching(List<Session> sessions, Duration runLimit, Runnable hangs)
      throws SQLException, InterruptedException {
    List<Activity> before = List.of();
    for (long movedNanos = System.nanoTime(); ; Thread.sleep(PAUSE_MILLIS)) {
      long askedNanos = System.nanoTime();
      List<Activity> now = new ArrayList<>();
      for (Session session : sessions) {
        now.addAll(
            session.list(
                ACTIVITY,
                row ->
                    new Activity(
                        row.getBoolean(1),
                        row.getBoolean(2),
                        row.getBoolean(3),
                        row.getString(4))));
      }
      boolean runs = now.stream().anyMatch(Activity::runs);
      if (!now.equals(before)
          || now.stream().anyMatch(Activity::computes)
          || now.stream().noneMatch(Activity::inStatement)) {
        movedNanos = System.nanoTime();
      } else if (askedNanos - movedNanos > (runs ? runLimit : limit).toNanos()) {
        if (runs) {
          nextRunLimit = runLimit.multipliedBy(2);
        }
        hangs.run();
      }
      before = now;
    }
  }
}
