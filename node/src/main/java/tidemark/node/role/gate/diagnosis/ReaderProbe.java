package tidemark.node.role.gate.diagnosis;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.LockHolders;
import tidemark.node.status.Status;

/**
 * Observes what readers get from one server, by asking what they would. On a head that takes the
 * readers' own way to every shard. While the site is late, it also finds the tables that refuse
 * because their schema is ahead of it, and who holds up a schema change on a head.
 */
final class ReaderProbe {
  /** What the gate wants to know of the server. */
  enum Interest {
    /** It is a spare head, or is not open. */
    NONE,
    ANSWERS,
    DELAYS_TOO
  }

  /** A relation's last change above the consistent LSN, and since when it has had one. */
  private record Change(Lsn commit, long seenNanos) {}

  private static final long PAUSE_MILLIS = 400;
  private static final long FIRST_LOOK_MILLIS = 500;
  private static final Duration NETWORK_TIMEOUT = Duration.ofSeconds(10);

  /** Every schema change makes its table refuse for a moment. */
  private static final long USUAL_REFUSAL_NANOS = Duration.ofMillis(1500).toNanos();

  /** A new reader has to connect to the server and its shards, so that is tried this often. */
  private static final int ROUNDS_PER_RENEWAL = 5;

  private static final String NOT_ACCEPTING_CONNECTIONS = "55000";

  private static final String REFUSING_SHARD = Sql.load(ReaderProbe.class, "refusing-shard.sql");
  private static final String RENEWAL = "SELECT tidemark_data.disconnect('tidemark_' || ?::int)";
  private static final String CHANGED =
      "SELECT relation, max(lsn) FROM tidemark_data.changed WHERE lsn > (SELECT tidemark.lsn()) GROUP BY relation";
  private static final String CHANGED_ON_SHARDS =
      Sql.load(ReaderProbe.class, "changed-on-shards.sql");
  private static final String LOCKED = "SELECT name FROM tidemark_data.locked";
  private static final String LOCKED_ON_SHARDS =
      " UNION ALL SELECT name || ' on shard ' || substring(tableoid::regclass::text FROM '[0-9]+$') FROM tidemark_data.locked_on_shards";
  private static final String CUTOFFS =
      "SELECT count(*) FILTER (WHERE state = 'kept'), count(*) FILTER (WHERE state = 'pinned'),"
          + " count(*) FILTER (WHERE state NOT IN ('kept', 'pinned', 'expired')), coalesce(sum(bytes), 0) FROM tidemark.cutoffs";
  private static final String GATES_SESSION =
      "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND usename = current_user"
          + " AND application_name = 'tidemark head' AND wait_event_type = 'Lock'";

  private final Site site;
  private final DatabaseUri server;
  private final ReaderAnswers answers = new ReaderAnswers();
  private final LockHolders holders = new LockHolders();
  private final CountDownLatch firstLook = new CountDownLatch(1);
  private final AtomicBoolean awaited = new AtomicBoolean();
  private Interest interest = Interest.NONE;
  private List<String> copiesRead = List.of();
  private Scope connection = new Scope();
  private volatile Map<Integer, Change> changes = Map.of();
  private boolean hasReadChanges;
  private volatile Optional<String> blocker = Optional.empty();
  private volatile Optional<Status.Cutoffs> cutoffs = Optional.empty();

  ReaderProbe(Site site, DatabaseUri server) {
    this.site = site;
    this.server = server;
  }

  void start(Scope term) {
    term.spawnWithRetry(new Retry("asking " + server + " as a reader"), unused -> run());
  }

  synchronized void setInterest(Interest now) {
    interest = now;
    notifyAll();
  }

  /** A query can hang on a frozen copy for long after new readers have been sent to another. */
  synchronized void setCopiesRead(List<String> names) {
    if (!names.equals(copiesRead)) {
      copiesRead = names;
      connection.fail(new SQLException("the head has turned to another copy"));
    }
  }

  private synchronized Scope newConnection() {
    connection = new Scope();
    return connection;
  }

  ReaderAnswers answers() {
    return answers;
  }

  /** Whether a first round of questions has ended well, or the server is known to be failing. */
  boolean hasLooked() {
    return firstLook.getCount() == 0;
  }

