package tidemark.lab.generator;

import java.util.List;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.RoutingPlan;

/** Selects the rows that belong to the channels of one capture partition. For one thread. */
final class PartitionRowFilter {
  /** For each table, whether each of its slices is wanted. */
  private final boolean[][] wanted;

  private final long[][] keys;

  PartitionRowFilter(WorkloadLayout layout, RoutingPlan plan, CapturePartition partition) {
    wanted = new boolean[layout.tables()][];
    keys = new long[layout.tables()][];
    for (int table = 0; table < layout.tables(); table++) {
      RowValues rows = layout.rows().get(table);
      List<Integer> slices = plan.slicesOf(rows.definition());
      wanted[table] = new boolean[slices.size()];
      keys[table] = new long[rows.keyColumns()];
      for (int slice = 0; slice < slices.size(); slice++) {
        wanted[table][slice] = partition.holds(slices.get(slice));
      }
    }
  }

  boolean keeps(int table, long key) {
    long[] columns = keys[table];
    columns[columns.length - 1] = key % columns.length;
    columns[0] = key / columns.length;
    return wanted[table][PartitionHash.slice(columns, wanted[table].length)];
  }
}
