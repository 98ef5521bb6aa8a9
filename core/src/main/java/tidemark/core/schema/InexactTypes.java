package tidemark.core.schema;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Finds the types that a replica cannot have exactly, at any depth of a column's type. Values
 * travel as they print, so a type must print all that it stores. And the replica must have the type
 * itself, or it compares and sorts as text.
 *
 * @param types gives the types that are not built in, by OID; null for any other
 */
public record InexactTypes(IntFunction<UserType> types) {
  /** A type, and what would differ. */
  public record Inexact(String name, String difference) {
    public String entry() {
      return "type:" + name;
    }
  }

  private static final Inexact XML =
      new Inexact("xml", "loses its declaration and leading newlines on the way");

  private static final Inexact TSQUERY = new Inexact("tsquery", "loses its grouping on the way");

  private static final String AS_TEXT = "would be kept as text, and compare and sort as text";

  /** The extensions' types that are known to print all that they store. */
  private static final Set<String> EXACT =
      Set.of(
          "citext",
          "cube",
          "hstore",
          "lquery",
          "ltree",
          "ean13",
          "isbn",
          "isbn13",
          "ismn",
          "ismn13",
          "issn",
          "issn13",
          "upc",
          "halfvec",
          "sparsevec",
          "vector",
          "geography",
          "geometry",
          "raster");

  /** The built-in types that are kept as text, each with its array. Any other goes by its OID. */
  private static final Map<String, List<Integer>> BUILT_IN_AS_TEXT =
      Map.ofEntries(
          Map.entry("regclass", List.of(2205, 2210)),
          Map.entry("regcollation", List.of(4191, 4192)),
          Map.entry("regnamespace", List.of(4089, 4090)),
          Map.entry("regoper", List.of(2203, 2208)),
          Map.entry("regoperator", List.of(2204, 2209)),
          Map.entry("regproc", List.of(24, 1008)),
          Map.entry("regprocedure", List.of(2202, 2207)),
          Map.entry("regtype", List.of(2206, 2211)),
          Map.entry("gtsvector", List.of(3642, 3644)),
          Map.entry("pg_node_tree", List.of(194)),
          Map.entry("oid8", List.of(6437, 6442)));

  public Stream<Inexact> in(Table.Column column) {
    return TypeOid.isBuiltIn(column.typeOid()) && column.isKeptAsText()
        ? Stream.of(new Inexact(builtInName(column.typeOid()), AS_TEXT))
        : in(column.typeOid()).distinct();
  }

  private Stream<Inexact> in(int id) {
    UserType type = types.apply(id);
    if (type != null) {
      return Stream.concat(
          of(type).stream(),
          Stream.concat(type.builtInParts().stream(), type.parts().stream()).flatMap(this::in));
    }
    return switch (id) {
      case TypeOid.XML, TypeOid.XML_ARRAY -> Stream.of(XML);
      case TypeOid.TSQUERY, TypeOid.TSQUERY_ARRAY -> Stream.of(TSQUERY);
      default -> Stream.empty();
    };
  }

  private static Optional<Inexact> of(UserType type) {
    if (!type.keptAsText().isEmpty()) {
      return Optional.of(new Inexact(type.name(), AS_TEXT + ", since " + type.keptAsText()));
    }
    boolean isMadeOfOthers =
        !type.parts().isEmpty() || !type.builtInParts().isEmpty() || !type.definition().isEmpty();
    String name = type.name().substring(type.name().lastIndexOf('.') + 1);
    return type.isOfExtension() && !isMadeOfOthers && !EXACT.contains(name)
        ? Optional.of(
            new Inexact(
                type.name(), "travels as it prints, and is not known to print all that it stores"))
        : Optional.empty();
  }

  private static String builtInName(int id) {
    return BUILT_IN_AS_TEXT.entrySet().stream()
        .filter(each -> each.getValue().contains(id))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(Integer.toString(id));
  }
}
