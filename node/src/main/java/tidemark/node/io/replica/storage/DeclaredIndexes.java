package tidemark.node.io.replica.storage;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.InjectionPoints;

/**
 * Keeps the indexes that {@code tidemark.create_index()} has declared, on each partition and after
 * any refill. It leaves those that are missing to what builds users' indexes.
 */
public final class DeclaredIndexes {
  /** A row of {@code tidemark_data.declared_indexes}. */
  public record Declared(int relation, String definition) {}

  /** Where the declarations outlast the server's disk. */
  public interface Backup {
    List<Declared> read() throws Exception;

    void write(List<Declared> indexes) throws Exception;
  }

  /** Tells a table from which all declarations were dropped from one that is new. */
  private static final String MARK_AS_USED =
      "COMMENT ON TABLE tidemark_data.declared_indexes IS 'It has had declarations.'";

  private record OnTable(int relation, String definition, boolean undo) {}

  private final Session session;
  private final Optional<Backup> backup;
  private final String query;
  private List<Declared> seen = List.of();
  private long seenCatalog = -1;

  /**
   * A new database first gets what the backup has.
   *
   * @param query the layout's {@code declared.sql}
   */
  public DeclaredIndexes(Session session, Optional<Backup> backup, String query) throws Exception {
    this.query = query;
    this.session = session;
    this.backup = backup;
    if (backup.isPresent() && !hasHadDeclarations()) {
      session.call(
          "INSERT INTO tidemark_data.declared_indexes SELECT * FROM json_to_recordset(?::json) given(relation int4, definition text) ON CONFLICT DO NOTHING",
          Json.write(backup.get().read()));
    }
  }

  /**
   * An extension's index may be approximate, and give only so many rows. Among undo's many versions
   * of one row, it would then miss the one that a reader sees. GIN would take an entry for every
   * word or element of a version that the source has only deleted. So for those a scan of undo
   * takes their place.
   */
  public static boolean suitsUndo(String definition) {
    return definition.matches("(?is)[\\s\"]*(btree|hash|gist|spgist|brin)\\b.*");
  }

  private boolean hasHadDeclarations() throws SQLException {
    return session.queryBoolean(
        "SELECT obj_description('tidemark_data.declared_indexes'::regclass, 'pg_class') IS NOT NULL");
  }

  /** Outside any transaction. */
  public void reconcile(Catalog catalog, long catalogNumber) throws Exception {
    InjectionPoints.reach("taking-index-requests");
    session.call("SELECT tidemark_data.take_index_requests()");
    List<Declared> declared =
        session.list(
            "TABLE tidemark_data.declared_indexes ORDER BY 1, 2",
            row -> new Declared(row.getInt(1), row.getString(2)));
    if (declared.equals(seen)
        && (catalogNumber == seenCatalog || (declared.isEmpty() && seenCatalog >= 0))) {
      return;
    }
    if (backup.isPresent() && (seenCatalog < 0 || !declared.equals(seen))) {
      if (!declared.isEmpty() && !hasHadDeclarations()) {
        session.execute(MARK_AS_USED);
      }
      backup.get().write(declared);
    }
    List<OnTable> onTables = new ArrayList<>();
    for (Declared index : declared) {
      catalog.parents().stream()
          .filter(parent -> parent.id() == index.relation())
          .findAny()
          .map(ParentTable::members)
          .orElse(List.of(index.relation()))
          .forEach(
              table ->
                  onTables.add(
                      new OnTable(table, index.definition(), suitsUndo(index.definition()))));
    }
    for (String surplus : session.texts(query, Json.write(onTables))) {
      session.execute("DROP INDEX CONCURRENTLY IF EXISTS " + surplus);
    }
    seen = declared;
    seenCatalog = catalogNumber;
  }
}
