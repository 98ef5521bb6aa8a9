package tidemark.node.io.replica.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.tables.RealTable.Column;
import tidemark.node.io.replica.tables.RealTable.Kind;

/**
 * The actions of {@code ALTER TABLE} that give a table its new columns, but for {@code NOT NULL}
 * and expressions. They go by names, so those of a partition are equal to its parent's if the
 * parent's will do for it.
 *
 * @param freed the old names of the columns that are dropped or get another type
 * @param retyped by those names, whether a column that gets another type keeps its values
 * @param hasOwnTypes whether a column gets a type that is not built in, and so may have checks
 */
record ColumnChanges(
    List<String> steps, Set<String> freed, Map<String, Boolean> retyped, boolean hasOwnTypes) {

  /** {@code fills} has, by name, the values of added columns in the rows that are there. */
  static ColumnChanges between(
      RealTable before, RealTable after, Map<String, String> fills, boolean hasVirtualColumns) {
    List<String> steps = new ArrayList<>();
    Set<String> freed = new TreeSet<>();
    Map<String, Boolean> retyped = new TreeMap<>();
    // A generated column has to go before the columns that it is computed from.
    for (boolean isPlain : List.of(false, true)) {
      for (Column old : before.columns()) {
        if ((old.kind() == Kind.PLAIN) == isPlain && after.column(old.number()).isEmpty()) {
          freed.add(old.name());
          steps.add("DROP " + Sql.name(old.name()));
        }
      }
    }
    steps.addAll(renames(before, after));
    boolean hasOwnTypes = false;
    for (Column column : after.columns()) {
      Optional<Column> old = before.column(column.number());
      String name = Sql.name(column.name());
      String type = column.source().type();
      boolean keepsType = old.filter(it -> it.source().type().equals(type)).isPresent();
      hasOwnTypes |= !keepsType && !TypeOid.isBuiltIn(column.source().typeOid());
      if (old.isEmpty()) {
        steps.addAll(additions(column, fills.get(column.name()), hasVirtualColumns));
      } else if (!keepsType) {
        freed.add(old.get().name());
        boolean keepsValues = !RealTable.isRetyped(old.get(), column);
        retyped.put(old.get().name(), keepsValues);
        String values = keepsValues ? "" : " USING NULL";
        steps.add("ALTER %s TYPE %s%s".formatted(name, type, values));
      }
    }
    return new ColumnChanges(steps, freed, retyped, hasOwnTypes);
  }

  /** Through other names, since two columns may be exchanging theirs. */
  private static List<String> renames(RealTable before, RealTable after) {
    List<Map.Entry<String, String>> renamed =
        before.columns().stream()
            .flatMap(
                old ->
                    after.column(old.number()).stream().map(it -> Map.entry(old.name(), it.name())))
            .filter(names -> !names.getKey().equals(names.getValue()))
            .sorted(Map.Entry.comparingByKey())
            .toList();
    List<String> steps = new ArrayList<>();
    for (int i = 0; i < renamed.size(); i++) {
      steps.add(i, "RENAME %s TO _tm_%d".formatted(Sql.name(renamed.get(i).getKey()), i));
      steps.add("RENAME _tm_%d TO %s".formatted(i, Sql.name(renamed.get(i).getValue())));
    }
    return steps;
  }

  /** With a default, {@code NOT NULL} needs no scan here, and would need one later. */
  private static List<String> additions(Column column, String fill, boolean hasVirtualColumns) {
    String add = "ADD " + column.definition(hasVirtualColumns);
    return fill == null || column.kind() != Kind.PLAIN
        ? List.of(add)
        : List.of(
            add + (column.isNotNull() ? " NOT NULL" : "") + " DEFAULT " + Sql.literal(fill),
            "ALTER %s DROP DEFAULT".formatted(Sql.name(column.name())));
  }

  /** Whether these are the same changes, to a table whose columns may be in another order. */
  boolean isLike(ColumnChanges other) {
    return Set.copyOf(steps).equals(Set.copyOf(other.steps));
  }

  boolean isEmpty() {
    return steps.isEmpty();
  }
}
