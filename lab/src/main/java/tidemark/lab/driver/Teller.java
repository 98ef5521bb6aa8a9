package tidemark.lab.driver;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ReconnectingConnection;

/** One connection that commits transactions, each exactly once, through restarts of the source. */
final class Teller implements AutoCloseable {
  private static final String UNIQUE_VIOLATION = "23505";
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int BULK = 200;

  @FunctionalInterface
  private interface Transaction {
    void run() throws SQLException;
  }

  private final ReconnectingConnection source;
  private final Pace pace;
  private final TellerScript script;
  private final IntConsumer committed;
  private volatile boolean open = true;
  private volatile String lastFailure = "";

  Teller(Database source, Pace pace, TellerScript script, IntConsumer committed) {
    this.source = new ReconnectingConnection(() -> connect(source, script));
    this.pace = pace;
    this.script = script;
    this.committed = committed;
  }

  private static Connection connect(Database source, TellerScript script) throws SQLException {
    Connection connection = source.connect();
    try {
      script.prepare(connection);
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  /** When several transactions are overdue, they are sent in one round trip. */
  void work(LoadPeriod period) {
    for (int number = period.claim(1); open && period.awaitDue(number); number = period.claim(1)) {
      List<Integer> numbers = new ArrayList<>(List.of(number));
      while (numbers.size() < pace.pipeline() && (number = period.claimIfDue()) > 0) {
        numbers.add(number);
      }
      commit(numbers);
    }
  }

  /** Commits {@link Pace#width} of them as one transaction, when the last is due. */
  void workWide(LoadPeriod period) {
    for (int first = period.claim(pace.width());
        open && period.awaitDue(first);
        first = period.claim(pace.width())) {
      List<Integer> numbers =
          IntStream.range(first, first + pace.width()).takeWhile(period::awaitDue).boxed().toList();
      commitOnce(numbers, () -> script.commitTogether(source.get(), numbers));
    }
  }

  void workOneByOne(LoadPeriod period) {
    for (int number = period.claim(1); open && period.awaitDue(number); number = period.claim(1)) {
      commit(number);
    }
  }

  /** For a period whose transactions are all due at once. */
  void workInBulk(LoadPeriod period) {
    int end = period.firstNotDue();
    for (int first = period.claim(BULK); open && first < end; first = period.claim(BULK)) {
      commit(IntStream.range(first, Math.min(end, first + BULK)).boxed().toList());
    }
  }

  private void commit(List<Integer> numbers) {
    if (numbers.size() == 1) {
      commit(numbers.get(0));
      return;
    }
    try {
      script.commitEach(source.get(), numbers);
      numbers.forEach(committed::accept);
    } catch (SQLException someMayHaveCommitted) {
      source.drop();
      numbers.forEach(this::commit);
    }
  }

  String lastFailure() {
    return lastFailure;
  }

  private void commit(int number) {
    commitOnce(List.of(number), () -> script.commit(source.get(), number));
  }

  private void commitOnce(List<Integer> numbers, Transaction transaction) {
    while (open) {
      try {
        transaction.run();
      } catch (SQLException failure) {
        // If its rows exist, an earlier attempt committed and only its answer was lost.
        if (!UNIQUE_VIOLATION.equals(failure.getSQLState())) {
          lastFailure = failure.toString();
          source.drop();
          LockSupport.parkNanos(RETRY_NANOS);
          continue;
        }
      }
      numbers.forEach(committed::accept);
      return;
    }
  }

  /** May be called from another thread. */
  @Override
  public void close() {
    open = false;
    source.drop();
  }
}
