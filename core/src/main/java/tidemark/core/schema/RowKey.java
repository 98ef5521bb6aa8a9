package tidemark.core.schema;

import java.util.stream.Collectors;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;

/**
 * The identity of a row: its key columns, or all of them in a keyless table, compared by the text
 * that the source sent.
 */
public final class RowKey {
  private final Table table;
  private final Tuple row;

  public RowKey(Table table, Tuple row) {
    this.table = table;
    this.row = row;
  }

  /** Writes the key as a tuple of its own, in the order of {@link Table#identity()}. */
  public void writeTo(ByteWriter out) {
    out.int16(table.identityWidth());
    for (int nth = 0; nth < table.identityWidth(); nth++) {
      row.writeColumn(table.identity(nth), out);
    }
  }

  @Override
  public boolean equals(Object object) {
    if (!(object instanceof RowKey other)) {
      return false;
    }
    for (int nth = 0; nth < table.identityWidth(); nth++) {
      if (!row.sameAt(table.identity(nth), other.row)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (int nth = 0; nth < table.identityWidth(); nth++) {
      int column = table.identity(nth);
      for (int i = row.from(column); i < row.to(column); i++) {
        hash = hash * 31 + row.array()[i];
      }
    }
    return hash;
  }

  @Override
  public String toString() {
    return table.identity().stream()
        .map(column -> row.hasValue(column) ? row.text(column) : "null")
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
