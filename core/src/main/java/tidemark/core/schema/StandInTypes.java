package tidemark.core.schema;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The types that a closed relation's columns have while they cannot have their own.
 *
 * <p>A statement that is prepared meanwhile keeps its parameters' types for good. So a stand-in
 * must later compare as the true type does, or not at all. That rules out text for an extension's
 * type: {@code citext = text} is case-sensitive.
 */
public final class StandInTypes {
  private final Map<Integer, UserType> known = new HashMap<>();
  private final Set<Integer> available;

  /**
   * @param known the source's types. Of two with one id, the later counts
   * @param available those that the server has. Only an extension's are used
   */
  public StandInTypes(Collection<UserType> known, Set<Integer> available) {
    known.forEach(type -> this.known.put(type.id(), type));
    this.available = available;
  }

  /** The table without a key or an index, and with a stand-in for each column. */
  public Table of(Table table) {
    return of(table, column -> true);
  }

  /** The same, for only these columns. */
  public Table of(Table table, Predicate<Table.Column> replaced) {
    return table.bare(
        table.allColumns().stream().map(each -> replaced.test(each) ? of(each) : each).toList());
  }

  /** The column without its collation. A built-in type stands for itself. */
  public Table.Column of(Table.Column column) {
    if (TypeOid.isBuiltIn(column.typeOid())) {
      String type = column.type().split(" COLLATE ", 2)[0];
      return new Table.Column(
          column.number(), column.name(), column.typeOid(), column.typeModifier(), type);
    }
    return of(column, column.typeOid());
  }

  private Table.Column of(Table.Column column, int id) {
    UserType type = known.get(id);
    if (type != null && type.isOfExtension() && available.contains(id)) {
      return typed(column, id, type.name());
    } else if (type == null || type.isOfExtension()) {
      // It takes almost any literal, and has no implicit cast.
      return typed(column, TypeOid.BYTEA, "bytea");
    } else if (type.isDomain() && type.keptAsText().isEmpty()) {
      Optional<Integer> base =
          type.parts().stream()
              .filter(part -> !(known.containsKey(part) && known.get(part).collation()))
              .findFirst();
      if (base.isPresent()) {
        return of(column, base.get());
      } else if (type.builtInParts().contains(TypeOid.BPCHAR)) {
        return typed(column, TypeOid.BPCHAR, "bpchar");
      } else if (type.builtInParts().contains(TypeOid.NAME)) {
        return typed(column, TypeOid.NAME, "name");
      }
    }
    return typed(column, TypeOid.TEXT, "text");
  }

  private static Table.Column typed(Table.Column column, int id, String type) {
    return new Table.Column(column.number(), column.name(), id, -1, type);
  }
}
