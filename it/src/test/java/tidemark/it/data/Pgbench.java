package tidemark.it.data;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.it.fixture.Replication.TIMEOUT;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import tidemark.lab.rig.Database;

/**
 * The tables and the "TPC-B (sort of)" transaction that PostgreSQL's manual gives for pgbench, at
 * scale 1. The lab's servers come without the program. Its history has no key.
 */
final class Pgbench implements AutoCloseable {
  private static final int CLIENTS = 2;
  private static final int STATES_PER_AUDIT = 25;

  private static final String TABLES =
      """
      CREATE TABLE pgbench_history (tid int, bid int, aid int, delta int, mtime timestamp, filler char(22));
      CREATE TABLE pgbench_tellers (tid int NOT NULL, bid int, tbalance int, filler char(84)) WITH (fillfactor = 100);
      CREATE TABLE pgbench_accounts (aid int NOT NULL, bid int, abalance int, filler char(84)) WITH (fillfactor = 100);
      CREATE TABLE pgbench_branches (bid int NOT NULL, bbalance int, filler char(88)) WITH (fillfactor = 100);
      INSERT INTO pgbench_branches (bid, bbalance) VALUES (1, 0);
      INSERT INTO pgbench_tellers (tid, bid, tbalance) SELECT tid, 1, 0 FROM generate_series(1, 10) tid;
      INSERT INTO pgbench_accounts SELECT aid, 1, 0, '' FROM generate_series(1, 100000) aid;
      ALTER TABLE pgbench_branches ADD PRIMARY KEY (bid);
      ALTER TABLE pgbench_tellers ADD PRIMARY KEY (tid);
      ALTER TABLE pgbench_accounts ADD PRIMARY KEY (aid)
      """;

  private static final String SCRIPT =
      """
      BEGIN
      UPDATE pgbench_accounts SET abalance = abalance + %3$d WHERE aid = %1$d
      SELECT abalance FROM pgbench_accounts WHERE aid = %1$d
      UPDATE pgbench_tellers SET tbalance = tbalance + %3$d WHERE tid = %2$d
      UPDATE pgbench_branches SET bbalance = bbalance + %3$d WHERE bid = 1
      INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (%2$d, 1, %1$d, %3$d, CURRENT_TIMESTAMP)
      END
      """;

  private static final String SUMS =
      """
      SELECT (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
             (SELECT sum(bbalance) FROM pgbench_branches), coalesce(sum(delta), 0), count(*)
      FROM pgbench_history
      """;

  private final AtomicBoolean stopped = new AtomicBoolean();
  private final List<CompletableFuture<Void>> clients;
  private long transactionsSeen;
  private int statesSeen;

  static void initialize(Database source) {
    source.execute(TABLES, "VACUUM ANALYZE");
  }

  /** Starts the clients. */
  Pgbench(Database source) {
    clients =
        IntStream.range(0, CLIENTS)
            .mapToObj(
                seed ->
                    CompletableFuture.runAsync(
                        () -> work(source, new Random(seed)), task -> new Thread(task).start()))
            .toList();
  }

  private void work(Database source, Random random) {
    try (Connection connection = source.connect();
        Statement statement = connection.createStatement()) {
      while (!stopped.get()) {
        String script =
            SCRIPT.formatted(
                random.nextInt(1, 100_001), random.nextInt(1, 11), random.nextInt(-5000, 5001));
        for (String line : script.lines().toList()) {
          statement.execute(line);
        }
      }
    } catch (SQLException e) {
      throw new CompletionException("a statement failed on the source", e);
    }
  }

  /** Reads until it has seen many different states. One read with unequal sums fails it. */
  void audit(Database replica) {
    int enough = statesSeen + STATES_PER_AUDIT;
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (statesSeen < enough) {
      clients.forEach(client -> client.getNow(null));
      assertThat(deadline - System.nanoTime()).as("the replica moves on").isPositive();
      read(replica);
    }
  }

  private void read(Database replica) {
    try (Connection connection = replica.connect();
        Statement statement = connection.createStatement();
        ResultSet sums = statement.executeQuery(SUMS)) {
      sums.next();
      assertThat(List.of(sums.getLong(1), sums.getLong(2), sums.getLong(3)))
          .as("the accounts, tellers and branches against the history")
          .containsOnly(sums.getLong(4));
      assertThat(sums.getLong(5)).isGreaterThanOrEqualTo(transactionsSeen);
      statesSeen += sums.getLong(5) > transactionsSeen ? 1 : 0;
      transactionsSeen = sums.getLong(5);
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as("a read failed: %s", e).isEqualTo("40001");
    }
  }

  /** Fails if any of the clients' statements did. */
  void stop() {
    stopped.set(true);
    clients.forEach(CompletableFuture::join);
  }

  @Override
  public void close() {
    stop();
  }
}
