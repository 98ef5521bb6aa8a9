package tidemark.node.command.promote.convert;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Relation;

/**
 * Gives columns, for the length of one step, the names that they have in the definitions. Only
 * PostgreSQL can tell which column a name in a policy or a view means, and it keeps the column's
 * number. No other session sees those names, since a step is one transaction.
 */
final class FormerColumnNames {
  /**
   * A column whose name does not mean it in the definitions. Neither name is quoted.
   *
   * @param then empty if the definitions lack the column
   */
  private record Change(Relation table, String now, Optional<String> then) {
    boolean concerns(String sql) {
      return mentions(sql, now) || then.filter(name -> mentions(sql, name)).isPresent();
    }

    /** Does nothing to a partition or a child that has followed its parent. */
    String rename(String from, String to) {
      String alter =
          "ALTER TABLE %s RENAME %s TO %s".formatted(table.name(), Sql.name(from), Sql.name(to));
      return "%s FROM pg_attribute WHERE attrelid = to_regclass(%s) AND attname = %s"
          .formatted(TableSteps.call("run", alter), Sql.literal(table.name()), Sql.literal(from));
    }
  }

  private final PromotedTables promotedTables;
  private final Map<Integer, List<Change>> changes = new HashMap<>();
  private final Map<List<String>, Integer> byName = new HashMap<>();

  FormerColumnNames(PromotedTables promotedTables) {
    this.promotedTables = promotedTables;
    for (Relation table : promotedTables.families().stream().flatMap(List::stream).toList()) {
      byName.put(SqlText.parts(table.name()), table.owner());
      Map<Integer, String> read =
          promotedTables.columnsAsRead(table.owner()).stream()
              .collect(Collectors.toMap(Column::number, Column::unquoted));
      for (Column column : table.columns()) {
        String now = column.unquoted();
        Optional<String> then = Optional.ofNullable(read.get(column.number()));
        if (then.isPresent() ? !then.get().equals(now) : read.containsValue(now)) {
          changes
              .computeIfAbsent(table.owner(), id -> new ArrayList<>())
              .add(new Change(table, now, then));
        }
      }
    }
  }

  /** The {@code sql} of a step that has this text of the definitions, for this object. */
  String around(String sql, int object, String definition) {
    if (changes.isEmpty()) {
      return sql;
    }
    Set<Integer> tables = new LinkedHashSet<>();
    addAfterParents(object, tables);
    SqlText.qualifiedNames(definition).stream()
        .filter(byName::containsKey)
        .forEach(name -> addAfterParents(byName.get(name), tables));
    List<Change> all =
        tables.stream().flatMap(id -> changes.getOrDefault(id, List.of()).stream()).toList();
    if (all.stream().noneMatch(change -> change.concerns(definition))) {
      return sql;
    }
    // Columns may have swapped their names, so each goes by way of a third.
    Map<String, String> aside = new LinkedHashMap<>();
    all.forEach(it -> aside.putIfAbsent(it.now(), "_tm_aside_" + aside.size()));
    List<String> step = new ArrayList<>();
    all.forEach(it -> step.add(it.rename(it.now(), aside.get(it.now()))));
    all.forEach(it -> it.then().ifPresent(then -> step.add(it.rename(aside.get(it.now()), then))));
    step.add(sql);
    all.forEach(it -> it.then().ifPresent(then -> step.add(it.rename(then, aside.get(it.now())))));
    all.forEach(it -> step.add(it.rename(aside.get(it.now()), it.now())));
    return String.join(";\n", step);
  }

  private void addAfterParents(int id, Set<Integer> tables) {
    promotedTables.relation(id).stream()
        .flatMap(table -> promotedTables.parents(table).stream())
        .forEach(parent -> addAfterParents(parent.owner(), tables));
    tables.add(id);
  }

  /** Any part of a name with quotes in it will do, since those may have been doubled. */
  private static boolean mentions(String sql, String column) {
    String start = Pattern.quote(column.replaceFirst("(?s)[\"'\\\\].*", ""));
    return Pattern.compile("(?<![a-z0-9_])" + start + "(?![a-z0-9_])").matcher(sql).find();
  }
}
