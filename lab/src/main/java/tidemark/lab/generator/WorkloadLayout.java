package tidemark.lab.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.core.schema.Catalog;
import tidemark.lab.workload.Batch;
import tidemark.lab.workload.TableSpec;
import tidemark.lab.workload.Workload;

/** A workload with everything worked out that does not change. Tables go by their index. */
record WorkloadLayout(
    Workload workload, List<Keyspace> keys, List<RowValues> rows, List<BatchRows> batches) {
  /** Where the preloaded rows stand. */
  static final long FIRST_LSN = 0x100_0000;

  static WorkloadLayout of(Workload workload) {
    List<TableSpec> tables = workload.tables();
    List<String> names = tables.stream().map(TableSpec::name).toList();
    long[] taken = tables.stream().mapToLong(table -> table.keys().preloaded()).toArray();
    List<Long> firstKeys = new ArrayList<>();
    for (Batch batch : workload.batches()) {
      int table = names.indexOf(batch.table());
      firstKeys.add(taken[table]);
      taken[table] += BatchRows.ownRows(batch);
    }
    List<Keyspace> keys = new ArrayList<>();
    List<RowValues> rows = new ArrayList<>();
    for (int table = 0; table < tables.size(); table++) {
      keys.add(new Keyspace(tables.get(table).keys(), taken[table]));
      rows.add(new RowValues(tables.get(table), table, workload.seed()));
    }
    List<BatchRows> batches =
        IntStream.range(0, firstKeys.size())
            .mapToObj(
                i -> new BatchRows(workload.batches().get(i), i, firstKeys.get(i), names, keys))
            .toList();
    return new WorkloadLayout(workload, List.copyOf(keys), List.copyOf(rows), batches);
  }

  int tables() {
    return rows.size();
  }

  Catalog catalog() {
    return Catalog.of(rows.stream().map(RowValues::definition).toList());
  }

  /** About what PostgreSQL would log for an average row change. */
  long bytesPerRow() {
    double bytes = 0;
    double weights = 0;
    for (RowValues table : rows) {
      bytes += table.spec().weight() * table.averageBytes();
      weights += table.spec().weight();
    }
    return 64 + 8 * (long) (bytes / weights / 8);
  }
}
