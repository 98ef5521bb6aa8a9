package tidemark.node.command.promote.contents;

import java.sql.Array;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.node.base.config.Accepted;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.postgres.DatabaseSettings;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.base.postgres.TableAccess;
import tidemark.node.io.replica.layouts.Layouts;

/**
 * What the source holds beside its replicated tables.
 *
 * @param tables the unlogged tables whose rows can be copied
 * @param largeObjects how many can be copied: all, or none
 * @param lost why, by what, for the contents that cannot be copied
 * @param recomputed likewise, for those that are computed anew
 * @param settings the database's. The gate carries them too, but some seconds late
 */
public record SourceContents(
    List<UnloggedTable> tables,
    long largeObjects,
    Map<String, String> lost,
    Map<String, String> recomputed,
    List<Setting> settings) {
  /** What the source's definitions call them. */
  public static final String LARGE_OBJECTS = Accepted.LARGE_OBJECTS;

  private static final String NO_SUPERUSER = "Tidemark's role on the replica is no superuser";

  private static final String ROLES_OF_LARGE_OBJECTS =
      """
      SELECT rolname::text FROM pg_roles WHERE oid IN (
        SELECT lomowner FROM pg_largeobject_metadata
        UNION SELECT unnest(ARRAY[grantor, grantee]) FROM pg_largeobject_metadata, aclexplode(lomacl))
      """;

  /** A superuser and Tidemark's role have their counterparts on the replica. */
  private static final String ORDINARY_OWNER =
      """
      SELECT rolname::text FROM pg_database JOIN pg_roles r ON r.oid = datdba
      WHERE datname = current_database() AND NOT rolsuper AND rolname <> session_user
      """;

  /** One of the {@link DatabaseSettings}. Its {@code value} is null if it is not set. */
  public record Setting(String name, String value) {}

  /** Only {@code name} is quoted. */
  public record UnloggedTable(int id, String name, List<String> columns, List<String> types) {}

  /** Changes nothing. */
  public static SourceContents of(Session source, Session replica, Config config)
      throws SQLException {
    boolean superuser = replica.queryBoolean("SELECT current_setting('is_superuser')::bool");
    List<UnloggedTable> tables = new ArrayList<>();
    Map<String, String> lost = new LinkedHashMap<>();
    for (Map.Entry<UnloggedTable, String> found : unlogged(source, config.selection())) {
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
    for (String owner : source.texts(ORDINARY_OWNER)) {
      obstacleToOwner(owner, replica)
          .ifPresent(why -> lost.put("the ownership of the database by " + Sql.name(owner), why));
    }
    List<Setting> settings = new ArrayList<>();
    DatabaseSettings.ofSource(source)
        .values()
        .forEach((name, value) -> settings.add(new Setting(name, value.orElse(null))));
    settings.removeIf(each -> config.accepted().has(Accepted.Kind.SETTING, each.name()));
    Map<String, String> recomputed = new LinkedHashMap<>();
    source
        .list(
            Sql.load(SourceContents.class, "recomputed.sql"),
            row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(each -> recomputed.put(each.getKey(), each.getValue()));
    return new SourceContents(
        tables, lost.containsKey(LARGE_OBJECTS) ? 0 : largeObjects, lost, recomputed, settings);
  }

  /**
   * The owner may create schemas, and usually tables in {@code public}. It would get power over the
   * replica's own objects too, so handing the database over is left to the operator. If {@code
   * public} went with it, the replica would close the tables that use its types. Beside tables that
   * are in place, that schema has the source's owner already, and cannot be changed.
   */
  private static Optional<String> obstacleToOwner(String owner, Session replica)
      throws SQLException {
    return replica.first(
        """
        SELECT format('give it that owner on the replica with BEGIN READ WRITE; %sALTER DATABASE %I OWNER TO %I; COMMIT',
          (SELECT format('ALTER SCHEMA public OWNER TO %I; ', current_user) FROM pg_namespace
           WHERE nspname = 'public' AND nspowner = 'pg_database_owner'::regrole AND NOT ?), datname, wanted)
        FROM pg_database, CAST(? AS text) wanted WHERE datname = current_database() AND pg_get_userbyid(datdba) <> wanted
        """,
        row -> row.getString(1), Layouts.on(replica, false).hasTablesInPlace(), owner);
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
