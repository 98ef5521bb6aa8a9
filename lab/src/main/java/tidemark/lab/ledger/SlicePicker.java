package tidemark.lab.ledger;

import static tidemark.lab.workload.CoreSchema.ACCOUNTS;
import static tidemark.lab.workload.CoreSchema.AUDIT_LOG;
import static tidemark.lab.workload.CoreSchema.JOURNAL;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tidemark.lab.workload.CoreSchema;
import tidemark.lab.workload.CoreTable;
import tidemark.lab.workload.ReadKind;

/**
 * Aims reads where a fault would show, and at every table in turn. No read is long: a schema change
 * waits for the readers of its table, so a scan of a large one would itself cause lag.
 */
final class SlicePicker {
  private static final int MOST_SLICES = 6;
  private static final int SHORT_RANGE = 100;
  private static final int LONG_RANGE = 20_000;
  private static final int TABLES_IN_A_SCAN = 5;

  private final Traffic traffic;
  private final CoreSchema schema;
  private final AtomicInteger ranges = new AtomicInteger();
  private final AtomicInteger scans = new AtomicInteger();

  SlicePicker(Traffic traffic) {
    this.traffic = traffic;
    schema = traffic.schema();
  }

  /** A transaction that commits close to this one, on either side. */
  int near(int number, RandomGenerator random) {
    // The replica moves on between the choice and the read, by about this many.
    return Math.max(1, number + random.nextInt(-10, 10 + (int) (schema.rate() / 200)));
  }

  /** {@code latest} is the last transaction that the replica is known to have. */
  List<Slice> aim(ReadKind kind, int latest, RandomGenerator random) {
    int number = near(latest, random);
    return switch (kind) {
      case HOT ->
          List.of(
              hot(schema.table(ACCOUNTS), number, random),
              hot(hotTable(number, random), number, random));
      case RECENT ->
          List.of(
              recent(schema.table(JOURNAL + random.nextInt(3)), number),
              hot(hotTable(number, random), number, random));
      case ABSENT -> List.of(absent(number, random));
      case RANGE -> List.of(range(inTurn(ranges), number, SHORT_RANGE, random));
      case CROSS_TABLE -> withBatch(rowsOf(number, random), number, random);
      case WHOLE_TABLE ->
          IntStream.range(0, TABLES_IN_A_SCAN)
              .mapToObj(i -> range(inTurn(scans), number, LONG_RANGE, random))
              .toList();
    };
  }

  /** Some of a transaction's rows, each with all that it appends to the same table. */
  List<Slice> rowsOf(int number, RandomGenerator random) {
    Entry entry = traffic.entry(number);
    List<Slice> slices = new ArrayList<>();
    for (int place = 0; place < entry.size(); place++) {
      CoreTable table = schema.table(entry.table(place));
      slices.add(
          table.isAppended()
              ? Slice.appended(table, number, number)
              : new Slice(table, entry.key(place), entry.key(place)));
      if (table.kind() == CoreTable.Kind.AUDITED) {
        slices.add(Slice.appended(schema.table(AUDIT_LOG), number, number));
      }
    }
    Collections.shuffle(slices, new Random(random.nextLong()));
    return slices.stream().distinct().limit(MOST_SLICES).toList();
  }

  /** Of a batch, some rows of each kind. */
  private List<Slice> withBatch(List<Slice> slices, int number, RandomGenerator random) {
    if (schema.batch().isEmpty() || random.nextBoolean()) {
      return slices;
    }
    CoreTable accounts = schema.table(ACCOUNTS);
    long any = random.nextInt(schema.dormantAccounts());
    int shared =
        Traffic.key(accounts, random.nextInt(schema.sharedAccounts()), traffic.shiftOf(number));
    return List.of(
        slices.get(0),
        new Slice(schema.statements().orElseThrow(), any, any + 5),
        new Slice(accounts, accounts.keys() + any, accounts.keys() + any + 5),
        new Slice(accounts, shared, shared));
  }

  private CoreTable hotTable(int number, RandomGenerator random) {
    return schema.sideTable(schema.rankAt(random.nextDouble()), traffic.shiftOf(number));
  }

  private CoreTable inTurn(AtomicInteger turn) {
    return schema.table(Math.floorMod(turn.getAndIncrement(), schema.tables().size()));
  }

  private Slice hot(CoreTable table, int number, RandomGenerator random) {
    if (table.isAppended()) {
      return recent(table, number);
    }
    int key = Traffic.key(table, random.nextInt(8), traffic.shiftOf(number));
    return new Slice(table, key, key);
  }

  private static Slice recent(CoreTable table, int number) {
    return Slice.appended(table, number - SHORT_RANGE / 2, number + SHORT_RANGE / 2);
  }

  /** Rows of a day whose partition is about to be dropped, or has been. */
  private Slice absent(int number, RandomGenerator random) {
    long old =
        number - traffic.transactionsInADay() - random.nextLong(2L * traffic.transactionsInADay());
    return Slice.appended(schema.table(JOURNAL + random.nextInt(3)), old - 10, old);
  }

  /** A small table that is not appended to is read whole. */
  private Slice range(CoreTable table, int number, int length, RandomGenerator random) {
    boolean statements = schema.statements().filter(table::equals).isPresent();
    if (table.isAppended() && !statements) {
      // Most side tables get a row from one transaction in a thousand.
      int transactions = table.daily() ? length / 4 : Math.min(LONG_RANGE, 50 * length);
      return Slice.appended(table, number - transactions, number + SHORT_RANGE);
    }
    int ids = statements ? schema.batchInserts() : schema.lastId(table);
    long first = random.nextInt(Math.max(1, ids - length + 2));
    return new Slice(table, first, first + length);
  }
}
