package tidemark.node.command.verify;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BinaryOperator;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.PageRanges;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.io.source.ExportedSnapshot;
import tidemark.node.io.source.SnapshotWatchdog;

/**
 * The source or a copy, in one snapshot. Each query is a transaction of its own, so that no table
 * stays locked for longer than one piece of it takes.
 */
final class ComparedDatabase {
  /** The network timeout. Reading a piece takes far less, unless it waits behind a long lock. */
  static final Duration NETWORK_TIMEOUT = Duration.ofMinutes(10);

  private static final String BEGIN_NOW = "BEGIN READ ONLY";

  private static final String PLANS =
      """
      SET enable_seqscan = off; SET enable_tidscan = on; SET enable_hashagg = on;
      SET enable_sort = off; SET max_parallel_workers_per_gather = 0; SET work_mem = '16MB'
      """;

  @FunctionalInterface
  interface Query<T> {
    T run(Session session) throws IOException, SQLException;
  }

  private final Scope scope;
  private final String name;
  private final Database database;
  private final String begin;
  private final int jobs;
  private final Semaphore freeJobs;
  private final Optional<SnapshotWatchdog> watchdog;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  /** {@code begin} starts a transaction in the snapshot; {@code jobs} of them may run at once. */
  ComparedDatabase(Scope scope, String name, Database database, String begin, int jobs) {
    this(scope, name, database, begin, jobs, Optional.empty());
  }

  private ComparedDatabase(
      Scope scope,
      String name,
      Database database,
      String begin,
      int jobs,
      Optional<SnapshotWatchdog> watchdog) {
    this.watchdog = watchdog;
    this.scope = scope;
    this.name = name;
    this.database = database;
    this.begin = begin;
    this.jobs = jobs;
    freeJobs = new Semaphore(jobs, true);
  }

  /** Its readers give way to the source's own statements. */
  static ComparedDatabase ofSource(
      Scope scope, Database database, ExportedSnapshot export, int jobs) throws SQLException {
    SnapshotWatchdog watchdog = new SnapshotWatchdog(scope, export, database.open(scope, "check"));
    return new ComparedDatabase(
        scope, "the source", database, export.begin(), jobs, Optional.of(watchdog));
  }

  String name() {
    return name;
  }

  <T> T inSnapshot(Query<T> query) throws SQLException {
    return asJob(begin, query);
  }

  /**
   * Runs a query of some pages of one table in the snapshot. If the watchdog ends the session
   * before the answer has come, the pages are read again in halves.
   *
   * @param query is given the name to select from, and the condition for the pages
   * @param result the types of its columns
   */
  void read(
      String table,
      PageRanges.Range range,
      BinaryOperator<String> query,
      List<String> result,
      Session.RowReader<?> taker)
      throws SQLException {
    AtomicBoolean answered = new AtomicBoolean();
    try {
      inSnapshot(
          session -> {
            session.execute("LOCK ONLY " + table + " IN ACCESS SHARE MODE");
            RestrictedTableReader tableReader =
                RestrictedTableReader.enter(session, presentAccessTo(table));
            return tableReader.run(
                query.apply(tableReader.relation(), range.condition()),
                result,
                sql -> {
                  answered.set(each(session, sql, taker));
                  return true;
                });
          });
    } catch (SQLException e) {
      if (watchdog.isEmpty()
          || e.getSQLState() == null
          || !Database.isUnavailable(e)
          || !range.canBeHalved()) {
        throw e;
      } else if (!answered.get()) {
        for (PageRanges.Range half : range.halves()) {
          read(table, half, query, result, taker);
        }
      }
    }
  }

  /** Not as a prepared statement: a generated column's expression may hold a question mark. */
  private static boolean each(Session session, String query, Session.RowReader<?> taker)
      throws SQLException {
    try (Statement statement = session.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      try (ResultSet rows = statement.executeQuery(query)) {
        while (rows.next()) {
          taker.read(rows);
        }
      }
    }
    return true;
  }

  <T> T inNewSnapshot(Query<T> query) throws SQLException {
    return asJob(BEGIN_NOW, query);
  }

  /** In a new snapshot. Whatever the query writes is rolled back. */
  <T> T asTrial(Query<T> query) throws SQLException {
    return asJob("BEGIN READ WRITE", query);
  }

  /** Takes no job of its own, since its caller has one. */
  private TableAccess presentAccessTo(String table) throws SQLException {
    return run(session -> within(session, BEGIN_NOW, own -> TableAccess.of(own, table)));
  }

  /** Waits while all jobs are taken. */
  private <T> T asJob(String start, Query<T> query) throws SQLException {
    try {
      freeJobs.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("reading " + name + " was interrupted", e);
    }
    try {
      return run(session -> within(session, start, query));
    } finally {
      freeJobs.release();
    }
  }

  void runAll(List<Task> tasks) throws Exception {
    try (Scope running = scope.own(new Scope())) {
      running.runAll("verify", Math.max(1, Math.min(jobs, tasks.size())), tasks);
    }
  }

  private static <T> T within(Session session, String start, Query<T> query)
      throws IOException, SQLException {
    try {
      session.execute(start);
      return query.run(session);
    } finally {
      if (!session.connection().isClosed()) {
        session.execute("ROLLBACK");
      }
    }
  }

  private <T> T run(Query<T> query) throws SQLException {
    try {
      Session session = idle.poll();
      if (session == null) {
        session = database.open(scope, "verify").withNetworkTimeout(NETWORK_TIMEOUT);
        session.execute(PLANS);
        if (watchdog.isPresent()) {
          watchdog.get().watch(session);
        }
      }
      try {
        T result = query.run(session);
        watchdog.ifPresent(SnapshotWatchdog::rowsMoved);
        return result;
      } finally {
        if (!session.connection().isClosed()) {
          idle.add(session);
        }
      }
    } catch (SQLException e) {
      throw new SQLException(
          "reading " + name + " failed: " + Database.firstLine(e), e.getSQLState(), e);
    } catch (IOException e) {
      throw new SQLException("reading " + name + " failed: " + e.getMessage(), e);
    }
  }
}
