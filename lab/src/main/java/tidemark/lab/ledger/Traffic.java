package tidemark.lab.ledger;

import static tidemark.lab.workload.CoreSchema.ACCOUNTS;
import static tidemark.lab.workload.CoreSchema.JOURNAL;
import static tidemark.lab.workload.CoreSchema.POSTINGS;
import static tidemark.lab.workload.CoreSchema.SCATTERED_CHANGES;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.CoreTable;

/**
 * What each transaction does, from the seed and its number alone. The clock goes by that number
 * too, so that a backlog has the same days and hot tables as a steady load.
 */
record Traffic(CoreSchema schema, long seed) {
  /** A prime above any number of keys, so that multiplying by it permutes them. */
  private static final long SCATTER = 2_654_435_761L;

  private static final int MOST_CENTS = 100_000;

  Entry entry(int number) {
    SplittableRandom random = new SplittableRandom(seed * SCATTER + number);
    long shift = shiftOf(number);
    boolean transfer = random.nextDouble() < CoreSchema.TRANSFER_SHARE;
    int side = CoreSchema.sideChanges(random.nextDouble());
    long[] changes = new long[side + 1 + (transfer ? 4 : 0)];
    CoreTable accounts = schema.table(ACCOUNTS);
    int payer = drawKey(accounts, shift, random);
    int cents = 1 + random.nextInt(MOST_CENTS);
    changes[side] = Entry.change(schema.table(JOURNAL), payer, cents);
    if (transfer) {
      int payee = drawKey(accounts, shift, random);
      changes[side + 1] = Entry.change(schema.table(POSTINGS), payer, -cents);
      changes[side + 2] = Entry.change(schema.table(POSTINGS), payee, cents);
      changes[side + 3] = Entry.change(accounts, payer, -cents);
      changes[side + 4] = Entry.change(accounts, payee, cents);
    }
    CoreTable table = accounts;
    int key = 0;
    for (int i = 0; i < side; i++) {
      table =
          i < SCATTERED_CHANGES
              ? schema.sideTable(schema.rankAt(random.nextDouble()), shift)
              : table;
      CoreTable keyed = table.isAppended() ? accounts : table;
      key = i < SCATTERED_CHANGES ? drawKey(keyed, shift, random) : 1 + key % keyed.keys();
      changes[i] = Entry.change(table, key, random.nextInt(-MOST_CENTS, MOST_CENTS));
    }
    return new Entry(number, changes);
  }

  /** With those that the audit trigger inserts. */
  int rows(int number) {
    Entry entry = entry(number);
    int rows = entry.size();
    for (int place = 0; place < entry.size(); place++) {
      rows += schema.table(entry.table(place)).kind() == CoreTable.Kind.AUDITED ? 1 : 0;
    }
    return rows;
  }

  long shiftOf(long number) {
    return (long) ((double) number / Math.max(1, schema.rate() * schema.shiftSeconds()));
  }

  int transactionsInADay() {
    return (int) Math.max(100, Math.min(1e9, schema.rate() * schema.daySeconds()));
  }

  /** The key of a rank, from 0. With each shift a cold key becomes the hottest. */
  static int key(CoreTable table, long rank, long shift) {
    return 1 + (int) (Math.floorMod(rank - shift, table.keys()) * SCATTER % table.keys());
  }

  /** The accounts that are the hottest around the time at which the batch is to commit. */
  int[] sharedAccounts() {
    double end = schema.batch().map(batch -> batch.at() + batch.open()).orElse(0.0);
    long shift = shiftOf((long) (end * schema.rate())) + schema.sharedAccounts() / 100;
    return IntStream.range(0, schema.sharedAccounts())
        .map(rank -> key(schema.table(ACCOUNTS), rank, shift))
        .toArray();
  }

  /** Rank = keys x u^3, as in {@code bank}: of a million, the hottest gets 1% of the picks. */
  private static int drawKey(CoreTable table, long shift, SplittableRandom random) {
    double u = random.nextDouble();
    return key(table, (long) (table.keys() * u * u * u), shift);
  }
}
