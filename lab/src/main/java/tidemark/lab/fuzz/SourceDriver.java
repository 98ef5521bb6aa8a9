package tidemark.lab.fuzz;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.postgresql.core.TransactionState;
import tidemark.core.log.Lsn;
import tidemark.lab.fuzz.FindingException.Kind;
import tidemark.lab.fuzz.FuzzCounts.Count;
import tidemark.lab.rig.Database;

/**
 * Runs statements on the source's sessions, and records the source's state after each commit.
 *
 * <p>A call returns once every session is idle or waits for another's lock. A statement inside a
 * transaction is left waiting, since it commits nothing when it wakes. One that would commit is
 * cancelled instead, so the committed state never changes between calls.
 */
final class SourceDriver implements AutoCloseable {
  /**
   * A wait counts once it has outlasted the workload's lock timeout and the deadlock timeout.
   * PostgreSQL can leave {@code waitstart} null for the whole of a wait.
   */
  private static final String LOCK_WAIT =
      """
      SELECT l.locktype, l.mode,
             bool_or(blocker = 0 OR a.application_name LIKE '%s%%'),
             string_agg(format('pid %%s (%%s), %%s in: %%s', blocker, a.application_name, a.state, a.query), '; ')
      FROM pg_locks l, unnest(pg_blocking_pids(l.pid)) blocker LEFT JOIN pg_stat_activity a ON a.pid = blocker
      WHERE l.pid = %d AND NOT l.granted AND coalesce(l.waitstart, '-infinity') < clock_timestamp() - interval '40 ms'
      GROUP BY 1, 2
      UNION ALL
      -- VACUUM waits for a page that a waiting statement has pinned. Tidemark's own pins are brief.
      SELECT 'buffer pin', '', true, '' FROM pg_stat_activity
      WHERE pid = %2$d AND wait_event_type IN ('BufferPin', 'Buffer') AND query_start < clock_timestamp() - interval '1 s'""";

  private static final Duration POLL = Duration.ofMillis(10);

  private final Database source;
  private final SourceHistory history;
  private final InterferenceCheck interference;
  private final StatementLog log;
  private final FuzzCounts counts;
  private final Duration timeout;
  private final Map<Integer, SourceSession> sessions = new TreeMap<>();
  private final Set<Integer> linesThatWaited = new HashSet<>();
  private Connection observer;
  private String exclude = "";

  private record LockWait(String lockType, String mode, boolean forWorkload, String blockers) {}

  SourceDriver(
      Database source,
      SourceHistory history,
      InterferenceCheck interference,
      StatementLog log,
      FuzzCounts counts,
      Duration timeout) {
    this.source = source;
    this.history = history;
    this.interference = interference;
    this.log = log;
    this.counts = counts;
    this.timeout = timeout;
  }

  /** Returns false if the statement has failed or is still waiting. */
  boolean execute(FuzzStep.Sql step, int line) throws SQLException {
    cancel(step.session());
    SourceSession session = session(step.session());
    String sql = step.text();
    boolean mayCommit =
        sql.endsWith("COMMIT")
            || (session.transactionState() == TransactionState.IDLE && !sql.startsWith("BEGIN"));
    Lsn before = mayCommit ? walPosition() : Lsn.ZERO;
    counts.add(Count.STATEMENTS, 1);
    session.start(sql, line);
    Optional<LockWait> wait = awaitEndOrWait(session);
    // When CONCURRENTLY waits for a virtualxid, it has committed all that readers see. FINALIZE has
    // not.
    // Nor has a DETACH, if its last commit can bring the partition into the selection.
    boolean concurrently =
        sql.contains("CONCURRENTLY") && (exclude.isEmpty() || !sql.contains("DETACH"));
    while (mayCommit
        && wait.isPresent()
        && !(concurrently && wait.get().lockType().equals("virtualxid"))) {
      signal("pg_cancel_backend", session);
      wait = awaitEndOrWait(session);
    }
    boolean succeeded = wait.isEmpty() && takeOutcome(session);
    Lsn after = mayCommit ? walPosition() : Lsn.ZERO;
    awaitQuiet();
    if (mayCommit) {
      counts.add(Count.COMMITS, succeeded ? 1 : 0);
      history.add(
          new SourceState(
              line, before, after, SourceState.readTables(observer(), history.latest().tables())));
    }
    return succeeded;
  }

