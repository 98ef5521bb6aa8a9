package tidemark.node.verify;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedQueue;
import tidemark.node.postgres.Database;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;
import tidemark.node.task.Task;

/**
 * The source or a copy, in one snapshot. Each query is a transaction of its own, so that no table
 * stays locked for longer than one piece of it takes.
 */
final class Side {
  /** A piece takes far less, unless it waits behind a long lock. */
  static final Duration SILENCE = Duration.ofMinutes(10);

  private static final String PLANS =
      """
      SET enable_seqscan = off; SET enable_tidscan = on; SET enable_hashagg = on;
      SET enable_sort = off; SET max_parallel_workers_per_gather = 0; SET work_mem = '16MB'
      """;

  @FunctionalInterface
  interface Query<T> {
    T run(Session session) throws SQLException;
  }

  private final Scope scope;
  private final String name;
  private final Database database;
  private final String begin;
  private final int jobs;
  private final ConcurrentLinkedQueue<Session> idle = new ConcurrentLinkedQueue<>();

  /** {@code begin} starts a transaction in the snapshot; {@code jobs} of them may run at once. */
  Side(Scope scope, String name, Database database, String begin, int jobs) {
    this.scope = scope;
    this.name = name;
    this.database = database;
    this.begin = begin;
    this.jobs = jobs;
  }

  String name() {
    return name;
  }

  <T> T inSnapshot(Query<T> query) throws SQLException {
    return run(begin, query);
  }

  <T> T atPresent(Query<T> query) throws SQLException {
    return run("BEGIN READ ONLY", query);
  }

  void runAll(List<Task> tasks) throws Exception {
    try (Scope running = scope.own(new Scope())) {
      running.runAll("verify", Math.max(1, Math.min(jobs, tasks.size())), tasks);
    }
  }

  private <T> T run(String start, Query<T> query) throws SQLException {
    try {
      Session session = idle.poll();
      if (session == null) {
        session = database.open(scope, "verify").impatient(SILENCE);
        session.execute(PLANS);
      }
      try {
        session.execute(start);
        return query.run(session);
      } finally {
        if (!session.connection().isClosed()) {
          session.execute("ROLLBACK");
          idle.add(session);
        }
      }
    } catch (SQLException e) {
      throw new SQLException(
          "reading " + name + " failed: " + Database.firstLine(e), e.getSQLState(), e);
    }
  }
}
