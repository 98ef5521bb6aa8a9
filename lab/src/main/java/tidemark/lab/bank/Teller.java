package tidemark.lab.bank;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ReconnectingConnection;

/** One connection that commits transfers, each exactly once, through restarts of the source. */
final class Teller implements AutoCloseable {
  private static final String UNIQUE_VIOLATION = "23505";
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int BULK = 200;

  @FunctionalInterface
  private interface Transaction {
    void run() throws SQLException;
  }

  private final ReconnectingConnection source;
  private final BankLoad load;
  private final Consumer<Transfer> committed;
  private volatile boolean open = true;
  private volatile String lastFailure = "";

  Teller(Database source, BankLoad load, Consumer<Transfer> committed) {
    this.source = new ReconnectingConnection(source::connect);
    this.load = load;
    this.committed = committed;
  }

  /** When several transfers are overdue, they are sent in one round trip. */
  void work(LoadPeriod period) {
    for (int number = period.claim(1); open && period.awaitDue(number); number = period.claim(1)) {
      List<Transfer> transfers = new ArrayList<>(List.of(load.transfer(number)));
      while (transfers.size() < load.pipeline() && (number = period.claimIfDue()) > 0) {
        transfers.add(load.transfer(number));
      }
      commit(transfers);
    }
  }

  /** Commits {@link BankLoad#width} transfers in each transaction, when the last of them is due. */
  void workWide(LoadPeriod period) {
    for (int first = period.claim(load.width());
        open && period.awaitDue(first);
        first = period.claim(load.width())) {
      List<Transfer> transfers =
          IntStream.range(first, first + load.width())
              .takeWhile(period::awaitDue)
              .mapToObj(load::transfer)
              .toList();
      commitOnce(transfers, () -> call("SELECT transfer_together(?)", transfers));
    }
  }

  void workOneByOne(LoadPeriod period) {
    for (int number = period.claim(1); open && period.awaitDue(number); number = period.claim(1)) {
      commit(load.transfer(number));
    }
  }

  /** For a period whose transfers are all due at once. */
  void workInBulk(LoadPeriod period) {
    int end = period.firstNotDue();
    for (int first = period.claim(BULK); open && first < end; first = period.claim(BULK)) {
      commit(IntStream.range(first, Math.min(end, first + BULK)).mapToObj(load::transfer).toList());
    }
  }

  private void commit(List<Transfer> transfers) {
    if (transfers.size() == 1) {
      commit(transfers.get(0));
      return;
    }
    try {
      call("CALL transfers(?)", transfers);
      transfers.forEach(committed);
    } catch (SQLException someMayHaveCommitted) {
      source.drop();
      transfers.forEach(this::commit);
    }
  }

  String lastFailure() {
    return lastFailure;
  }

  private void commit(Transfer transfer) {
    commitOnce(List.of(transfer), () -> call(transfer));
  }

  private void call(Transfer transfer) throws SQLException {
    try (PreparedStatement call = source.get().prepareStatement("SELECT transfer(?, ?, ?, ?, ?)")) {
      long[] arguments = arguments(transfer);
      for (int i = 0; i < arguments.length; i++) {
        call.setLong(i + 1, arguments[i]);
      }
      call.execute();
    }
  }

  private void call(String sql, List<Transfer> transfers) throws SQLException {
    try (PreparedStatement call = source.get().prepareStatement(sql)) {
      long[] all =
          transfers.stream().map(Teller::arguments).flatMapToLong(LongStream::of).toArray();
      call.setArray(
          1, call.getConnection().unwrap(PGConnection.class).createArrayOf("bigint", all));
      call.execute();
    }
  }

  private void commitOnce(List<Transfer> transfers, Transaction transaction) {
    while (open) {
      try {
        transaction.run();
      } catch (SQLException failure) {
        // If the transfer's postings exist, an earlier attempt committed and only its answer was
        // lost.
        if (!UNIQUE_VIOLATION.equals(failure.getSQLState())) {
          lastFailure = failure.toString();
          source.drop();
          LockSupport.parkNanos(RETRY_NANOS);
          continue;
        }
      }
      transfers.forEach(committed);
      return;
    }
  }

  private static long[] arguments(Transfer transfer) {
    return new long[] {
      transfer.number(), transfer.payer(), transfer.payee(), transfer.amount(), transfer.hold()
    };
  }

  /** May be called from another thread. */
  @Override
  public void close() {
    open = false;
    source.drop();
  }
}
