package tidemark.core.schema;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the columns of a type whose output function prints less than is stored: {@code xml}, {@code
 * tsquery} and {@code seg}, at any depth. Logical decoding gives only what is printed.
 */
public final class LossyColumns {
  private final Set<Integer> types =
      new HashSet<>(Set.of(TypeOid.XML, TypeOid.XML_ARRAY, TypeOid.TSQUERY, TypeOid.TSQUERY_ARRAY));

  public LossyColumns(Catalog catalog) {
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
}
