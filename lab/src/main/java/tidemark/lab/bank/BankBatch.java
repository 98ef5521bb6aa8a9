package tidemark.lab.bank;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import tidemark.lab.workload.Batch;

/**
 * What one batch does to the bank. It has a range of {@code statements} to itself, and of every ten
 * ids inserts four, updates five and deletes one. Last, it changes the currency of the hottest
 * accounts. {@link BankBatchScript} says the same in SQL.
 */
final class BankBatch {
  static final int INSERTS = 4;
  static final int DELETED = 9;

  /** The number of rows in the range, and the sum of their hashes. */
  record Totals(long rows, long hashes) {}

  private final Batch spec;
  private final int index;
  private final int first;
  private final Totals before;
  private final Totals after;

  private BankBatch(Batch spec, int index, int first) {
    this.spec = spec;
    this.index = index;
    this.first = first;
    before = totals(false);
    after = totals(true);
  }

  static List<BankBatch> layOut(List<Batch> specs) {
    List<BankBatch> batches = new ArrayList<>();
    int first = 1;
    for (Batch spec : specs) {
      BankBatch batch = new BankBatch(spec, batches.size(), first);
      batches.add(batch);
      first = batch.end();
    }
    return List.copyOf(batches);
  }

  /**
   * The negative number that identifies this batch in the commit order, in place of a transfer's
   * number.
   */
  int number() {
    return -1 - index;
  }

  static int indexOf(int number) {
    return -1 - number;
  }

  Batch spec() {
    return spec;
  }

  int index() {
    return index;
  }

  int first() {
    return first;
  }

  /** The first id that is changed under the savepoint. */
  int savepoint() {
    return Math.toIntExact(first + (spec.rows() - spec.sharedRows()) / 2);
  }

  /** The first id after those. */
  int rollback() {
    return Math.toIntExact(savepoint() + spec.rolledBackRows());
  }

  int end() {
    return Math.toIntExact(first + spec.rows() - spec.sharedRows() + spec.rolledBackRows());
  }

  Totals before() {
    return before;
  }

  Totals after() {
    return after;
  }

  int[] sharedAccounts(BankLoad load) {
    int count = (int) Math.min(spec.sharedRows(), load.accounts());
    return IntStream.range(0, count).map(load::account).toArray();
  }

  /** The row with this id, if it lies in the range and exists. */
  Optional<long[]> row(int id, boolean committed) {
    if (id < first || id >= end()) {
      return Optional.empty();
    }
    boolean inserted = id % 10 < INSERTS;
    if (!committed || (id >= savepoint() && id < rollback())) {
      return inserted ? Optional.empty() : Optional.of(new long[] {id, id % 1000, 0});
    }
    long amount = inserted ? id % 1000 : id % 1000 + 1;
    return id % 10 == DELETED ? Optional.empty() : Optional.of(new long[] {id, amount, index + 1});
  }

  private Totals totals(boolean committed) {
    long rows = 0;
    long hashes = 0;
    for (int id = first; id < end(); id++) {
      Optional<long[]> row = row(id, committed);
      if (row.isPresent()) {
        rows++;
        hashes += BankTable.hash(row.get());
      }
    }
    return new Totals(rows, hashes);
  }
}
