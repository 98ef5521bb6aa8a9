package tidemark.core.schema;

import java.util.HashSet;
import java.util.List;

/**
 * A type or a collation that is not built in, and that a replicated column depends on.
 *
 * @param id the source's OID for it
 * @param statement creates it; empty if it comes with another, as an array does. That of a
 *     multirange only checks its order
 * @param own whether it stands by itself, unlike an array, a multirange or a part of an extension
 * @param labels those of an enum, in order
 * @param parts the types and collations that it is built from
 * @param builtInParts the built-in types that it is directly built from
 * @param collation whether it is a collation and not a type
 * @param definition what decides the text of its values, if the statement does not show that: the
 *     numbers of a composite's attributes, or of a table's columns
 * @param keptAsText why the replica holds its values, or a field of them, as text; empty if it does
 *     not
 */
public record UserType(
    int id,
    String name,
    String statement,
    boolean own,
    List<String> labels,
    List<Integer> parts,
    List<Integer> builtInParts,
    boolean collation,
    String definition,
    String keptAsText) {

  /** A type that the replica has as it is. */
  public UserType(
      int id,
      String name,
      String statement,
      boolean own,
      List<String> labels,
      List<Integer> parts) {
    this(id, name, statement, own, labels, parts, List.of(), false, "", "");
  }

  /** What {@code ALTER} and {@code DROP} call it. */
  public String keyword() {
    return collation ? "COLLATION" : "TYPE";
  }

  /** Whether it is a type that an extension creates, and no array of one. */
  public boolean isOfExtension() {
    return !own && !collation && statement.contains("CREATE EXTENSION ");
  }

  /** Whether it is a multirange whose statement checks how the server sorts its bounds. */
  public boolean isSortedByLocale() {
    return !own && !collation && statement.contains(" sorts its bounds by a locale");
  }

  public boolean isDomain() {
    return own && labels.isEmpty() && statement.contains("CREATE DOMAIN " + name + " AS ");
  }

  public boolean isIn(String schema) {
    return name.startsWith(schema + ".")
        || name.startsWith('"' + schema.replace("\"", "\"\"") + "\".");
  }

  /** Whether every value of the earlier type is still spelled and ordered alike. */
  public boolean isExtensionOf(UserType earlier) {
    if (!name.equals(earlier.name) || !definition.equals(earlier.definition)) {
      return false;
    }
    return labels.isEmpty()
        ? statement.equals(earlier.statement)
        : labels.stream()
            .filter(new HashSet<>(earlier.labels)::contains)
            .toList()
            .equals(earlier.labels);
  }
}
