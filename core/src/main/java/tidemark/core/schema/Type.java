package tidemark.core.schema;

import java.util.List;

/**
 * A type that is not built in, and that a replicated column is made of.
 *
 * @param id the source's OID for it
 * @param statement creates it; empty if it comes with another, as an array does
 * @param own whether it stands by itself, unlike an array, a multirange or a part of an extension
 * @param labels those of an enum, in order
 * @param parts the types that it is built from
 */
public record Type(
    int id, String name, String statement, boolean own, List<String> labels, List<Integer> parts) {

  public boolean isIn(String schema) {
    return name.startsWith(schema + ".")
        || name.startsWith('"' + schema.replace("\"", "\"\"") + "\".");
  }

  /** Whether every value of the earlier type is still spelled and ordered alike. */
  public boolean isExtensionOf(Type earlier) {
    if (!name.equals(earlier.name)) {
      return false;
    }
    return labels.isEmpty()
        ? statement.equals(earlier.statement)
        : labels.stream().filter(earlier.labels::contains).toList().equals(earlier.labels);
  }
}
