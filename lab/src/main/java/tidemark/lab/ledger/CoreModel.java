package tidemark.lab.ledger;

import static tidemark.lab.workload.CoreSchema.ACCOUNTS;
import static tidemark.lab.workload.CoreSchema.AUDIT_LOG;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.CoreTable;
import tidemark.lab.workload.CoreTable.Kind;

/**
 * The rows at any LSN. It keeps one state and the order of the commits, and moves the state forward
 * or back through them, which is cheap because reads come at nearby LSNs. Not thread-safe.
 */
final class CoreModel {
  private static final long ABSENT = -1;

  private final Traffic traffic;
  private final CoreSchema schema;
  private final SchemaChanges schemaChanges;

  // By table and id. An appended table needs neither: its rows follow from what is booked.
  private final long[][] stamps;
  private final long[][] cents;

  private final BitSet booked = new BitSet();
  private boolean batchBooked;
  private int schemaChangesMade;

  // By position in the commit order.
  private long[] commitLsn = new long[1024];
  private int[] numbers = new int[1024];
  private int commits;
  private int applied;

  /** The stamps that the applied changes have replaced, in their order. */
  private long[] replaced = new long[1024];

  private int replacements;

  CoreModel(Traffic traffic) {
    this.traffic = traffic;
    schema = traffic.schema();
    schemaChanges = new SchemaChanges(traffic);
    stamps = new long[schema.tables().size()][];
    cents = new long[stamps.length][];
    for (CoreTable table : schema.tables()) {
      stamps[table.index()] = new long[schema.lastId(table) + 1];
      cents[table.index()] = new long[schema.lastId(table) + 1];
      for (int id = 1; table.kind() == Kind.CHURNING && id <= table.keys(); id += 2) {
        stamps[table.index()][id] = ABSENT;
      }
    }
  }

  /** Commits must come in the order of the WAL. */
  void committed(long lsn, int number) {
    if (commits == numbers.length) {
      commitLsn = Arrays.copyOf(commitLsn, 2 * commits);
      numbers = Arrays.copyOf(numbers, 2 * commits);
    }
    commitLsn[commits] = lsn;
    numbers[commits++] = number;
  }

  /** The teller's transaction that committed last at or below the LSN; zero if there is none. */
  int numberAt(long lsn) {
    int position = covered(lsn);
    while (position > 0 && numbers[position - 1] < 0) {
      position--;
    }
    return position == 0 ? 0 : numbers[position - 1];
  }

  /** Makes {@link #digest} answer as of this LSN. */
  void moveTo(long lsn) {
    int target = covered(lsn);
    while (applied < target) {
      play(numbers[applied++], true);
    }
    while (applied > target) {
      play(numbers[--applied], false);
    }
  }

  Digest digest(CoreTable table, long firstId, long lastId) {
    Digest digest = new Digest();
    if (schema.statements().filter(each -> each.index() == table.index()).isPresent()) {
      for (long id = Math.max(1, firstId);
          batchBooked && id <= Math.min(lastId, schema.batchInserts());
          id++) {
        digest.add(id, id, id % NightlyBatch.CENTS_MODULUS);
      }
    } else if (table.isAppended()) {
      long oldest = table.daily() ? schemaChanges.oldestKept(table, schemaChangesMade) : 0;
      long last = Math.min(booked.length(), Entry.numberOf(lastId));
      for (long number = Math.max(Math.max(1, oldest), Entry.numberOf(firstId));
          number <= last;
          number++) {
        if (booked.get((int) number)) {
          addAppended(schema, traffic.entry((int) number), table, digest);
        }
      }
    } else {
      for (int id = (int) Math.max(1, firstId);
          id <= Math.min(lastId, schema.lastId(table));
          id++) {
        long stamp = stamps[table.index()][id];
        if (stamp != ABSENT) {
          digest.add(
              id,
              stamp,
              table.kind() == Kind.CHURNING
                  ? stamp % TableSql.CHURN_MODULUS
                  : cents[table.index()][id]);
        }
      }
    }
    return digest;
  }

  /** Adds the rows that an entry appends to a table, itself or through the audit trigger. */
  static void addAppended(CoreSchema schema, Entry entry, CoreTable table, Digest digest) {
    for (int place = 0; place < entry.size(); place++) {
      int changed = entry.table(place);
      if (changed == table.index()
          || (table.index() == AUDIT_LOG && schema.table(changed).kind() == Kind.AUDITED)) {
        digest.add(entry.stamp(place), entry.key(place), entry.cents(place));
      }
    }
  }

  private int covered(long lsn) {
    int found = Arrays.binarySearch(commitLsn, 0, commits, lsn);
    return found >= 0 ? found + 1 : -found - 1;
  }

  private void play(int number, boolean forward) {
    if (number == NightlyBatch.NUMBER) {
      playBatch(forward);
    } else if (number < 0) {
      schemaChangesMade += forward ? 1 : -1;
    } else {
      booked.set(number, forward);
      Entry entry = traffic.entry(number);
      for (int i = 0; i < entry.size(); i++) {
        int place = forward ? i : entry.size() - 1 - i;
        CoreTable table = schema.table(entry.table(place));
        if (!table.isAppended()) {
          change(table, entry.key(place), entry.stamp(place), forward);
          cents[table.index()][entry.key(place)] +=
              forward ? entry.cents(place) : -entry.cents(place);
        }
      }
    }
  }

  private void playBatch(boolean forward) {
    batchBooked = forward;
    CoreTable accounts = schema.table(ACCOUNTS);
    int[] ids =
        IntStream.concat(
                IntStream.rangeClosed(accounts.keys() + 1, schema.lastId(accounts)),
                IntStream.of(traffic.sharedAccounts()))
            .toArray();
    for (int i = 0; i < ids.length; i++) {
      change(accounts, ids[forward ? i : ids.length - 1 - i], NightlyBatch.STAMP, forward);
    }
  }

  /** Changes are taken back in the opposite order. */
  private void change(CoreTable table, int id, long stamp, boolean forward) {
    long[] rows = stamps[table.index()];
    if (!forward) {
      rows[id] = replaced[--replacements];
      return;
    }
    if (replacements == replaced.length) {
      replaced = Arrays.copyOf(replaced, 2 * replacements);
    }
    replaced[replacements++] = rows[id];
    rows[id] = table.kind() == Kind.CHURNING && rows[id] != ABSENT ? ABSENT : stamp;
  }
}
