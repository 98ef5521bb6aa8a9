package tidemark.lab.generator;

import java.util.Arrays;
import tidemark.lab.generator.Changes.Operation;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.NumberRange;
import tidemark.lab.workload.OperationMix;
import tidemark.lab.workload.TableSpec.Keys;
import tidemark.lab.workload.Transactions;
import tidemark.lab.workload.Transactions.SideChanges;

/** Draws the rows of ordinary transactions, never changing a row that is not there. */
final class TransactionRows {
  private static final int TRIES_FOR_ANOTHER_TABLE = 32;

  /** For each table, the serials that exist: from {@code oldest} up to but without {@code next}. */
  record State(long[] oldest, long[] next) {}

  private final WorkloadLayout layout;
  private final double[] weightsUpTo;

  /** Of the tables before those that take the side changes. */
  private final double mainWeight;

  private final long[] oldest;
  private final long[] next;
  private final int[] chosen;

  // The change before, within the transaction being drawn.
  private int lastTable;
  private long lastKey;
  private Operation last;
  private boolean lastWasNewKey;

  TransactionRows(WorkloadLayout layout, State state) {
    this.layout = layout;
    this.oldest = state.oldest().clone();
    this.next = state.next().clone();
    this.chosen = new int[layout.tables()];
    this.weightsUpTo = new double[layout.tables()];
    double sum = 0;
    for (int table = 0; table < layout.tables(); table++) {
      sum += layout.rows().get(table).spec().weight();
      weightsUpTo[table] = sum;
    }
    Transactions shape = layout.workload().transactions();
    mainWeight = shape.hasSideChanges() ? weightsUpTo[shape.side().firstTable() - 1] : sum;
  }

  static State start(WorkloadLayout layout) {
    long[] next = layout.keys().stream().mapToLong(keys -> keys.spec().expiring()).toArray();
    return new State(new long[next.length], next);
  }

  State state() {
    return new State(oldest.clone(), next.clone());
  }

  void draw(LogStep.Commit commit, Changes changes) {
    SeededRandom random = new SeededRandom(layout.workload().seed() + 2, commit.number());
    int rows = (int) commit.committedRows() - commit.sideChanges();
    int tables = chooseTables(random, rows);
    double repeats = layout.workload().transactions().repeatedKeys();
    last = Operation.DELETE;
    for (int row = 0; row < rows; row++) {
      int stamp = (int) random.bits() >>> 1;
      if (last != Operation.DELETE && random.chance(repeats)) {
        row += repeat(random, row + 1 < rows, stamp, changes) - 1;
        continue;
      }
      lastTable =
          tables == 0
              ? tableAt((commit.offset() + row) / commit.length())
              : chosen[(int) ((long) row * tables / rows)];
      change(random, commit.time(), stamp, changes);
    }
    for (int row = 0; row < commit.sideChanges(); row++) {
      lastTable =
          row < CoreSchema.SCATTERED_CHANGES
              ? sideTable(random.fraction(), commit.time())
              : lastTable;
      change(random, commit.time(), (int) random.bits() >>> 1, changes);
    }
  }

  private void change(SeededRandom random, long time, int stamp, Changes changes) {
    pick(random, time);
    int born = lastWasNewKey ? layout.keys().get(lastTable).stampOf(next[lastTable] - 1) : stamp;
    changes.change(lastTable, last, lastKey, born);
  }

  private int sideTable(double fraction, long time) {
    SideChanges side = layout.workload().transactions().side();
    int rank =
        tableAt(fraction, mainWeight, weightsUpTo[weightsUpTo.length - 1]) - side.firstTable();
    return side.firstTable()
        + Math.floorMod(rank - (long) (time / 1e9 / side.shiftSeconds()), side.tables());
  }

  /**
   * If the chosen operation is impossible, an insert replaces it; or a delete, if all keys are in
   * use.
   */
  private void pick(SeededRandom random, long time) {
    Keyspace keyspace = layout.keys().get(lastTable);
    Keys keys = keyspace.spec();
    OperationMix mix = layout.rows().get(lastTable).spec().mix();
    long live = next[lastTable] - oldest[lastTable];
    double draw = random.fraction();
    boolean full = live > 0 && live == keys.reuseAfter();
    if (draw < mix.update() && live + keys.preloaded() > 0) {
      last = Operation.UPDATE;
      if (live > 0 && random.chance(keys.recency())) {
        lastKey = keyspace.keyOf(next[lastTable] - 1 - random.below(Math.min(live, keys.recent())));
      } else if (keys.preloaded() == 0) {
        lastKey = keyspace.keyOf(oldest[lastTable] + random.below(live));
      } else {
        lastKey = keyspace.drawPreloaded(random, time);
      }
    } else if (full || (draw < mix.update() + mix.delete() && live > 0)) {
      last = Operation.DELETE;
      lastKey = keyspace.keyOf(oldest[lastTable]++);
    } else {
      last = Operation.INSERT;
      lastKey = keyspace.keyOf(next[lastTable]++);
    }
    lastWasNewKey = last == Operation.INSERT;
  }

  /** Changes the last key again, and returns how many rows that took. */
  private int repeat(SeededRandom random, boolean roomForTwo, int stamp, Changes changes) {
    boolean delete = random.chance(0.3);
    if (delete && lastWasNewKey) {
      next[lastTable]--;
      last = Operation.DELETE;
    } else if (delete && roomForTwo) {
      changes.change(lastTable, Operation.DELETE, lastKey, stamp);
      last = Operation.INSERT;
    } else {
      last = Operation.UPDATE;
    }
    changes.change(lastTable, last, lastKey, stamp);
    return last == Operation.INSERT ? 2 : 1;
  }

  private int chooseTables(SeededRandom random, int rows) {
    NumberRange span = layout.workload().transactions().tables();
    if (span.max() == 0) {
      return 0;
    }
    long drawn = (long) span.min() + random.below((long) span.max() - (long) span.min() + 1);
    long wanted = Math.min(drawn, Math.min(rows, chosen.length));
    int count = 0;
    int misses = 0;
    while (count < wanted && misses < TRIES_FOR_ANOTHER_TABLE) {
      chosen[count] = tableAt(random.fraction());
      int first = 0;
      while (chosen[first] != chosen[count]) {
        first++;
      }
      misses = first == count ? 0 : misses + 1;
      count += first == count ? 1 : 0;
    }
    return count;
  }

  private int tableAt(double fraction) {
    return tableAt(fraction, 0, mainWeight);
  }

  /** The table whose share holds this fraction of the weights between two sums. */
  private int tableAt(double fraction, double from, double to) {
    double place = Math.min(from + fraction * (to - from), Math.nextDown(to));
    int found = Arrays.binarySearch(weightsUpTo, place);
    int table = found < 0 ? -found - 1 : found;
    while (weightsUpTo[table] <= place) {
      table++;
    }
    return table;
  }
}
