package tidemark.node.command.verify;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tidemark.node.base.task.Scope;
import tidemark.node.base.task.Task;
import tidemark.node.command.verify.TableScan.Row;
import tidemark.node.command.verify.TableScan.Sum;
import tidemark.node.command.verify.VerifyReport.Difference;
import tidemark.node.command.verify.VerifyReport.Kind;

/** One table of the source against one copy of each shard, which together should be the same. */
final class TableComparison {
  /** The memory for one side's rows that are compared individually. */
  private static final long ROWS_BYTES = 32 << 20;

  /** {@code more}: the search was cut short. */
  record Found(List<Difference> differences, boolean more) {}

  @FunctionalInterface
  interface Reading<T> {
    T of(TableScan scan) throws Exception;
  }

  /** A row that one side has {@code count} times more often than the other. */
  private record Surplus(Row row, long count, String copy) {}

  private final TableScan source;
  private final List<TableScan> shards;
  private final ComparedColumns columns;
  private final Function<List<String>, String> expectedCopy;

  /** {@code home} names the copy that should hold a key. */
  TableComparison(
      TableScan source,
      List<TableScan> shards,
      ComparedColumns columns,
      Function<List<String>, String> expectedCopy) {
    this.source = source;
    this.shards = shards;
    this.columns = columns;
    this.expectedCopy = expectedCopy;
  }

  static <T> Map<TableScan, T> sideBySide(List<TableScan> scans, Reading<T> reading)
      throws Exception {
    Map<TableScan, T> results = new ConcurrentHashMap<>();
    List<Task> tasks =
        scans.stream().<Task>map(scan -> () -> results.put(scan, reading.of(scan))).toList();
    try (Scope scope = new Scope()) {
      scope.runAll("verify", tasks.size(), tasks);
    }
    return results;
  }

  /** Splits the buckets that differ until their rows fit into memory. Each step is a full scan. */
  Found find(int limit) throws Exception {
    List<TableScan> all = Stream.concat(Stream.of(source), shards.stream()).toList();
    boolean more = false;
    HashBuckets buckets = HashBuckets.ALL;
    for (long rows = Long.MAX_VALUE;
        rows > ROWS_BYTES / columns.rowBytes() && buckets.canBeSplit(); ) {
      HashBuckets searched = buckets;
      Map<Long, Long> differing = differing(sideBySide(all, scan -> scan.sums(searched)));
      if (differing.isEmpty()) {
        return new Found(List.of(), false);
      }
      more |= differing.size() > limit;
      buckets = buckets.parts(differing.keySet().stream().limit(limit).toList());
      rows = buckets.numbers().stream().mapToLong(differing::get).sum();
    }
    HashBuckets chosen = buckets;
    List<Difference> named = name(sideBySide(all, scan -> scan.rows(chosen)));
    if (named.isEmpty()) {
      throw new SQLException("the table's rows read differently each time", "40001");
    }
    return new Found(named.stream().limit(limit).toList(), more || named.size() > limit);
  }

  /** The buckets whose sums differ, each with the row count of the side that has more rows. */
  private Map<Long, Long> differing(Map<TableScan, Map<Long, Sum>> sums) {
    Map<Long, Sum> ours = sums.get(source);
    Map<Long, Sum> theirs = new HashMap<>();
    for (TableScan shard : shards) {
      sums.get(shard).forEach((bucket, sum) -> theirs.merge(bucket, sum, Sum::plus));
    }
    Map<Long, Long> differing = new TreeMap<>();
    for (long bucket : Stream.concat(ours.keySet().stream(), theirs.keySet().stream()).toList()) {
      Sum one = ours.getOrDefault(bucket, Sum.NONE);
      Sum other = theirs.getOrDefault(bucket, Sum.NONE);
      if (!one.equals(other)) {
        differing.put(bucket, Math.max(one.rows(), other.rows()));
      }
    }
    return differing;
  }

  private List<Difference> name(Map<TableScan, Map<Row, Long>> rows) {
    Map<Row, Long> unmatched = rows.get(source);
    List<Surplus> extra = new ArrayList<>();
    for (TableScan shard : shards) {
      rows.get(shard)
          .forEach(
              (row, count) -> {
                long matched = Math.min(count, unmatched.getOrDefault(row, 0L));
                unmatched.computeIfPresent(row, (same, n) -> n == matched ? null : n - matched);
                if (count > matched) {
                  extra.add(new Surplus(row, count - matched, shard.name()));
                }
              });
    }
    Map<Long, Row> byKey = new HashMap<>();
    unmatched.keySet().forEach(row -> byKey.put(row.keyHash(), row));
    List<Difference> differences = new ArrayList<>();
    for (Surplus each : extra) {
      Row original = byKey.get(each.row().keyHash());
      long paired = original == null ? 0 : Math.min(each.count(), unmatched.get(original));
      if (paired > 0) {
        unmatched.merge(original, -paired, Long::sum);
        List<String> changed = changed(original, each.row());
        differences.add(new Difference(Kind.CHANGED, each.copy(), key(original), changed, paired));
      }
      add(differences, Kind.EXTRA, new Surplus(each.row(), each.count() - paired, each.copy()));
    }
    unmatched.forEach(
        (row, count) ->
            add(differences, Kind.MISSING, new Surplus(row, count, expectedCopy.apply(row.key()))));
    return differences;
  }

  private void add(List<Difference> differences, Kind kind, Surplus rows) {
    if (rows.count() > 0) {
      differences.add(new Difference(kind, rows.copy(), key(rows.row()), List.of(), rows.count()));
    }
  }

  private List<String> changed(Row one, Row other) {
    return IntStream.range(0, columns.all().size())
        .filter(i -> !one.values().get(i).equals(other.values().get(i)))
        .mapToObj(columns.all()::get)
        .toList();
  }

  private Map<String, String> key(Row row) {
    Map<String, String> key = new LinkedHashMap<>();
    for (int i = 0; i < row.key().size(); i++) {
      key.put(columns.key().get(i), row.key().get(i));
    }
    return key;
  }
}
