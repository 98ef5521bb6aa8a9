package tidemark.node.io.replica.versions.collect;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/**
 * The storage that a copy keeps of the tables that have been altered, rewritten or dropped since a
 * cut-off. No view shows it, but an export can read it.
 */
public record KeptStorage(Session copy) {
  private static final String COLUMNS =
      """
      SELECT attname, atttypid::int4 FROM pg_attribute
      WHERE attrelid = ?::regclass AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname NOT IN ('_tm_from', '_tm_to')
        AND (substring(attname FROM '^_tm_dropped_([0-9]+)_')::int8 <= ?) IS NOT TRUE
      ORDER BY attnum
      """;

  private static final String KEPT =
      """
      FROM tidemark_data.kept_storage k JOIN pg_class c ON c.oid = storage
      WHERE (k.lsn, relation) = (?, ?) AND k.lsn IN (SELECT lsn FROM tidemark_data.cutoff WHERE lost IS NULL)
      """;

  /**
   * A column of the storage. It keeps its place, whatever its name becomes: one that is dropped is
   * parked for as long as the storage is kept, and a new one comes last.
   */
  private record Stored(String name, int typeOid) {
    boolean canGive(Table.Column column) {
      return TypeOid.readsAlike(column.typeOid(), typeOid) || !TypeOid.isBuiltIn(column.typeOid());
    }

    /** An item of a select list. Only in UTC does one timestamp type become the other in place. */
    String as(Table.Column column) {
      boolean isOtherTimestamp =
          TypeOid.isBuiltIn(column.typeOid())
              && typeOid != column.typeOid()
              && (typeOid == TypeOid.TIMESTAMP || typeOid == TypeOid.TIMESTAMPTZ);
      return Sql.name(name)
          + (isOtherTimestamp ? " AT TIME ZONE 'UTC'" : "")
          + " AS "
          + Sql.name(column.name());
    }
  }

  /** For the collector, before it sweeps. Retired storage may take so many bytes. */
  void tend(long room) throws SQLException {
    if (!copy.queryBoolean("SELECT EXISTS (SELECT FROM tidemark_data.kept_storage)")) {
      return;
    }
    ListMultimap<Lsn, Integer> unfound = ArrayListMultimap.create();
    copy.list(
        "SELECT lsn, relation FROM tidemark_data.kept_storage WHERE storage IS NULL",
        row -> unfound.put(new Lsn(row.getLong(1)), row.getInt(2)));
    for (Lsn lsn : unfound.keySet()) {
      Map<Integer, LastWholeRows.Kept> found =
          new LastWholeRows(copy).withStorage(Maps.toMap(unfound.get(lsn), table -> lsn));
      for (int relation : unfound.get(lsn)) {
        copy.call(
            "UPDATE tidemark_data.kept_storage SET storage = ?::oid WHERE (lsn, relation) = (?, ?)",
            found.containsKey(relation) ? found.get(relation).storage() : 0L, // A parent has none.
            lsn.bits(),
            relation);
      }
    }
    copy.execute(
        """
        UPDATE tidemark_data.kept_storage SET hidden = hidden + tidemark_data.hidden_tags(lsn)
        WHERE CASE WHEN relation IN (SELECT unnest(retired) FROM tidemark_data.tag_range) THEN NOT hidden @> tidemark_data.hidden_tags(lsn) END
        """);
    copy.call(Sql.load(KeptStorage.class, "release-storage.sql"), room);
  }

  /** The name of the storage, unless the table is unchanged or its storage has been given up. */
  public Optional<String> of(Table table, Lsn lsn) throws SQLException {
    return copy.first("SELECT storage " + KEPT, row -> row.getString(1), lsn.bits(), table.id());
  }

  /**
   * A query for the rows and columns that the table had in the catalog of the LSN. It is empty if a
   * value might print otherwise than it did. A type that was replaced or dropped since is retired
   * as it was, and stays with the storage. The caller's transaction has locked the storage.
   */
  public Optional<String> rows(Table table, Lsn lsn, String storage) throws SQLException {
    Optional<String> hidden =
        copy.first(
            "SELECT hidden + tidemark_data.hidden_tags(k.lsn) "
                + KEPT
                + " AND storage = to_regclass(?)",
            row -> row.getString(1),
            lsn.bits(),
            table.id(),
            storage);
    if (hidden.isEmpty()) {
      return Optional.empty();
    }
    List<Stored> stored =
        copy.list(COLUMNS, row -> new Stored(row.getString(1), row.getInt(2)), storage, lsn.bits());
    List<String> columns = new ArrayList<>();
    for (int i = 0; i < table.columns().size(); i++) {
      Table.Column column = table.columns().get(i);
      if (i >= stored.size() || !stored.get(i).canGive(column)) {
        return Optional.empty();
      }
      columns.add(stored.get(i).as(column));
    }
    return Optional.of(
        "SELECT %s FROM %s WHERE %s"
            .formatted(
                String.join(", ", columns),
                storage,
                TaggedRows.currentAt(lsn, Sql.literal(hidden.get()) + "::int8multirange")));
  }
}
