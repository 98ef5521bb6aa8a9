package tidemark.lab.workload;

import java.util.List;

/**
 * A table of the workload {@code core}. Each has an {@code id} and an {@code amount}, and either
 * the {@code stamp} of its last change or, if it is only appended to, an {@code account_id}.
 *
 * @param index its place in {@link CoreSchema#tables}
 * @param columns those beyond these three
 * @param keys ordinary transactions change the ids from 1 to this; zero if it is appended to
 * @param daily whether it has a partition for each day
 */
public record CoreTable(
    int index,
    String name,
    Kind kind,
    List<CoreColumn> columns,
    List<Index> indexes,
    int keys,
    boolean daily) {
  /** What a change does to a table. */
  public enum Kind {
    APPENDED,
    UPDATED,
    /** Updated, and a trigger then inserts the new row into the audit log. */
    AUDITED,
    /** Updated, with the stamp in its primary key, so that every update changes the key. */
    REKEYED,
    /** The row is deleted if it is there, and inserted if it is not. */
    CHURNING
  }

  /** A B-tree beside the primary key. */
  public record Index(String column, boolean unique) {}

  public boolean isAppended() {
    return kind == Kind.APPENDED;
  }
}
