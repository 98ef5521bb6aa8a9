package tidemark.node.bootstrap.load;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.ddl.ReversibleScript;

/**
 * Creates the source's types on a copy that is filled from scratch. Existing types that still match
 * are kept, since users' own tables and views may depend on them. Types that users have created are
 * not touched.
 */
public final class TypeBuilder {
  /** To run once the copy's catalog is stored, which then accounts for all the types. */
  static final String FINISH = "DELETE FROM tidemark_data.uncatalogued_type";

  private final CopyLoader loader;
  private final Map<Integer, UserType> kept;

  /**
   * Moves aside the types that are no longer needed. Views that refuse readers still depend on
   * them.
   */
  TypeBuilder(CopyLoader loader, Catalog wanted, boolean mayHaveTypes) throws SQLException {
    this.loader = loader;
    kept = mayHaveTypes ? retireUnfit(wanted) : Map.of();
  }

  private Map<Integer, UserType> retireUnfit(Catalog wanted) throws SQLException {
    Set<String> uncatalogued = Set.copyOf(loader.texts("TABLE tidemark_data.uncatalogued_type"));
    Optional<Catalog> stored =
        loader
            .fenced(session -> new CatalogVersions(session).latestAfter(-1))
            .map(CatalogVersions.Entry::catalog);
    List<Map.Entry<String, String>> existing =
        loader.fenced(
            session ->
                session.list(
                    Sql.load(CopyLoader.class, "own-types.sql"),
                    row -> Map.entry(row.getString(1), row.getString(2))));
    Set<String> known =
        existing.stream()
            .map(each -> key(each.getKey(), each.getValue()))
            .collect(Collectors.toSet());
    known.removeAll(uncatalogued);

    Catalog earlier = stored.orElse(Catalog.EMPTY);
    List<UserType> trusted =
        wanted.types().stream().filter(type -> !type.own() || known.contains(key(type))).toList();
    Set<Integer> broken = earlier.typesBrokenIn(wanted.with(List.of(), List.of(), trusted));
    Map<Integer, UserType> fit =
        earlier.types().stream()
            .filter(type -> !broken.contains(type.id()))
            .collect(Collectors.toMap(UserType::id, type -> type));

    // A copy that is built from a peer has no catalog for a moment.
    Set<String> unfit = new HashSet<>(uncatalogued);
    stored.orElse(wanted).types().forEach(type -> unfit.add(key(type)));
    fit.values().forEach(type -> unfit.remove(key(type)));
    RetiredObjects retired = new RetiredObjects(Lsn.ZERO, System.currentTimeMillis());
    for (int i = 0; i < existing.size(); i++) {
      Map.Entry<String, String> type = existing.get(i);
      if (unfit.contains(key(type.getKey(), type.getValue()))) {
        ReversibleScript steps = new ReversibleScript();
        retired.retire(type.getKey(), i, List.of(type.getValue()), steps);
        loader.execute(steps.forward());
      }
    }
    return fit;
  }

  /** One transaction that creates the type, or adds what it has gained. It may be run again. */
  String script(UserType type) {
    if (type.own() && kept.containsKey(type.id())) {
      ReversibleScript steps = new ReversibleScript();
      RetiredObjects.addLabels(kept.get(type.id()).labels(), type, steps);
      return steps.forward();
    }
    return (type.own() ? RetiredObjects.yieldingTo(type) + noteUncatalogued(type) : "")
        + type.statement()
        + ";\n"
        + RetiredObjects.grantingEarly(type);
  }

  /**
   * For a copy whose catalog is replaced before a sync. That sync then retires the types which only
   * the earlier catalog has, and does not take them for users' own.
   */
  public static String noteLeftBehind(Catalog earlier, Catalog next) {
    Set<String> staying = next.types().stream().map(TypeBuilder::key).collect(Collectors.toSet());
    return earlier.types().stream()
        .filter(type -> type.own() && !staying.contains(key(type)))
        .map(TypeBuilder::noteUncatalogued)
        .collect(Collectors.joining());
  }

  static String noteUncatalogued(UserType type) {
    return "INSERT INTO tidemark_data.uncatalogued_type VALUES (" + Sql.literal(key(type)) + ");\n";
  }

  private static String key(UserType type) {
    return key(type.keyword(), type.name());
  }

  private static String key(String keyword, String name) {
    return keyword + " " + name;
  }
}
