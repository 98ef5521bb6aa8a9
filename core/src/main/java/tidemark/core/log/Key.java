package tidemark.core.log;

import java.util.stream.Collectors;
import tidemark.core.schema.Table;

/** The identity of a row: its key columns, compared as the source spelled them. */
public final class Key {
  private final Table table;
  private final Tuple row;

  public Key(Table table, Tuple row) {
    this.table = table;
    this.row = row;
  }

  /** Writes the key as a tuple of its own, in the order of the key's index. */
  public void writeTo(ByteWriter out) {
    out.int16(table.key().size());
    for (Table.KeyColumn column : table.key()) {
      row.writeColumn(column.position(), out);
    }
  }

  @Override
  public boolean equals(Object object) {
    if (!(object instanceof Key other)) {
      return false;
    }
    for (Table.KeyColumn column : table.key()) {
      if (!row.sameAt(column.position(), other.row)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (Table.KeyColumn column : table.key()) {
      for (int i = row.from(column.position()); i < row.to(column.position()); i++) {
        hash = hash * 31 + row.array()[i];
      }
    }
    return hash;
  }

  @Override
  public String toString() {
    return table.key().stream()
        .map(column -> row.text(column.position()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
