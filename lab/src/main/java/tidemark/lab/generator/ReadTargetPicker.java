package tidemark.lab.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tidemark.lab.workload.ReadKind;

/**
 * Aims reads where a fault would show. Since the log can be computed ahead, it knows the rows that
 * lie just above the replica's LSN: those that some channels have applied and others have not.
 */
final class ReadTargetPicker {
  private static final int RANGE_IDS = 100;
  private static final int MAX_ROWS = 8;
  private static final int MAX_STEPS_AHEAD = 2000;
  private static final double SECONDS_AHEAD = 0.03;
  private static final long IDS_PER_PIECE = 200_000;

  private record Row(int table, long key) {}

  private final WorkloadLayout layout;
  private final LogCursor cursor;

  ReadTargetPicker(WorkloadLayout layout) {
    this.layout = layout;
    this.cursor = LogCursor.atStart(layout);
  }

  List<Query> aim(ReadKind kind, long near, SeededRandom random) {
    LogCursor.Checkpoint here = checkpointAt(near);
    return switch (kind) {
      case HOT -> List.of(lookUp(hot(here, random)));
      case RECENT -> {
        List<Row> rows = upcoming(here, random);
        Row row = rows.get((int) random.below(rows.size()));
        yield List.of(lookUp(row), around(row));
      }
      case ABSENT -> List.of(lookUp(absent(here, random)));
      case RANGE -> {
        int table = (int) random.below(layout.tables());
        yield List.of(around(new Row(table, random.below(extent(here, table) + 1))));
      }
      case CROSS_TABLE -> crossTable(here, random).stream().map(this::lookUp).toList();
      case WHOLE_TABLE -> wholeTables(random);
    };
  }

  /** The outer pieces have no bound, so that a row under a key that never existed is found too. */
  List<Query> everything(long end) {
    LogCursor.Checkpoint here = checkpointAt(end);
    List<Query> pieces = new ArrayList<>();
    for (int table = 0; table < layout.tables(); table++) {
      long ids = extent(here, table) / layout.rows().get(table).keysPerId();
      for (long from = 0; from <= ids; from += IDS_PER_PIECE) {
        long last = from + IDS_PER_PIECE > ids ? Long.MAX_VALUE : from + IDS_PER_PIECE - 1;
        pieces.add(Query.range(layout, table, from == 0 ? -Long.MAX_VALUE : from, last));
      }
      pieces.add(Query.wholeTable(layout, table));
    }
    return pieces;
  }

  /** A row that exists if any does, and is seldom written, so that its look-up stays cheap. */
  Query probe() {
    int table = anyTable(this::preloaded, new SeededRandom(0, 0));
    Keyspace keys = layout.keys().get(table);
    long key = preloaded(table) ? keys.hottest(keys.spec().preloaded() - 1, 0) : keys.keyOf(0);
    return Query.row(layout, table, key);
  }

  private synchronized LogCursor.Checkpoint checkpointAt(long lsn) {
    cursor.advanceTo(lsn, Changes.IGNORED);
    return cursor.checkpoint();
  }

  private Row hot(LogCursor.Checkpoint here, SeededRandom random) {
    int table = anyTable(t -> preloaded(t) && layout.rows().get(t).spec().weight() > 0, random);
    long time = Math.max(0, here.schedule().time());
    return preloaded(table)
        ? new Row(table, layout.keys().get(table).drawPreloaded(random, time))
        : upcoming(here, random).get(0);
  }

  private Row absent(LogCursor.Checkpoint here, SeededRandom random) {
    int table = (int) random.below(layout.tables());
    long deleted = here.traffic().oldest()[table];
    long serial =
        deleted > 0 && random.chance(0.5)
            ? deleted - 1 - random.below(Math.min(deleted, RANGE_IDS))
            : here.traffic().next()[table] + random.below(10_000);
    return new Row(table, layout.keys().get(table).keyOf(serial));
  }

  /** One transaction's rows, and from a batch a row of each half and any one. */
  private List<Row> crossTable(LogCursor.Checkpoint here, SeededRandom random) {
    List<Row> rows = new ArrayList<>(upcoming(here, random));
    if (!layout.batches().isEmpty()) {
      BatchRows batch = layout.batches().get((int) random.below(layout.batches().size()));
      long own = batch.ownRows();
      for (long index : new long[] {0, random.below(own), own - 1}) {
        batch.own(Math.max(0, index), Math.min(own, index + 1), into(rows));
      }
    }
    return rows;
  }

  /** Two tables in one snapshot, if there are two. */
  private List<Query> wholeTables(SeededRandom random) {
    int first = (int) random.below(layout.tables());
    return IntStream.of(first, (first + 1) % layout.tables())
        .distinct()
        .mapToObj(table -> Query.wholeTable(layout, table))
        .toList();
  }

  /** Some rows of a transaction shortly after the checkpoint. */
  private List<Row> upcoming(LogCursor.Checkpoint here, SeededRandom random) {
    LogCursor ahead = new LogCursor(layout, here);
    double reach = Math.min(MAX_STEPS_AHEAD, layout.workload().rate().perSecond() * SECONDS_AHEAD);
    for (long skip = (long) (reach * random.fraction() * random.fraction()); skip > 0; skip--) {
      ahead.take(Changes.IGNORED);
    }
    List<Row> rows = new ArrayList<>();
    for (int tries = 0; rows.isEmpty() && tries < 100; tries++) {
      ahead.take(ahead.next() instanceof LogStep.Commit ? into(rows) : Changes.IGNORED);
    }
    int spacing = (rows.size() + MAX_ROWS - 1) / MAX_ROWS;
    return rows.isEmpty()
        ? List.of(absent(here, random))
        : IntStream.range(0, rows.size())
            .filter(i -> i % spacing == 0)
            .mapToObj(rows::get)
            .toList();
  }

  private static Changes into(List<Row> rows) {
    return (table, operation, key, stamp) -> rows.add(new Row(table, key));
  }

  private Query lookUp(Row row) {
    return Query.row(layout, row.table(), row.key());
  }

  private Query around(Row row) {
    long id = row.key() / layout.rows().get(row.table()).keysPerId();
    return Query.range(layout, row.table(), id - RANGE_IDS / 2, id + RANGE_IDS / 2);
  }

  private long extent(LogCursor.Checkpoint here, int table) {
    return layout.keys().get(table).extent(here.traffic().next()[table]);
  }

  private boolean preloaded(int table) {
    return layout.keys().get(table).spec().preloaded() > 0;
  }

  /** The first table, if none fits. */
  private int anyTable(IntPredicate fits, SeededRandom random) {
    int[] tables = IntStream.range(0, layout.tables()).filter(fits).toArray();
    return tables.length == 0 ? 0 : tables[(int) random.below(tables.length)];
  }
}
