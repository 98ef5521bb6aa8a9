package tidemark.node.command.promote.contents;

import java.sql.Array;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.TableAccess;

/**
 * What the source holds beside its replicated tables.
 *
 * @param tables the unlogged tables whose rows can be copied
 * @param largeObjects how many can be copied: all, or none
 * @param lost why, by what, for the contents that cannot be copied
 * @param recomputed likewise, for those that are computed anew
 */
public record SourceContents(
    List<UnloggedTable> tables,
    long largeObjects,
    Map<String, String> lost,
    Map<String, String> recomputed) {
  /** What the source's definitions call them. */
  public static final String LARGE_OBJECTS = "the large objects";

  private static final String NO_SUPERUSER = "Tidemark's role on the replica is no superuser";

  private static final String ROLES_OF_LARGE_OBJECTS =
      """
      SELECT rolname::text FROM pg_roles WHERE oid IN (
        SELECT lomowner FROM pg_largeobject_metadata
        UNION SELECT unnest(ARRAY[grantor, grantee]) FROM pg_largeobject_metadata, aclexplode(lomacl))
      """;

  /** Only {@code name} is quoted. */
  public record UnloggedTable(int id, String name, List<String> columns, List<String> types) {}

  /** Changes nothing. */
  public static SourceContents of(Session source, Session replica, TableSelection selection)
      throws SQLException {
    boolean superuser = replica.queryBoolean("SELECT current_setting('is_superuser')::bool");
    List<UnloggedTable> tables = new ArrayList<>();
    Map<String, String> lost = new LinkedHashMap<>();
    for (Map.Entry<UnloggedTable, String> found : unlogged(source, selection)) {
      String name = found.getKey().name();
      String obstacle = found.getValue().isEmpty() && !superuser ? NO_SUPERUSER : found.getValue();
      if (obstacle.isEmpty()) {
        obstacle = TableAccess.of(source, name).refusal().map(Problem::message).orElse("");
      }
      if (obstacle.isEmpty()) {
        tables.add(found.getKey());
      } else {
        lost.put("the rows of unlogged table " + name, obstacle);
      }
    }
    long largeObjects = source.number("SELECT count(*) FROM pg_largeobject_metadata");
    if (largeObjects > 0) {
      (superuser ? obstacleToLargeObjects(source, replica) : Optional.of(NO_SUPERUSER))
          .ifPresent(why -> lost.put(LARGE_OBJECTS, why));
    }
    Map<String, String> recomputed = new LinkedHashMap<>();
    source
        .list(
            Sql.load(SourceContents.class, "recomputed.sql"),
            row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(each -> recomputed.put(each.getKey(), each.getValue()));
    return new SourceContents(
        tables, lost.containsKey(LARGE_OBJECTS) ? 0 : largeObjects, lost, recomputed);
  }

  private static List<Map.Entry<UnloggedTable, String>> unlogged(
      Session source, TableSelection selection) throws SQLException {
    return source.list(
        Sql.load(SourceContents.class, "unlogged-tables.sql"),
        row ->
            Map.entry(
                new UnloggedTable(
                    row.getInt(1),
                    row.getString(2),
                    texts(row.getArray(3)),
                    texts(row.getArray(4))),
                row.getString(5)),
        TableSelection.asLike(selection.include()).toArray(String[]::new),
        TableSelection.asLike(selection.exclude()).toArray(String[]::new));
  }

  private static List<String> texts(Array array) throws SQLException {
    return array == null ? List.of() : List.of((String[]) array.getArray());
  }

  private static Optional<String> obstacleToLargeObjects(Session source, Session replica)
      throws SQLException {
    if (!source.queryBoolean("SELECT has_table_privilege('pg_largeobject', 'SELECT')")) {
      return Optional.of("Tidemark's role may not select from pg_largeobject on the source");
    }
    List<String> missing = new ArrayList<>(source.texts(ROLES_OF_LARGE_OBJECTS));
    missing.removeAll(replica.texts("SELECT rolname::text FROM pg_roles"));
    if (!missing.isEmpty()) {
      return Optional.of("the replica lacks their roles " + String.join(", ", missing));
    }
    List<Integer> own =
        replica.list("SELECT oid::int4 FROM pg_largeobject_metadata", row -> row.getInt(1));
    return source.first(
        "SELECT 'the replica has a large object ' || oid || ' of its own' FROM pg_largeobject_metadata WHERE oid = ANY (?::int4[]::oid[]) LIMIT 1",
        row -> row.getString(1),
        (Object) own.toArray(Integer[]::new));
  }

  /** All in which the promoted database would differ, given what its definitions leave out. */
  public Map<String, String> differences(Map<String, String> omissions) {
    Map<String, String> all = new LinkedHashMap<>(omissions);
    all.remove(LARGE_OBJECTS);
    all.putAll(lost);
    all.putAll(recomputed);
    return all;
  }
}
