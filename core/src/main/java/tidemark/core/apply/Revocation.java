package tidemark.core.apply;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.RowKey;
import tidemark.core.schema.Table;

/**
 * What a batch does to one table before it writes: it puts the rows with these keys back as they
 * were before any tag of these ranges. If that takes a row from a range that is not dead, all live
 * ranges of its stream die.
 */
public final class Revocation {
  private final Table table;
  private final Map<RowKey, Tuple> keys = new LinkedHashMap<>();
  private final Map<Long, TagRange> ranges = new TreeMap<>();
  private Lsn neededAt = Lsn.MAX;

  Revocation(Table table) {
    this.table = table;
  }

  void add(Tuple row, List<TagRange> from, Lsn commit) {
    Tuple key = table.keyOf(row);
    keys.putIfAbsent(new RowKey(table, key), key);
    from.forEach(range -> ranges.put(range.first(), range));
    neededAt = neededAt.min(commit);
  }

  public Table table() {
    return table;
  }

  public Collection<Tuple> keys() {
    return keys.values();
  }

  public Collection<TagRange> ranges() {
    return ranges.values();
  }

  /** The LSN from which the table is closed if the server rejects this. */
  Lsn neededAt() {
    return neededAt;
  }
}
