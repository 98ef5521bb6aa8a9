package tidemark.it.promotion;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.contents;
import static tidemark.it.fixture.Replication.eventually;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import tidemark.core.log.Lsn;
import tidemark.it.fixture.Schemas;
import tidemark.it.fixture.Servers;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Postgres;
import tidemark.lab.rig.Wait;

/**
 * Trades on a source of {@code shop.sql}, a day a transaction, until that refuses or goes away, and
 * audits the replica until it is closed. The source's state after any day can be made again.
 */
final class ShopWorkload implements AutoCloseable {
  private static final Executor OWN_THREAD = task -> new Thread(task).start();
  private static final String AUDIT =
      """
      SELECT days, (SELECT count(*) FROM orders) = 100 + days AND (SELECT count(*) FROM events) = 60 + days
                   AND (SELECT count(*) FROM seats) = 3 - days % 2 AND (SELECT sum(changes) FROM customers) = days
      FROM counter
      """;

  /** The WAL's end before and after a day's commit. */
  private record Span(Lsn before, Lsn after) {}

  private final Postgres.Version version;
  private final Map<Integer, Span> commits = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> writer;
  private final CompletableFuture<Void> auditor;
  private volatile boolean writing = true;
  private volatile boolean auditing = true;
  private volatile int acknowledged;
  private volatile int seen;
  private volatile List<Database> readerEndpoints;

  ShopWorkload(Database source, List<Database> readerEndpoints) {
    version =
        source.value("SHOW server_version").startsWith("15")
            ? Postgres.Version.V15
            : Postgres.Version.DEFAULT;
    this.readerEndpoints = readerEndpoints;
    writer = CompletableFuture.runAsync(() -> write(source), OWN_THREAD);
    auditor = CompletableFuture.runAsync(this::audit, OWN_THREAD);
  }

  static Database shop(Database empty) {
    // The driver cannot find the end of a BEGIN ATOMIC body within a script.
    empty.execute(Schemas.script("shop.sql").split("(?<=; END;)\n", -1));
    return empty;
  }

  int acknowledged() {
    return acknowledged;
  }

  void awaitCommitted(int days) {
    int goal = acknowledged + days;
    eventually(() -> assertThat(check().acknowledged).isGreaterThan(goal));
  }

  /** Waits until a reader has seen all that has been committed so far, and a few days at least. */
  void awaitSeen() {
    int goal = Math.max(20, acknowledged);
    eventually(() -> assertThat(check().seen).isGreaterThanOrEqualTo(goal));
  }

  void stopWriting() {
    writing = false;
    writer.join();
  }

  /**
   * Checks that the database holds the source's rows as of the LSN, and all that any reader saw.
   * Returns how many days that is.
   */
  int assertStateAt(Lsn lsn, Database promoted) {
    stopWriting();
    readerEndpoints = List.of(promoted);
    int days = Integer.parseInt(promoted.value("SELECT days FROM counter"));
    eventually(() -> assertThat(check().seen).isEqualTo(days));
    close();
    if (commits.containsKey(days)) {
      assertThat(commits.get(days).before()).isLessThan(lsn);
    }
    if (commits.containsKey(days + 1)) {
      assertThat(commits.get(days + 1).after()).isGreaterThan(lsn);
    }
    Database again = shop(Servers.newDatabase(version));
    again.execute(
        "DO $$ BEGIN FOR day IN 1..%d LOOP CALL trade(day); END LOOP; END $$".formatted(days));
    assertThat(contents(promoted, again)).isEqualTo(contents(again, again));
    return days;
  }

  private ShopWorkload check() {
    writer.getNow(null);
    auditor.getNow(null);
    return this;
  }

  private void write(Database source) {
    try (Connection connection = source.connect();
        Statement statement = connection.createStatement()) {
      for (int day = 1; writing; day++) {
        statement.execute("BEGIN; CALL trade(" + day + ")");
        Lsn before = endOfWal(statement);
        statement.execute("COMMIT");
        acknowledged = day;
        commits.put(day, new Span(before, endOfWal(statement)));
        Wait.sleep(Duration.ofMillis(day < 500 ? 3 : 30));
      }
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("a write failed: %s", e).matches("08...|57P0.");
    }
  }

  private static Lsn endOfWal(Statement statement) throws SQLException {
    try (ResultSet row = statement.executeQuery("SELECT pg_current_wal_insert_lsn()")) {
      row.next();
      return Lsn.parse(row.getString(1));
    }
  }

  private void audit() {
    for (int turn = 0; auditing; turn++) {
      List<Database> endpoints = readerEndpoints;
      try (Connection connection = endpoints.get(turn % endpoints.size()).connect();
          Statement statement = connection.createStatement();
          ResultSet books = statement.executeQuery(AUDIT)) {
        assertThat(books.next() && books.getBoolean(2)).as("the books balance").isTrue();
        assertThat(books.getInt(1)).as("the days seen").isGreaterThanOrEqualTo(seen);
        seen = books.getInt(1);
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("a read failed: %s", e).matches("40001|40P01|08...|57P0.");
      }
      Wait.sleep(Duration.ofMillis(20));
    }
  }

  /** Fails if a write failed or a read was wrong. */
  @Override
  public void close() {
    auditing = false;
    stopWriting();
    auditor.join();
  }
}
