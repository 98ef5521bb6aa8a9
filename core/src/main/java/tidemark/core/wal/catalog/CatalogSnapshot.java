package tidemark.core.wal.catalog;

import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.wal.tuple.RelationFile;

/**
 * The rows of the followed catalogs, as one snapshot sees them.
 *
 * @param publications the names of those whose tables are decoded
 * @param readAt every transaction that the snapshot sees has its commit record below this LSN
 * @param tables one for each {@link Catalog}
 */
public record CatalogSnapshot(
    Server server,
    List<String> publications,
    Visibility visibility,
    Lsn readAt,
    List<Table> tables) {

  /**
   * What identifies the source, and the format of its WAL.
   *
   * @param database the OID of the database that is replicated
   * @param tablespace that database's default
   */
  public record Server(
      int majorVersion, long systemId, int database, int tablespace, long segmentBytes) {

    /** For a {@code reltablespace}, which is zero for the default. */
    public RelationFile file(int relationTablespace, int filenode) {
      return new RelationFile(relationTablespace == 0 ? tablespace : relationTablespace, filenode);
    }
  }

  /** Which transactions the snapshot sees, by the 32-bit IDs of the WAL. */
  public record Visibility(int xmax, Set<Integer> inProgress) {
    /** Whether this top-level transaction, which wrote WAL below {@code readAt}, had ended. */
    public boolean sees(int xid) {
      return xid - xmax < 0 && !inProgress.contains(xid);
    }
  }

  /**
   * One catalog.
   *
   * @param rows by {@link #tid}
   */
  public record Table(CatalogColumns columns, RelationFile file, Map<Long, CatalogRow> rows) {}

  public Map<Long, CatalogRow> rowsOf(Catalog catalog) {
    return tables.stream()
        .filter(table -> table.columns().catalog() == catalog)
        .findAny()
        .orElseThrow()
        .rows();
  }

  /** A row's {@code ctid} as one number. */
  public static long tid(int block, int item) {
    return Integer.toUnsignedLong(block) << 16 | item;
  }
}
