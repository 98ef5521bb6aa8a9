package tidemark.node.command.promote.convert;

import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.Definitions.Relation;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * The tables that have a virtual column before one that is stored. A virtual column has a place in
 * each row, though no value, and the storage's rows lack that place. So such a table's rows are
 * copied to a table with the source's order, which is exposed instead of the storage.
 */
final class OrderedColumns {
  private final Map<Table, Relation> tables = new LinkedHashMap<>();

  OrderedColumns(Session session, PromotedTables promotedTables, Predicate<Integer> isInPlace)
      throws SQLException {
    if (!ConversionPlanner.hasVirtualColumns(session)) {
      return;
    }
    for (Relation relation : promotedTables.families().stream().flatMap(List::stream).toList()) {
      if (!isInPlace.test(relation.owner())
          && relation.columns().stream()
              .dropWhile(column -> !column.virtual())
              .anyMatch(column -> !column.virtual())) {
        promotedTables.table(relation.owner()).ifPresent(table -> tables.put(table, relation));
      }
    }
  }

  void addSteps(ConversionSteps steps) {
    tables.forEach((table, relation) -> add(relation, table, steps));
  }

  private void add(Relation relation, Table table, ConversionSteps steps) {
    steps.require(
        ConversionPhase.ORDER,
        "ordering the columns of " + relation.name(),
        "SELECT tidemark.copy_in_order(%s, %s, %s, %s)"
            .formatted(
                Sql.literal(new TableLayout(table).current()),
                Sql.literal(rowsOf(table)),
                relation.columns().stream()
                    .map(column -> Sql.literal(column.unquoted()))
                    .collect(Collectors.joining(", ", "ARRAY[", "]::name[]")),
                relation.columns().stream()
                    .map(column -> column.type().replaceFirst("(?s) COLLATE .*", ""))
                    .map(Sql::literal)
                    .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"))));
  }

  /** If so, the table has no index yet, and its virtual columns have no expression. */
  boolean has(Table table) {
    return !tables.isEmpty() && tables.containsKey(table);
  }

  /** The table that has the current rows when the conversion begins. */
  String rowsOf(Table table) {
    return new TableLayout(table).object(has(table) ? "ordered" : "current");
  }
}
