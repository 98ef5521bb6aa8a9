package tidemark.lab.bank;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.LoadedSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;
import tidemark.lab.workload.Batch;

/** Runs one {@link BankBatch} on the source: on its timetable, or as fast as the source can. */
final class BatchRunner implements AutoCloseable {
  private static final int STEP = 2000;

  private static final String CHANGE =
      """
      INSERT INTO statements SELECT id, id %% 1000, %3$d, now()
        FROM generate_series(%1$d, %2$d) id WHERE id %% 10 < %4$d;
      UPDATE statements SET amount = amount + 1, batch = %3$d, closed_at = now()
        WHERE id BETWEEN %1$d AND %2$d AND id %% 10 >= %4$d AND id %% 10 < %5$d;
      DELETE FROM statements WHERE id BETWEEN %1$d AND %2$d AND id %% 10 = %5$d""";

  /** Locks in key order, as the tellers do, so that there is no deadlock. */
  private static final String CHANGE_SHARED =
      """
      SELECT FROM accounts WHERE id = ANY (ARRAY%1$s::bigint[]) ORDER BY id FOR NO KEY UPDATE;
      UPDATE accounts SET currency = CASE currency WHEN 'USD' THEN 'EUR' ELSE 'USD' END
        WHERE id = ANY (ARRAY%1$s::bigint[])""";

  private final Database source;
  private final BankLoad load;
  private final BankBatch batch;
  private final Thread thread = new Thread(this::work, "clerk");
  private long startNanos;
  private volatile boolean held;
  private volatile boolean pending = true;
  private volatile Optional<Lsn> abortedAt = Optional.empty();
  private volatile Optional<Bank.CommittedBatch> committed = Optional.empty();
  private volatile Optional<Exception> failure = Optional.empty();

  BatchRunner(Database source, BankLoad load, BankBatch batch) {
    this.source = source;
    this.load = load;
    this.batch = batch;
    thread.setDaemon(true);
  }

  /** A batch's row in {@code batches} is how the {@link CommitStream} knows its commit. */
  static void createTables(Database source, List<BankBatch> batches) {
    int end = batches.stream().mapToInt(BankBatch::end).max().orElse(1);
    source.execute(
        "CREATE TABLE batches (number int PRIMARY KEY)",
        "CREATE TABLE statements (id bigint NOT NULL, amount bigint NOT NULL,"
            + " batch int NOT NULL, closed_at timestamptz NOT NULL)",
        ("INSERT INTO statements SELECT id, id %% 1000, 0, now()"
                + " FROM generate_series(1, %d) id WHERE id %% 10 >= %d")
            .formatted(end - 1, BankBatch.INSERTS),
        "ALTER TABLE statements ADD PRIMARY KEY (id)",
        "VACUUM ANALYZE statements");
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

  Optional<Bank.CommittedBatch> committed() {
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
      awaitTurn(batch.first());
      long beganMicros = LoadedSource.nowMicros();
      change(sql, batch.first(), batch.savepoint());
      if (batch.rollback() > batch.savepoint()) {
        sql.execute("SAVEPOINT half_way");
        change(sql, batch.savepoint(), batch.rollback());
        sql.execute("ROLLBACK TO half_way");
      }
      change(sql, batch.rollback(), batch.end());
      awaitTurn(batch.end());
      while (held) {
        Wait.sleep(Duration.ofMillis(20));
      }
      sql.execute("INSERT INTO batches VALUES (%d)".formatted(batch.number()));
      sql.execute(CHANGE_SHARED.formatted(Arrays.toString(batch.sharedAccounts(load))));
      pending = false;
      if (batch.spec().outcome() == Batch.Outcome.COMMIT) {
        connection.commit();
        committed =
            Optional.of(
                new Bank.CommittedBatch(beganMicros, LoadedSource.nowMicros(), flushed(sql)));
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

  private void change(Statement sql, int first, int end) throws SQLException {
    for (int from = first; from < end; from += STEP) {
      awaitTurn(from);
      int last = Math.min(end, from + STEP) - 1;
      sql.execute(
          CHANGE.formatted(from, last, batch.index() + 1, BankBatch.INSERTS, BankBatch.DELETED));
    }
  }

  private void awaitTurn(int id) {
    double done = (double) (id - batch.first()) / (batch.end() - batch.first());
    long due = startNanos + (long) ((batch.spec().at() + batch.spec().open() * done) * 1e9);
    Wait.sleep(Duration.ofNanos(due - System.nanoTime()));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
