package tidemark.node.command.promote;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import tidemark.core.promotion.StepSchedule;
import tidemark.core.promotion.StepSchedule.Batch;
import tidemark.core.promotion.StepSchedule.Outcome;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.SpareConnections;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.ddl.LockBudget;

/**
 * The further sessions on one server, which run batches of steps. Whatever goes wrong here only
 * fails a batch: its steps then get the promotion's first session.
 */
final class BatchSessions {
  private static final int MOST_SESSIONS = 32;
  private static final int LARGEST_BATCH = 32;

  /** Converting a table locks its view, its storage, and their types, indexes and constraints. */
  private static final int LOCKS_PER_OBJECT = 25;

  /** After a lost source, a table may refuse writes until its unique indexes have been built. */
  private static final String FOR_INDEX_BUILDS =
      "SET maintenance_work_mem = '256MB'; SET max_parallel_maintenance_workers = 7";

  /** A deadlock, two updates of one row of a catalog, or a lack of locks or connections. */
  private static final String COLLISIONS = "40P01|XX000|53[23]00";

  private record Job(Batch batch, String subject, boolean urgent, boolean limited) {}

  record Ended(Batch batch, Outcome outcome) {}

  private final Scope scope;
  private final SiteServer server;
  private final String token;
  private final String settings;
  private final int count;
  private final int countBesideWriters;
  private final int batchSize;
  private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();
  private int threads;
  private int running;
  private final BlockingQueue<Ended> ended = new LinkedBlockingQueue<>();

  BatchSessions(Scope scope, SiteServer server, String settings, int applyConnections)
      throws SQLException {
    this.settings = settings;
    this.scope = scope;
    this.server = server;
    token = server.token();
    count = countOn(server.session(), applyConnections);
    countBesideWriters = countOn(server.session(), 0);
    long objects = LockBudget.locksOfBatches(server.session()) / LOCKS_PER_OBJECT;
    batchSize = (int) Math.max(1, Math.min(LARGEST_BATCH, objects / count));
  }

  /**
   * As many as the server allows for parallel work, or as apply had there: the fence has freed
   * those.
   */
  static int countOn(Session session, int applyConnections) throws SQLException {
    long workers = session.number("SELECT current_setting('max_parallel_workers')");
    return SpareConnections.upTo(
        Math.min(MOST_SESSIONS, Math.max(workers, applyConnections)), session);
  }

  int count(boolean besideWriters) {
    return besideWriters ? countBesideWriters : count;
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
    jobs.add(new Job(batch, subject, urgent, limited));
    if (++running > threads) {
      threads++;
      scope.spawn("steps", this::serve);
    }
  }

  Ended awaitAny() throws InterruptedException {
    running--;
    return ended.take();
  }

  private void serve() throws InterruptedException {
    Optional<Session> session = Optional.empty();
    while (true) {
      Job job = jobs.take();
      Outcome outcome = Outcome.COMMITTED;
      try {
        session = Optional.of(session.isPresent() ? session.get() : open());
        run(job, session.get());
      } catch (SQLException e) {
        boolean collided = session.isEmpty() || String.valueOf(e.getSQLState()).matches(COLLISIONS);
        outcome = collided ? Outcome.COLLIDED : Outcome.FAILED;
        session = session.filter(BatchSessions::rollsBack);
      }
      ended.add(new Ended(job.batch(), outcome));
    }
  }

  private Session open() throws SQLException {
    Session session = server.openFurther(scope, token);
    session.execute(settings + "; " + FOR_INDEX_BUILDS);
    return session;
  }

  private void run(Job job, Session session) throws SQLException {
    long started = System.nanoTime();
    StoredSteps stored = new StoredSteps(session);
    List<StoredSteps.Script> scripts =
        stored.begin(
            job.urgent(),
            job.batch().steps().stream().mapToInt(StepSchedule.Step::number).toArray());
    boolean mayHang =
        job.limited() && scripts.stream().anyMatch(StoredSteps.Script::mayRunUsersCode);
    server
        .monitor()
        .watch(
            session,
            job.subject(),
            job.urgent(),
            mayHang ? Optional.of(List.of()) : Optional.empty());
    try {
      session.execute(
          scripts.stream().map(StoredSteps.Script::guarded).collect(Collectors.joining(";\n")));
    } finally {
      server.monitor().endWatch(session);
    }
    stored.commit(scripts, started);
  }

  /** False if the session is lost. */
  private static boolean rollsBack(Session session) {
    try {
      session.execute("ROLLBACK");
      return true;
    } catch (SQLException e) {
      return false;
    }
  }
}
