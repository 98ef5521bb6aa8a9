package tidemark.core.schema;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import tidemark.core.Problem;

/**
 * Finds the columns of a type whose output function prints less than is stored: {@code xml}, {@code
 * tsquery} and {@code seg}, at any depth. Logical decoding gives only what is printed.
 */
public final class LossyColumns {
  private static final int NAMES_SHOWN = 5;

  private final Catalog catalog;
  private final Set<Integer> types =
      new HashSet<>(Set.of(TypeOid.XML, TypeOid.XML_ARRAY, TypeOid.TSQUERY, TypeOid.TSQUERY_ARRAY));

  public LossyColumns(Catalog catalog) {
    this.catalog = catalog;
    for (UserType type : catalog.types()) {
      if ((!type.own() && type.name().endsWith(".seg"))
          || Stream.concat(type.parts().stream(), type.builtInParts().stream())
              .anyMatch(types::contains)) {
        types.add(type.id());
      }
    }
  }

  /** The type to which a cast gives the column's values as they are stored, if there is one. */
  public static Optional<String> exactType(Table.Column column) {
    return switch (column.typeOid()) {
      case TypeOid.XML -> Optional.of("pg_catalog.text");
      case TypeOid.XML_ARRAY -> Optional.of("pg_catalog.text[]");
      default -> Optional.empty();
    };
  }

  public Stream<Table.Column> of(Table table) {
    return table.columns().stream().filter(column -> types.contains(column.typeOid()));
  }

  public Optional<Problem> warning() {
    List<String> names =
        catalog.tables().stream()
            .flatMap(table -> of(table).map(column -> table.qualifiedName() + "." + column.name()))
            .toList();
    if (names.isEmpty()) {
      return Optional.empty();
    }
    int shown = Math.min(names.size(), NAMES_SHOWN);
    String more = names.size() > shown ? " and " + (names.size() - shown) + " more" : "";
    return Optional.of(
        new Problem(
            "values of xml, tsquery and seg reach the replica as they print, and not as they are stored",
            "Columns: %s%s. An xml value can lose its declaration and leading newlines, a tsquery its grouping, and a seg its digits after the sixth."
                .formatted(String.join(", ", names.subList(0, shown)), more),
            "Store such a value as text if every byte of it counts."));
  }
}
