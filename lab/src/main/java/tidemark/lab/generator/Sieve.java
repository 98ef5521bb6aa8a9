package tidemark.lab.generator;

import java.util.List;
import tidemark.core.routing.PartitionHash;
import tidemark.core.routing.Plan;
import tidemark.core.routing.Share;

/** Tells the rows that are on one share's channels. For one thread. */
final class Sieve {
  /** For each table, whether each of its slices is wanted. */
  private final boolean[][] wanted;

  private final long[][] keys;

  Sieve(Layout layout, Plan plan, Share share) {
    wanted = new boolean[layout.tables()][];
    keys = new long[layout.tables()][];
    for (int table = 0; table < layout.tables(); table++) {
      Rows rows = layout.rows().get(table);
      List<Integer> slices = plan.slicesOf(rows.definition());
      wanted[table] = new boolean[slices.size()];
      keys[table] = new long[rows.keyColumns()];
      for (int slice = 0; slice < slices.size(); slice++) {
        wanted[table][slice] = share.holds(slices.get(slice));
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
