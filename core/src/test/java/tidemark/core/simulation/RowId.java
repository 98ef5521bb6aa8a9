package tidemark.core.simulation;

import tidemark.core.Fixtures;
import tidemark.core.log.Tuple;

/** Names a row. */
record RowId(int table, int key) implements Comparable<RowId> {
  @Override
  public int compareTo(RowId other) {
    return table == other.table
        ? Integer.compare(key, other.key)
        : Integer.compare(table, other.table);
  }

  static RowId of(int table, Tuple row) {
    return new RowId(table, Integer.parseInt(row.text(0)));
  }

  Tuple with(Values values) {
    return Fixtures.row(Integer.toString(key), values.small(), values.large());
  }

  Tuple keyOnly() {
    return with(new Values(Fixtures.NULL, Fixtures.NULL));
  }
}
