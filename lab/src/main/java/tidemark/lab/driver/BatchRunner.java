package tidemark.lab.driver;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;
import tidemark.lab.workload.Batch;

/** Runs one batch on the source: on its timetable, or as fast as the source can. */
final class BatchRunner implements AutoCloseable {
  private final Database source;
  private final BatchScript batch;
  private final Thread thread = new Thread(this::work, "clerk");
  private long startNanos;
  private volatile boolean held;
  private volatile boolean pending = true;
  private volatile Optional<Lsn> abortedAt = Optional.empty();
  private volatile Optional<CommittedBatch> committed = Optional.empty();
  private volatile Optional<Exception> failure = Optional.empty();

  BatchRunner(Database source, BatchScript batch) {
    this.source = source;

    this.batch = batch;
    thread.setDaemon(true);
  }

  /** Keeps the batch from ending until the next {@link #start}. */
  void hold() {
    held = true;
  }

  /** The timetable counts from the first call. */
  void start() {
    held = false;
    if (thread.getState() == Thread.State.NEW) {
      startNanos = System.nanoTime();
      thread.start();
    }
  }

  boolean isPending() {
    requireNoFailure();
    return pending;
  }

  Optional<Lsn> abortedAt() {
    requireNoFailure();
    return abortedAt;
  }

  Optional<CommittedBatch> committed() {
    requireNoFailure();
    return committed;
  }

  private void requireNoFailure() {
    if (failure.isPresent()) {
      throw new ProblemException("a batch failed on the source", failure.get().toString(), "");
    }
  }

  private void work() {
    try (Connection connection = source.connect();
        Statement sql = connection.createStatement()) {
      connection.setAutoCommit(false);
      awaitTurn(0);
      long beganMicros = LoadedSource.nowMicros();
      batch.writeOwnRows(sql, this::awaitTurn);
      awaitTurn(1);
      while (held) {
        Wait.sleep(Duration.ofMillis(20));
      }
      batch.writeSharedRows(sql);
      pending = false;
      if (batch.spec().outcome() == Batch.Outcome.COMMIT) {
        connection.commit();
        committed =
            Optional.of(new CommittedBatch(beganMicros, LoadedSource.nowMicros(), flushed(sql)));
      } else {
        connection.rollback();
        abortedAt = Optional.of(Lsn.parse(source.value("SELECT pg_current_wal_insert_lsn()")));
      }
    } catch (SQLException | ProblemException e) {
      failure = Optional.of(e);
    }
  }

  private static Lsn flushed(Statement sql) throws SQLException {
    try (ResultSet row = sql.executeQuery("SELECT pg_current_wal_flush_lsn()")) {
      row.next();
      return Lsn.parse(row.getString(1));
    }
  }

  private void awaitTurn(double done) {
    long due = startNanos + (long) ((batch.spec().at() + batch.spec().open() * done) * 1e9);
    Wait.sleep(Duration.ofNanos(due - System.nanoTime()));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
