package tidemark.lab.generator;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.TimedQuery;
import tidemark.lab.workload.TableSpec;

/**
 * The queries of a reader pool, for any workload. They are about two tables: the busiest of those
 * that are preloaded, such as accounts, and the busiest of the others, such as postings.
 */
final class WorkloadQueries implements TimedQuery.Source {
  private static final int GROUPED_IDS = 100_000;
  private static final int GROUPS = 16;
  private static final int SMALL_JOIN_ROWS = 100;
  private static final int LARGE_JOIN_ROWS = 80_000;
  private static final int NEWEST_ROWS = 100_000;

  private final WorkloadLayout layout;
  private final BiFunction<Lsn, Function<DataModel, String>, CompletableFuture<String>> oracle;
  private final LogCursor cursor;
  private final int updated;
  private final int growing;

  WorkloadQueries(
      WorkloadLayout layout,
      BiFunction<Lsn, Function<DataModel, String>, CompletableFuture<String>> oracle) {
    this.layout = layout;
    this.oracle = oracle;
    cursor = LogCursor.atStart(layout);
    updated = busiest(table -> table.keys().preloaded() > 0 ? table.weight() : 0);
    growing = busiest(table -> table.keys().preloaded() > 0 ? 0 : table.weight());
  }

  @Override
  public TimedQuery ask(TimedQuery.Kind kind, Lsn near, RandomGenerator random) {
    LogCursor.Checkpoint here = checkpointAt(near);
    SeededRandom dice = new SeededRandom(random.nextLong(), 0);
    return switch (kind) {
      case LOOK_UP -> lookUp(here, dice, false);
      case PREPARED_LOOK_UP -> lookUp(here, dice, true);
      case SUM -> of(Query.wholeTable(layout, updated));
      case GROUPS -> groups(dice.below(Math.max(1, ids(here, updated) - GROUPED_IDS)));
      case SMALL_JOIN -> join(here, SMALL_JOIN_ROWS);
      case LARGE_JOIN -> join(here, LARGE_JOIN_ROWS);
    };
  }

  private TimedQuery lookUp(LogCursor.Checkpoint here, SeededRandom dice, boolean prepared) {
    Keyspace keys = layout.keys().get(updated);
    boolean busy = keys.spec().preloaded() > 0 && dice.chance(0.5);
    int table = busy ? updated : growing;
    RowValues rows = layout.rows().get(table);
    long key =
        busy
            ? keys.drawPreloaded(dice, Math.max(0, here.schedule().time()))
            : Math.max(0, ids(here, table) * rows.keysPerId() - dice.below(NEWEST_ROWS));
    long id = key / rows.keysPerId();
    long leg = key % rows.keysPerId();
    String sql =
        "SELECT %s FROM %s WHERE %s = %s%s"
            .formatted(
                Query.rowText(rows),
                Query.name(rows),
                idOf(rows),
                prepared ? "?" : id,
                rows.keysPerId() == 1
                    ? ""
                    : " AND " + Query.quote(rows.spec().key().get(1)) + " = " + leg);
    Function<DataModel, String> expected = Query.row(layout, table, key).expected();
    return new TimedQuery(
        sql,
        prepared ? OptionalLong.of(id) : OptionalLong.empty(),
        lsn -> oracle.apply(lsn, expected));
  }

  private TimedQuery groups(long firstId) {
    RowValues rows = layout.rows().get(updated);
    String sql =
        "SELECT sum(%1$s) FROM %2$s WHERE %3$s BETWEEN %4$d AND %5$d GROUP BY %3$s %% %6$d ORDER BY 1"
            .formatted(
                Query.quote(rows.summedColumn()),
                Query.name(rows),
                idOf(rows),
                firstId,
                firstId + GROUPED_IDS - 1,
                GROUPS);
    return of(new Query(sql, model -> sums(model.table(updated), rows, firstId)));
  }

  private static String sums(TableModel table, RowValues rows, long firstId) {
    Long[] sums = new Long[GROUPS];
    int width = rows.keysPerId();
    for (long key = firstId * width; key < (firstId + GROUPED_IDS) * width; key++) {
      if (table.stamp(key) != TableModel.ABSENT) {
        int group = (int) (key / width % GROUPS);
        sums[group] = rows.summed(key, table.stamp(key)) + (sums[group] == null ? 0 : sums[group]);
      }
    }
    return String.join(
        ";", Arrays.stream(sums).filter(Objects::nonNull).sorted().map(String::valueOf).toList());
  }

  /**
   * The tables have no foreign key. A random value, modulo the other table's size, serves as one.
   */
  private TimedQuery join(LogCursor.Checkpoint here, int count) {
    RowValues outer = layout.rows().get(growing);
    RowValues inner = layout.rows().get(updated);
    long modulus = Math.max(1, inner.spec().keys().preloaded() / inner.keysPerId());
    long last = ids(here, growing);
    long first = Math.max(0, last - count / outer.keysPerId());
    String sql =
        ("SELECT count(*) || ':' || coalesce(sum(b.%s), 0) FROM %s a JOIN %s b ON b.%s = a.%s %% %d"
                + " WHERE a.%s BETWEEN %d AND %d")
            .formatted(
                Query.quote(inner.summedColumn()),
                Query.name(outer),
                Query.name(inner),
                idOf(inner),
                Query.quote(outer.summedColumn()),
                modulus,
                idOf(outer),
                first,
                last);
    return of(new Query(sql, model -> joined(model, first, last, modulus)));
  }

  private String joined(DataModel model, long firstId, long lastId, long modulus) {
    RowValues outer = layout.rows().get(growing);
    RowValues inner = layout.rows().get(updated);
    long count = 0;
    long sum = 0;
    for (long key = firstId * outer.keysPerId(); key < (lastId + 1) * outer.keysPerId(); key++) {
      int stamp = model.table(growing).stamp(key);
      for (int leg = 0; stamp != TableModel.ABSENT && leg < inner.keysPerId(); leg++) {
        long partner = outer.summed(key, stamp) % modulus * inner.keysPerId() + leg;
        int partnerStamp = model.table(updated).stamp(partner);
        if (partnerStamp != TableModel.ABSENT) {
          count++;
          sum += inner.summed(partner, partnerStamp);
        }
      }
    }
    return count + ":" + sum;
  }

  private TimedQuery of(Query query) {
    return new TimedQuery(
        query.sql(), OptionalLong.empty(), lsn -> oracle.apply(lsn, query.expected()));
  }

  private synchronized LogCursor.Checkpoint checkpointAt(Lsn lsn) {
    cursor.advanceTo(lsn.bits(), Changes.IGNORED);
    return cursor.checkpoint();
  }

  private long ids(LogCursor.Checkpoint here, int table) {
    long keys = layout.keys().get(table).extent(here.traffic().next()[table]);
    return keys / layout.rows().get(table).keysPerId();
  }

  private static String idOf(RowValues rows) {
    return Query.quote(rows.spec().key().get(0));
  }

  private int busiest(ToDoubleFunction<TableSpec> weight) {
    return IntStream.range(0, layout.tables())
        .boxed()
        .max(Comparator.comparingDouble(i -> weight.applyAsDouble(layout.rows().get(i).spec())))
        .orElseThrow();
  }
}
