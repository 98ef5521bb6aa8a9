package tidemark.lab.product;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.lab.product.Replication.eventually;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Wait;

/**
 * Moves money on a source until it is closed, and audits the replica meanwhile. Each transfer
 * leaves a numbered entry, so that a state is whole only if the entries explain the balances.
 */
final class Transfers implements AutoCloseable {
  static final String SCHEMA =
      """
      CREATE TABLE accounts (id int PRIMARY KEY, balance int8 NOT NULL DEFAULT 0, pad text DEFAULT repeat('x', 200));
      CREATE TABLE entries (number serial PRIMARY KEY, account int NOT NULL, amount int NOT NULL);
      CREATE TABLE total (id int PRIMARY KEY, entries int8 NOT NULL);
      INSERT INTO accounts SELECT generate_series(1, 200000);
      INSERT INTO total VALUES (1, 0)
      """;

  private static final String TRANSFER =
      """
      WITH credited AS (UPDATE accounts SET balance = balance + 7 WHERE id = %d RETURNING id),
           counted AS (UPDATE total SET entries = entries + 1)
      INSERT INTO entries (account, amount) SELECT id, 7 FROM credited
      """;

  private static final String AUDIT =
      """
      SELECT entries, entries = (SELECT count(*) FROM entries)
                      AND (200000, entries * 7) = (SELECT count(*), sum(balance)::int8 FROM accounts)
      FROM total
      """;

  private final AtomicBoolean closed = new AtomicBoolean();
  private final AtomicLong committed = new AtomicLong();
  private final AtomicLong audited = new AtomicLong(-1);
  private final ExecutorService threads = Executors.newFixedThreadPool(2);
  private final List<CompletableFuture<Void>> work;

  private final Replication replication;

  Transfers(Replication replication) {
    this.replication = replication;
    work =
        List.of(
            CompletableFuture.runAsync(() -> write(replication.source()), threads),
            CompletableFuture.runAsync(() -> audit(replication.replica()), threads));
  }

  /** Waits until a reader has seen a transfer that had not been made when this was called. */
  void awaitProgress() {
    long before = committed.get();
    eventually(
        () -> {
          work.forEach(task -> task.getNow(null));
          assertThat(audited.get()).as(replication.cluster()::logTails).isGreaterThan(before);
        });
  }

  private void write(Database source) {
    Random random = new Random(1);
    while (!closed.get()) {
      try (Connection connection = source.connect();
          Statement statement = connection.createStatement()) {
        while (!closed.get()) {
          statement.execute(TRANSFER.formatted(1 + random.nextInt(200_000)));
          committed.incrementAndGet();
          Wait.sleep(Duration.ofMillis(1));
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("a write failed: %s", e).matches("08...|57P0.");
        Wait.sleep(Duration.ofMillis(50));
      }
    }
  }

  private void audit(Database replica) {
    while (!closed.get()) {
      try (Connection connection = replica.connect();
          Statement statement = connection.createStatement();
          ResultSet books = statement.executeQuery(AUDIT)) {
        assertThat(books.next() && books.getBoolean(2)).as("the books balance").isTrue();
        assertThat(books.getLong(1)).as("the entries seen").isGreaterThanOrEqualTo(audited.get());
        audited.set(books.getLong(1));
      } catch (SQLException e) {
        // Not ready, not there yet, dropped by a copy that starts over, or the server is away.
        assertThat(e.getSQLState())
            .as("a read failed: %s", e)
            .matches("40001|40P01|42P01|08...|57P0.");
      }
      Wait.sleep(Duration.ofMillis(200));
    }
  }

  /** Fails if a write failed or a read was wrong. */
  @Override
  public void close() {
    closed.set(true);
    threads.shutdown();
    work.forEach(CompletableFuture::join);
  }
}
