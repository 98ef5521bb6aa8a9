package tidemark.lab.bank;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The bank's rows at any LSN. It keeps one state and the order of the commits, and moves the state
 * forward or back through them, which is cheap because reads come at nearby LSNs. Not thread-safe.
 */
final class BankModel {
  private static final long HOLD_MILLIS = Duration.ofDays(3).toMillis();

  private final BankLoad load;
  private final List<BankBatch> batches;
  private final BitSet appliedBatches = new BitSet();

  // By account id.
  private final long[] balance;
  private final long[] held;
  private final int[] postings;
  private final int[] lastTransfer;
  private final BitSet inEuros = new BitSet();

  // Indexed by position in the commit order. The last two hold what undoing a transfer has to
  // restore.
  private long[] commitLsn = new long[1024];
  private int[] number = new int[1024];
  private int[] payersPrevious = new int[1024];
  private int[] payeesPrevious = new int[1024];
  private int commits;

  private int applied;
  private final BitSet bookedNumbers = new BitSet();
  private final long[] rowCounts = new long[BankTable.values().length];
  private final long[] hashSums = new long[BankTable.values().length];

  BankModel(BankLoad load, List<BankBatch> batches) {
    this.load = load;
    this.batches = batches;
    batches.forEach(batch -> tallyStatements(batch, false, 1));
    balance = new long[load.accounts() + 1];
    held = new long[load.accounts() + 1];
    postings = new int[load.accounts() + 1];
    lastTransfer = new int[load.accounts() + 1];
    for (int id = 1; id <= load.accounts(); id++) {
      tally(BankTable.ACCOUNTS, accountRow(id), 1);
    }
  }

  /** Commits must come in the order of the WAL. A negative number is a batch's. */
  void committed(long lsn, int transferNumber) {
    if (commits == number.length) {
      commitLsn = Arrays.copyOf(commitLsn, 2 * commits);
      number = Arrays.copyOf(number, 2 * commits);
      payersPrevious = Arrays.copyOf(payersPrevious, 2 * commits);
      payeesPrevious = Arrays.copyOf(payeesPrevious, 2 * commits);
    }
    commitLsn[commits] = lsn;
    number[commits++] = transferNumber;
  }

  /** The transfer that committed last at or below the LSN; zero if there is none. */
  int numberAt(long lsn) {
    int covered = covered(lsn);
    return covered == 0 ? 0 : number[covered - 1];
  }

  /** Makes {@link #rows} and {@link #checksum} answer as of this LSN. */
  void moveTo(long lsn) {
    int target = covered(lsn);
    for (; applied < target; applied++) {
      if (number[applied] < 0) {
        flip(batches.get(BankBatch.indexOf(number[applied])));
        continue;
      }
      Transfer transfer = load.transfer(number[applied]);
      payersPrevious[applied] = lastTransfer[transfer.payer()];
      payeesPrevious[applied] = lastTransfer[transfer.payee()];
      apply(transfer, 1, transfer.number(), transfer.number());
    }
    while (applied > target) {
      applied--;
      if (number[applied] < 0) {
        flip(batches.get(BankBatch.indexOf(number[applied])));
      } else {
        apply(load.transfer(number[applied]), -1, payersPrevious[applied], payeesPrevious[applied]);
      }
    }
  }

  /** The answer to {@link BankTable#rowsQuery}. */
  String rows(BankTable table, int first, int last) {
    List<long[]> rows = new ArrayList<>();
    for (int key = Math.max(1, first); key <= last; key++) {
      if (table == BankTable.STATEMENTS) {
        for (BankBatch batch : batches) {
          batch.row(key, appliedBatches.get(batch.index())).ifPresent(rows::add);
        }
      } else if (table == BankTable.ACCOUNTS && key <= load.accounts()) {
        rows.add(accountRow(key));
      } else if (table != BankTable.ACCOUNTS && bookedNumbers.get(key)) {
        rows.addAll(insertedRows(table, load.transfer(key)));
      }
    }
    return BankTable.text(rows);
  }

  /** The answer to {@link BankTable#checksumQuery}. */
  @SuppressWarnings("EnumOrdinal")
  String checksum(BankTable table) {
    return rowCounts[table.ordinal()] + "/" + hashSums[table.ordinal()];
  }

  static List<long[]> insertedRows(BankTable table, Transfer transfer) {
    long id = transfer.number();
    return switch (table) {
      case ACCOUNTS, STATEMENTS -> List.of();
      case POSTINGS ->
          List.of(
              new long[] {id, 0, transfer.payer(), -transfer.amount(), 0, id},
              new long[] {id, 1, transfer.payee(), transfer.amount(), 1, id});
      case HOLDS ->
          transfer.hold() == 0
              ? List.of()
              : List.of(new long[] {id, transfer.payee(), transfer.hold(), id + HOLD_MILLIS});
    };
  }

  private int covered(long lsn) {
    int found = Arrays.binarySearch(commitLsn, 0, commits, lsn);
    int covered = found >= 0 ? found + 1 : -found - 1;
    while (covered < commits && commitLsn[covered] == lsn) {
      covered++; // Transfers may share a transaction.
    }
    return covered;
  }

  private void apply(Transfer transfer, int sign, int payersLast, int payeesLast) {
    post(transfer.payer(), -transfer.amount(), 0, sign, payersLast);
    post(transfer.payee(), transfer.amount(), transfer.hold(), sign, payeesLast);
    for (BankTable table : List.of(BankTable.POSTINGS, BankTable.HOLDS)) {
      insertedRows(table, transfer).forEach(row -> tally(table, row, sign));
    }
    bookedNumbers.set(transfer.number(), sign > 0);
  }

  /** Applies a batch to the model, or undoes it if it is applied. */
  private void flip(BankBatch batch) {
    tallyStatements(batch, appliedBatches.get(batch.index()), -1);
    appliedBatches.flip(batch.index());
    tallyStatements(batch, appliedBatches.get(batch.index()), 1);
    for (int id : batch.sharedAccounts(load)) {
      tally(BankTable.ACCOUNTS, accountRow(id), -1);
      inEuros.flip(id);
      tally(BankTable.ACCOUNTS, accountRow(id), 1);
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void tallyStatements(BankBatch batch, boolean committed, int sign) {
    BankBatch.Totals totals = committed ? batch.after() : batch.before();
    rowCounts[BankTable.STATEMENTS.ordinal()] += sign * totals.rows();
    hashSums[BankTable.STATEMENTS.ordinal()] += sign * totals.hashes();
  }

  private void post(int id, long amount, long hold, int sign, int last) {
    tally(BankTable.ACCOUNTS, accountRow(id), -1);
    balance[id] += sign * amount;
    held[id] += sign * hold;
    postings[id] += sign;
    lastTransfer[id] = last;
    tally(BankTable.ACCOUNTS, accountRow(id), 1);
  }

  private long[] accountRow(int id) {
    return new long[] {
      id, balance[id], held[id], postings[id], inEuros.get(id) ? 0 : 1, lastTransfer[id]
    };
  }

  @SuppressWarnings("EnumOrdinal")
  private void tally(BankTable table, long[] row, int sign) {
    rowCounts[table.ordinal()] += sign;
    hashSums[table.ordinal()] += sign * BankTable.hash(row);
  }
}