  /** Records a new state, which like all later ones lacks the tables that match these patterns. */
  void exclude(String patterns, int line) throws SQLException {
    exclude = patterns;
    SimpleQueries.execute(observer(), "SET fuzz.exclude = '" + exclude + "'");
    execute(new FuzzStep.Sql(SourceSession.SUPERUSER, "SELECT"), line);
  }

  /** Reads the tables of the latest state again, for those that were locked at the time. */
  void rereadLatestState() throws SQLException {
    history.replaceLatestTables(SourceState.readTables(observer(), history.latest().tables()));
  }

  /** Lets the sessions that the last step has woken run until they end or wait again. */
  private void awaitQuiet() throws SQLException {
    boolean anyEnded = true;
    while (anyEnded) {
      anyEnded = false;
      for (SourceSession session : sessions.values()) {
        if (session.isBusy() && awaitEndOrWait(session).isEmpty()) {
          takeOutcome(session);
          anyEnded = true;
        }
      }
    }
  }

  /** Empty once the statement has ended; otherwise it waits for another of the workload's. */
  private Optional<LockWait> awaitEndOrWait(SourceSession session) throws SQLException {
    long started = System.nanoTime();
    boolean counted = false;
    Duration poll = linesThatWaited.contains(session.line()) ? Duration.ZERO : POLL;
    for (; !session.endsWithin(poll); poll = POLL) {
      Optional<LockWait> wait = lockWait(session);
      if (wait.isEmpty()) {
        if (System.nanoTime() - started > timeout.toNanos()) {
          throw new FindingException(
              Kind.SOURCE_WAIT,
              "%s%nneither ends nor waits for a lock".formatted(log.line(session.line())));
        }
        continue;
      }
      if (wait.get().forWorkload()) {
        if (linesThatWaited.add(session.line())) {
          log.note(session.line(), "waits");
          counts.add(Count.STATEMENTS_WAITED, 1);
        }
        return wait;
      }
      counts.add(Count.STATEMENTS_WAITED_FOR_TIDEMARK, counted ? 0 : 1);
      counted = true;
      if (System.nanoTime() - started > timeout.toNanos() / 4) {
        throw new FindingException(
            Kind.SOURCE_WAIT,
            "%s%nhas waited %d s for %s on a %s, behind %s"
                .formatted(
                    log.line(session.line()),
                    timeout.toSeconds() / 4,
                    wait.get().mode(),
                    wait.get().lockType(),
                    wait.get().blockers()));
      }
    }
    return Optional.empty();
  }

  private Optional<LockWait> lockWait(SourceSession session) throws SQLException {
    String query = LOCK_WAIT.formatted(SourceSession.APPLICATION, session.pid());
    return SimpleQueries.rows(observer(), query).stream()
        .findFirst()
        .map(row -> new LockWait(row.get(0), row.get(1), "t".equals(row.get(2)), row.get(3)));
  }

  private boolean takeOutcome(SourceSession session) {
    Optional<SQLException> error = session.takeOutcome();
    error.ifPresent(
        e -> {
          String statement = log.line(session.line());
          counts.add(Count.STATEMENTS_FAILED, 1);
          log.note(session.line(), e.getSQLState() + " " + e.getMessage().split("\n", 2)[0]);
          interference.checkError(e, statement);
        });
    return error.isEmpty();
  }

  /** Cancels the statement that a session is waiting in, if there is one. */
  void cancel(int number) throws SQLException {
    while (isBusy(number)) {
      signal("pg_cancel_backend", session(number));
      session(number).endsWithin(POLL);
      awaitQuiet();
    }
  }

