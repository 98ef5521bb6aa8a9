package tidemark.node.io.promotion;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.Problem;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Name;
import tidemark.node.io.definitions.SqlText;
import tidemark.node.io.replica.follow.CarriedObjects;

/**
 * The names of the source's objects, and who may hold them on the replica.
 *
 * <p>Definitions go by name, and the replica's users can create objects too. So a name counts only
 * if its holder has Tidemark's rights, or belongs to the role that has it on the source. Any other
 * owner is a <em>stranger</em>.
 */
public final class SourceNames {
  /**
   * A name to look up, as {@code name-holders.sql} takes it.
   *
   * @param kinds all if empty
   * @param roles who may hold it beside Tidemark
   * @param overloads for a function's argument types, the only one of those roles that may
   * @param required whether it has to exist
   */
  public record Claim(
      String schema,
      String name,
      List<Name.Namespace> kinds,
      List<String> roles,
      Map<String, String> overloads,
      boolean required) {}

  private final Map<List<String>, List<Name>> byName;
  private final Map<Integer, List<Name>> byObject;

  public SourceNames(List<Name> names) {
    byName = names.stream().collect(Collectors.groupingBy(name -> SqlText.parts(name.name())));
    byObject = names.stream().collect(Collectors.groupingBy(Name::owner));
  }

  /** The function by which a step checks its claims. */
  public static String checkFunction() {
    return Sql.template(SourceNames.class, "check-names.sql", Map.of("holders", holders("claims")));
  }

  private static String holders(String claims) {
    return Sql.template(SourceNames.class, "name-holders.sql", Map.of("claims", claims));
  }

  /**
   * The objects of the replica's users that the source's definitions would take for their own. What
   * has been carried from the source holds no name, since the promotion withdraws it.
   */
  public List<Problem> taken(Session copy) throws SQLException {
    List<Claim> claims =
        byName.entrySet().stream()
            .flatMap(
                each ->
                    each.getValue().stream().map(name -> claim(each.getKey(), name.owner(), false)))
            .distinct()
            .toList();
    return copy.list(
        "SELECT DISTINCT pg_describe_object(catalog, id, 0), role::text FROM (%s) holders WHERE stranger AND id NOT IN (%s) ORDER BY 1"
            .formatted(holders("?::json"), new CarriedObjects(copy).oids()),
        row ->
            new Problem(
                "%s on the replica has the name of one of the source's objects"
                    .formatted(row.getString(1)),
                "The owner is %s, who does not own it on the source. The source's definitions would use it."
                    .formatted(row.getString(2)),
                "Rename or drop it on the replica, and promote again."),
        Json.write(claims));
  }

  public List<List<String>> of(int object) {
    return byObject.getOrDefault(object, List.of()).stream()
        .map(name -> SqlText.parts(name.name()))
        .toList();
  }

  /** The names in the source's schemas that a definition mentions. */
  public List<List<String>> in(String sql) {
    return SqlText.qualifiedNames(sql).stream()
        .filter(name -> byName.containsKey(name.subList(0, 1)))
        .toList();
  }

  /** There are several for overloaded functions, and none for what belongs to an extension. */
  public List<Name> objectsNamed(List<String> name) {
    return byName.getOrDefault(name, List.of());
  }

  /** An object, the {@code user}, may also use whatever its own owner has. */
  public Claim claim(List<String> name, int user, boolean required) {
    List<Name> objects = objectsNamed(name);
    return new Claim(
        name.get(0),
        name.get(name.size() - 1),
        objects.stream().map(Name::kind).distinct().toList(),
        Stream.concat(objects.stream(), byObject.getOrDefault(user, List.of()).stream())
            .map(Name::role)
            .distinct()
            .toList(),
        objects.stream()
            .filter(each -> each.kind() == Name.Namespace.ROUTINE)
            .collect(Collectors.toMap(Name::arguments, Name::role, (first, second) -> first)),
        required && !objects.isEmpty());
  }
}
