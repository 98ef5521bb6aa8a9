package tidemark.core.wal.tuple;

import java.util.List;
import java.util.Optional;

/**
 * How one published table is stored.
 *
 * @param replicaIdentity as {@code pg_class.relreplident}
 * @param columns all attributes in their physical order, including the dropped ones
 * @param obstacle why the rows of this table cannot be decoded, such as its access method
 */
public record TableLayout(
    int oid,
    String schema,
    String name,
    char replicaIdentity,
    List<ColumnLayout> columns,
    Optional<String> obstacle) {

  /** Whether {@code pgoutput} tags an old row with 'O' (the whole row) instead of 'K' (the key). */
  public boolean hasFullIdentity() {
    return replicaIdentity == 'f';
  }

  public String qualifiedName() {
    return schema + "." + name;
  }
}