  /** Only the first caller waits, and not for long. */
  void awaitFirstLook() {
    if (!awaited.getAndSet(true)) {
      boolean unused =
          Uninterruptibles.awaitUninterruptibly(
              firstLook, FIRST_LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Who holds up the gate's session on this head, if anyone does. */
  Optional<String> blocker() {
    return blocker;
  }

  Optional<Status.Cutoffs> cutoffs() {
    return cutoffs;
  }

  /** The relations that have long refused readers at this LSN, each with the commit it awaits. */
  Map<Integer, Lsn> changedAbove(Lsn consistent, long nowNanos) {
    return changes.entrySet().stream()
        .filter(each -> !consistent.covers(each.getValue().commit()))
        .filter(each -> nowNanos - each.getValue().seenNanos() > USUAL_REFUSAL_NANOS)
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().commit()));
  }

  private synchronized Interest awaitInterest() throws InterruptedException {
    while (interest == Interest.NONE) {
      wait();
    }
    return interest;
  }

  private void run() throws Exception {
    for (; ; Thread.sleep(PAUSE_MILLIS)) {
      awaitInterest();
      answers.asking(System.nanoTime());
      try (Scope attempt = newConnection()) {
        attempt.runInterruptibly(
            "a reader of " + server,
            () -> keepAsking(Database.replica(server).open(attempt, "health")));
      } catch (SQLException e) {
        failed(e);
      }
    }
  }

  /** The session is kept: a server that is full of readers answers them. */
  private void keepAsking(Session session) throws SQLException, InterruptedException {
    // A query that hangs would hold a snapshot on the head, and on the other shards.
    session.withNetworkTimeout(NETWORK_TIMEOUT).execute("SET statement_timeout = '5s'");
    boolean turnedAway = false;
    Optional<String> lock = Optional.empty();
    for (long round = 1; ; round++, Thread.sleep(PAUSE_MILLIS)) {
      boolean late = awaitInterest() == Interest.DELAYS_TOO;
      answers.asking(System.nanoTime());
      try {
        if (turnedAway || round % ROUNDS_PER_RENEWAL == 0) {
          turnedAway = true;
          connectAsANewReader();
          turnedAway = false;
        }
        if (hasShards()) {
          findBlocker(session, late);
          if (round % ROUNDS_PER_RENEWAL == 0) {
            session.call(RENEWAL, round / ROUNDS_PER_RENEWAL % site.shards());
          }
        }
        Optional<String> refusal = ask(session);
        findChanges(session, late || !hasReadChanges || !changes.isEmpty());
        firstLook.countDown();
        if (lock.isPresent() || round % ROUNDS_PER_RENEWAL == 0) {
          lock = findLock(session);
        }
        (refusal.isPresent() ? refusal : lock)
            .ifPresentOrElse(answers::failed, () -> answers.answered(System.nanoTime()));
        if (refusal.isEmpty() && round % ROUNDS_PER_RENEWAL == 0) {
          cutoffs =
              session.first(
                  CUTOFFS,
                  row ->
                      new Status.Cutoffs(
                          row.getInt(1), row.getInt(2), row.getInt(3), row.getLong(4)));
        }
      } catch (SQLException e) {
        if (session.connection().isClosed()) {
          throw e;
        }
        failed(e);
      }
    }
  }

  private void failed(SQLException e) {
    answers.failed(Database.firstLine(e));
    if (answers.isFailing(System.nanoTime())) {
      firstLook.countDown();
    }
  }

  /** The probe's own query reads no table, so it looks for readers who hang on one, or would. */
  private Optional<String> findLock(Session session) throws SQLException {
    return session.texts(LOCKED + (hasShards() ? LOCKED_ON_SHARDS : "")).stream()
        .findFirst()
        .map(name -> "it waits for a lock on " + name);
  }

  /**
   * Fails if the server lets nobody in. One that is full, or refuses our login, may serve others.
   */
  private void connectAsANewReader() throws SQLException {
    try (Scope scope = new Scope()) {
      Database.replica(server).open(scope, "admission").connection().close();
    } catch (SQLException e) {
      if (Database.isUnavailable(e) || NOT_ACCEPTING_CONNECTIONS.equals(e.getSQLState())) {
        throw e;
      }
    }
  }

  private Optional<String> ask(Session session) throws SQLException {
    session.call("SELECT tidemark.guard()");
    return hasShards() ? session.texts(REFUSING_SHARD).stream().findFirst() : Optional.empty();
  }

  private void findBlocker(Session session, boolean late) throws SQLException {
    Optional<Integer> waiting =
        late ? session.first(GATES_SESSION, row -> row.getInt(1)) : Optional.empty();
    Optional<String> found =
        waiting.isPresent() ? LockHolders.of(session, waiting.get()) : Optional.empty();
    if (holders.isNews(found.isPresent())) {
      blocker = found;
    }
  }

  private void findChanges(Session session, boolean late) throws SQLException {
    Map<Integer, Change> found = new HashMap<>();
    if (late) {
      // What a new gate finds may have been so for long.
      Duration age = hasReadChanges ? Duration.ZERO : Duration.ofHours(1);
      Change first = new Change(Lsn.ZERO, System.nanoTime() - age.toNanos());
      for (Map.Entry<Integer, Lsn> each :
          session.list(
              hasShards() ? CHANGED_ON_SHARDS : CHANGED,
              row -> Map.entry(row.getInt(1), new Lsn(row.getLong(2))))) {
        long seenNanos = changes.getOrDefault(each.getKey(), first).seenNanos();
        found.put(each.getKey(), new Change(each.getValue(), seenNanos));
      }
    }
    changes = found;
    hasReadChanges = true;
  }

  private boolean hasShards() {
    return !site.heads().isEmpty();
  }
}