  /** Ends a session's backend. Its next statement gets a new connection. */
  void kill(int number) throws SQLException {
    try (SourceSession session = sessions.remove(number)) {
      if (session != null) {
        SimpleQueries.execute(
            observer(), "SELECT pg_terminate_backend(%d, 60000)".formatted(session.pid()));
      }
    }
    awaitQuiet();
  }

  private void signal(String function, SourceSession session) throws SQLException {
    SimpleQueries.execute(observer(), "SELECT %s(%d)".formatted(function, session.pid()));
  }

  /** Rolls back all transactions but the one of the given session, prepared ones too. */
  void rollBackAllBut(int spared) throws SQLException {
    for (int number : List.copyOf(sessions.keySet())) {
      if (number != spared
          && (isBusy(number) || transactionState(number) != TransactionState.IDLE)) {
        kill(number);
      }
    }
    for (String name : preparedTransactions()) {
      SimpleQueries.execute(observer(), "ROLLBACK PREPARED '" + name + "'");
    }
  }

  void killTidemarksConnections() throws SQLException {
    SimpleQueries.execute(
        observer(),
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE backend_type IN ('client backend', 'walsender') AND application_name NOT LIKE '%s%%'"""
            .formatted(SimpleQueries.APPLICATION));
  }

  /**
   * Whether PostgreSQL's decoding waits for an open transaction that has altered a composite type
   * or a table. To print a value it locks the relation that defines its row type.
   */
  boolean decodingWaitsForRowType() throws SQLException {
    String query =
        """
        SELECT FROM pg_stat_activity JOIN pg_locks l USING (pid) JOIN pg_class c ON c.oid = relation
        WHERE NOT granted AND (backend_type = 'walsender' OR query LIKE '%pg_logical_slot%') AND c.oid >= 16384""";
    return !SimpleQueries.rows(observer(), query).isEmpty();
  }

  /** The source's sessions that wait for a lock. */
  List<String> waitingSessions() throws SQLException {
    return SimpleQueries.column(
        observer(),
        """
        SELECT format('%s waits for %s in: %s', application_name, pg_blocking_pids(pid), query)
        FROM pg_stat_activity WHERE wait_event_type = 'Lock'""");
  }

  List<String> preparedTransactions() throws SQLException {
    return SimpleQueries.column(observer(), "SELECT gid FROM pg_prepared_xacts ORDER BY gid");
  }

  boolean isBusy(int number) {
    return sessions.containsKey(number) && sessions.get(number).isBusy();
  }

  TransactionState transactionState(int number) {
    return sessions.containsKey(number)
        ? sessions.get(number).transactionState()
        : TransactionState.IDLE;
  }

  SchemaSnapshot committedSchema() throws SQLException {
    return SchemaSnapshot.read(observer());
  }

  /** With the session's own uncommitted DDL, but without what its snapshot is too old for. */
  SchemaSnapshot schemaSeenBy(int number) throws SQLException {
    return SchemaSnapshot.read(session(number).connection());
  }

  private Lsn walPosition() throws SQLException {
    return Lsn.parse(SimpleQueries.value(observer(), "SELECT pg_current_wal_insert_lsn()"));
  }

  private SourceSession session(int number) throws SQLException {
    if (!sessions.containsKey(number)) {
      sessions.put(number, new SourceSession(source, number));
    }
    return sessions.get(number);
  }

  private Connection observer() throws SQLException {
    if (observer == null) {
      observer = SimpleQueries.connect(source, "observer");
      SimpleQueries.execute(
          observer,
          "SET lock_timeout = '2ms'; SET log_min_messages = fatal; SET fuzz.exclude = '"
              + exclude
              + "'");
    }
    return observer;
  }

  /** Forgets all connections, as after a crash of the source. New ones are made on demand. */
  @Override
  public void close() {
    sessions.values().forEach(SourceSession::close);
    sessions.clear();
    if (observer != null) {
      SimpleQueries.discard(observer);
      observer = null;
    }
  }
}
