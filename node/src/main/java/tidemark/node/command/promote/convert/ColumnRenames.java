package tidemark.node.command.promote.convert;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tidemark.node.command.promote.convert.Definitions.Column;
import tidemark.node.command.promote.convert.Definitions.Index;
import tidemark.node.command.promote.convert.Definitions.Item;
import tidemark.node.command.promote.convert.Definitions.Relation;

/**
 * The columns of one table that have another name at the final LSN than in the definitions.
 *
 * @param names from the name in the definitions to that at the final LSN
 */
record ColumnRenames(Map<String, String> names) {
  static ColumnRenames between(List<Column> read, List<Column> kept) {
    Map<Integer, Column> byNumber = new HashMap<>();
    kept.forEach(column -> byNumber.put(column.number(), column));
    Map<String, String> names = new HashMap<>();
    for (Column then : read) {
      Column now = byNumber.getOrDefault(then.number(), then);
      if (!now.unquoted().equals(then.unquoted())) {
        names.put(then.name(), now.name());
      }
    }
    return new ColumnRenames(names);
  }

  /** A new partition's indexes are its parent's, and have the names that were read there. */
  static Definitions applyToIndexes(
      Definitions definitions, Map<Integer, Relation> read, Map<Integer, Relation> kept) {
    Map<Integer, ColumnRenames> byTable = new HashMap<>();
    for (Relation now : kept.values()) {
      Relation then = read.getOrDefault(now.owner(), now);
      while (then.columns().isEmpty()
          && !then.bound().isEmpty()
          && read.containsKey(then.parents().get(0))) {
        then = read.get(then.parents().get(0));
      }
      byTable.put(
          now.owner(), between(then.columns(), kept.getOrDefault(then.owner(), then).columns()));
    }
    return new Definitions(
        definitions.items().stream()
            .map(
                item ->
                    item instanceof Index index && byTable.containsKey(index.owner())
                        ? byTable.get(index.owner()).applyTo(index)
                        : item)
            .toList());
  }

  private Item applyTo(Index index) {
    return new Index(
        index.owner(),
        index.table(),
        index.name(),
        index.qualifiedName(),
        index.unique(),
        index.exclusion(),
        applyTo(index.method()),
        applyTo(index.constraint()),
        index.parent(),
        index.parsesOwnType());
  }

  /** For text in which only this table's columns have no qualifier. */
  String applyTo(String sql) {
    return names.isEmpty() ? sql : SqlText.replaceColumns(sql, names);
  }
}
