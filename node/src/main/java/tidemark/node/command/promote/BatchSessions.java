package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import tidemark.core.promotion.StepSchedule;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.ddl.LockBudget;
import java.util.concurrent.ConcurrentLinkedDeque;
import tidemark.core.promotion.StepSchedule.Batch;
import tidemark.core.promotion.StepSchedule.Outcome;

/**
 * The further sessions on one server, which run batches of steps. Whatever goes wrong here only
 * fails a batch: its steps then get the promotion's first session.
 */
final class BatchSessions {
  private static final int MOST_SESSIONS = 32;
  private static final int LARGEST_BATCH = 32;

  /** Converting a table locks its view, its storage, and their types, indexes and constraints. */
  private static final int LOCKS_PER_OBJECT = 25;

  /** The server's own limit on parallel work, and at most half of the connections that are free. */
  private static final String SESSIONS =
      """
      SELECT least(current_setting('max_parallel_workers')::int,
        (current_setting('max_connections')::int - (SELECT sum(numbackends) FROM pg_stat_database)) / 2)
      """;

  /** A deadlock, two updates of one row of a catalog, or a lack of locks or connections. */
  private static final String COLLISIONS = "40P01|XX000|53[23]00";

  record Ended(Batch batch, Outcome outcome) {}

  private final Scope scope;
  private final SiteServer server;
  private final String token;
  private final int count;
  private final int batchSize;
  private final Deque<Session> idle = new ConcurrentLinkedDeque<>();
  private final BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();

  BatchSessions(Scope scope, SiteServer server) throws SQLException {
    this.scope = scope;
    this.server = server;
    token = server.token();
    count = countOn(server.session());
    long objects = LockBudget.locksOfBatches(server.session()) / LOCKS_PER_OBJECT;
    batchSize = (int) Math.max(1, Math.min(LARGEST_BATCH, objects / count));
  }

  static int countOn(Session session) throws SQLException {
    return (int) Math.max(1, Math.min(MOST_SESSIONS, session.number(SESSIONS)));
  }

  int count() {
    return count;
  }

  int batchSize() {
    return batchSize;
  }

  /**
   * Returns at once.
   *
   * @param limited whether the batch is ended if a user's code in it takes long
   */
  void start(Batch batch, String subject, boolean urgent, boolean limited) {
    scope.spawn("steps", () -> ended.add(new Ended(batch, run(batch, subject, urgent, limited))));
  }

  Ended awaitAny() throws InterruptedException {
    return ended.take();
  }

  private Session open() throws SQLException {
    Session session = server.openFurther(scope, token);
    session.execute(StoredSteps.SETTINGS + "; SET maintenance_work_mem = '128MB'");
    return session;
  }

  private Outcome run(Batch batch, String subject, boolean urgent, boolean limited) {
    Session session;
    try {
      Session free = idle.pollFirst();
      session = free == null ? open() : free;
    } catch (SQLException e) {
      return Outcome.COLLIDED;
    }
    int[] numbers = batch.steps().stream().mapToInt(StepSchedule.Step::number).toArray();
    StoredSteps stored = new StoredSteps(session);
    Outcome outcome = Outcome.COMMITTED;
    try {
      long started = System.nanoTime();
      List<StoredSteps.Script> scripts = stored.begin(urgent, numbers);
      boolean mayHang = limited && scripts.stream().anyMatch(StoredSteps.Script::mayRunUsersCode);
      server.monitor().watch(session, subject, urgent, mayHang ? Optional.of(List.of()) : Optional.empty());
      session.execute(scripts.stream().map(StoredSteps.Script::guarded).collect(Collectors.joining(";\n")));
      stored.commit(scripts, started);
    } catch (SQLException e) {
      outcome = String.valueOf(e.getSQLState()).matches(COLLISIONS) ? Outcome.COLLIDED : Outcome.FAILED;
    }
    server.monitor().endWatch(session);
    try {
      if (outcome != Outcome.COMMITTED) {
        session.execute("ROLLBACK");
      }
      idle.addFirst(session);
    } catch (SQLException lost) {
      // The next batch opens another.
    }
    return outcome;
  }
}
