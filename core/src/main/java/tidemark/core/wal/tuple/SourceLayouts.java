package tidemark.core.wal.tuple;

import java.util.List;
import java.util.Set;
import tidemark.core.log.Lsn;

/**
 * How the published tables are stored, as one snapshot of the source's catalogs shows it, and what
 * must be watched in the WAL to notice that this is no longer true.
 *
 * @param readAt the WAL's insert position after the snapshot was taken: every transaction that the
 *     snapshot sees has its commit record below it
 * @param rowTypeRelations the OIDs of the relations that define the composite types in use. Their
 *     invalidation matters as much as that of a published table.
 */
public record SourceLayouts(
    Server server,
    Snapshot snapshot,
    Lsn readAt,
    List<TableLayout> tables,
    List<WatchedCatalog> catalogs,
    Set<Integer> rowTypeRelations) {

  /**
   * What identifies the source, and the format of its WAL.
   *
   * @param version as {@code server_version_num}, such as 150013
   * @param database the OID of the database that is replicated
   */
  public record Server(int version, long systemId, int database, long segmentBytes) {
    public int majorVersion() {
      return version / 10_000;
    }
  }

  /** The snapshot in which the catalogs were read, in the 32-bit transaction IDs of the WAL. */
  public record Snapshot(int xmax, Set<Integer> inProgress) {
    /** Whether the layouts include the effects of this committed top-level transaction. */
    public boolean sees(int xid) {
      return xid - xmax < 0 && !inProgress.contains(xid);
    }
  }

  /**
   * A system catalog that the layouts were read from.
   *
   * @param perRelation true if a change matters only when its transaction also invalidates one of
   *     the watched relations, as with {@code pg_class}; false if any change does, as with {@code
   *     pg_enum}
   */
  public record WatchedCatalog(int oid, String name, RelationFile file, boolean perRelation) {}
}
