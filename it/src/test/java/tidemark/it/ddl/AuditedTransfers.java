package tidemark.it.ddl;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.it.fixture.Replication;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;

/** Makes transfers on the source, and runs each audit on the replica, until it is closed. */
final class AuditedTransfers implements AutoCloseable {
  private static final int ACCOUNTS = 20_000;

  /**
   * Beyond this, transfers change no key: handovers are slow, and passing must not depend on their
   * speed.
   */
  static final int MAX_UNSEEN = 300;

  static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int8 NOT NULL DEFAULT 0, paper text);
      ALTER TABLE accounts ALTER paper SET STORAGE EXTERNAL;
      CREATE TABLE entries (amount int, pad text);
      CREATE TABLE total (id int PRIMARY KEY, credited int8 NOT NULL, entered int8 NOT NULL, transfers int8 NOT NULL);
      INSERT INTO accounts SELECT id, 0, CASE WHEN id <= 20 THEN repeat(id::text, 3000) END FROM generate_series(1, 20000) id;
      INSERT INTO total VALUES (1, 0, 0, 0)
      """;

  /** The last statement changes a key, which hands a large value from one channel to another. */
  private static final String TRANSFER =
      """
      BEGIN;
      UPDATE total SET credited = credited + 7, entered = entered + 7, transfers = transfers + 1;
      UPDATE accounts SET balance = balance + 7 WHERE id = %d;
      INSERT INTO entries (amount) VALUES (7);
      UPDATE accounts SET id = -id WHERE id IN (%2$d, -%2$d);
      COMMIT
      """;

  static final String RETRYABLE = "40001|57P01";

  static final List<String> AUDITS =
      List.of(
          "SELECT transfers, (credited, 20000, 20) = (SELECT sum(balance)::int8, count(*), count(paper) FROM accounts) FROM total",
          "SELECT transfers, entered = (SELECT coalesce(sum(amount), 0) FROM entries) FROM total",
          "SELECT transfers, true FROM total");

  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicLong committed = new AtomicLong();
  private volatile boolean regardless;
  private final Map<String, Long> audited = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<CompletableFuture<Void>> work = new ArrayList<>();
  private final Replication replication;

  private final List<Database> readerEndpoints;
  private final String retryable;

  AuditedTransfers(Replication replication) {
    this(replication, List.of(replication.replica()), RETRYABLE);
  }

  /** After a failure, a reader turns to the next of {@code readerEndpoints}. */
  AuditedTransfers(Replication replication, List<Database> readerEndpoints, String retryable) {
    this.replication = replication;
    this.readerEndpoints = readerEndpoints;
    this.retryable = retryable;
    work.add(CompletableFuture.runAsync(this::write, threads));
    AUDITS.forEach(audit -> work.add(CompletableFuture.runAsync(() -> audit(audit), threads)));
  }

  /** Makes at least so many more transfers that change a key, however far behind the replica is. */
  void handOverRegardless(int transfers) {
    regardless = true;
    long goal = committed.get() + transfers + 1;
    eventually(() -> assertThat(committed.get()).isGreaterThan(goal));
    regardless = false;
  }

  void awaitProgress(String audit) {
    awaitSeen(audit, committed.get());
  }

  void awaitSeen(long transfers) {
    awaitSeen(AUDITS.get(2), transfers);
  }

  private void awaitSeen(String audit, long before) {
    eventually(
        () -> {
          work.forEach(task -> task.getNow(null));
          assertThat(audited.getOrDefault(audit, 0L))
              .as(replication.cluster()::logTails)
              .isGreaterThan(before + 1);
        });
  }

  private void write() {
    Random random = new Random(1);
    try (Connection connection = replication.source().connect();
        Statement statement = connection.createStatement()) {
      while (!closed.get()) {
        boolean keepsUp =
            regardless || committed.get() - audited.getOrDefault(AUDITS.get(2), 0L) < MAX_UNSEEN;
        statement.execute(
            TRANSFER.formatted(
                21 + random.nextInt(ACCOUNTS - 20), keepsUp ? 1 + random.nextInt(20) : 0));
        committed.incrementAndGet();
        Wait.sleep(Duration.ofMillis(5));
      }
    } catch (SQLException e) {
      throw new AssertionError("a write failed", e);
    }
  }

  private void audit(String audit) {
    for (int attempt = 0; !closed.get(); attempt++) {
      try (Connection connection = readerEndpoints.get(attempt % readerEndpoints.size()).connect();
          PreparedStatement statement = connection.prepareStatement(audit)) {
        while (!closed.get()) {
          try (ResultSet books = statement.executeQuery()) {
            assertThat(books.next() && books.getBoolean(2)).as(audit).isTrue();
            assertThat(books.getLong(1))
                .as("the transfers seen")
                .isGreaterThanOrEqualTo(audited.getOrDefault(audit, 0L));
            audited.put(audit, books.getLong(1));
          }
          Wait.sleep(Duration.ofMillis(20));
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("a read failed: %s", e).matches(retryable);
        Wait.sleep(Duration.ofMillis(20));
      }
    }
  }

  @Override
  public void close() {
    closed.set(true);
    threads.shutdown();
    CompletableFuture.allOf(work.toArray(CompletableFuture[]::new))
        .exceptionally(
            failure -> {
              throw new AssertionError("a writer or a reader failed", failure);
            })
        .join();
  }
}
