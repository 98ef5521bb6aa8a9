package tidemark.node.command.verify;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.LossyColumns;
import tidemark.core.schema.NestedTypes;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Sql;

/**
 * What is compared of a table's rows, as SQL that is the same on all sides.
 *
 * @param all every column that a reader sees, generated ones too
 * @param key the columns that identify a row; all that the WAL carries if the table has no key
 * @param values the expression to hash, for each column whose own text will not do
 */
record ComparedColumns(
    List<String> all, List<String> key, Map<String, String> values, RowHash hash) {
  /** The OIDs of {@code pg_lsn} and its array. */
  private static final Set<Integer> LSN_TYPES = Set.of(3220, 3221);

  private static final int CHARACTERS_SHOWN = 200;

  static ComparedColumns of(Table table, Catalog catalog, RowHash hash) {
    List<String> key = table.identity().stream().map(i -> table.columns().get(i).name()).toList();
    return new ComparedColumns(
        table.visibleColumns(), key, valuesOf(table.allColumns(), catalog), hash);
  }

  /** For a sum over all rows, which names none of them. */
  static ComparedColumns of(SourceRelation relation, Catalog catalog, RowHash hash) {
    Map<String, String> values = valuesOf(relation.columnsIn(catalog), catalog);
    return new ComparedColumns(relation.columnNames(), List.of(), values, hash);
  }

  private static Map<String, String> valuesOf(List<Table.Column> columns, Catalog catalog) {
    NestedTypes types = new NestedTypes(catalog.types());
    Map<String, String> values = new HashMap<>();
    for (Table.Column column : columns) {
      String name = Sql.name(column.name());
      if (!Collections.disjoint(types.builtInsOf(column.typeOid()), LSN_TYPES)) {
        values.put(column.name(), withoutPadding(name));
      }
      LossyColumns.exactType(column)
          .ifPresent(type -> values.put(column.name(), name + "::" + type));
    }
    return values;
  }

  private String hashOf(List<String> names) {
    return hash.ofValues(
        names.stream().map(name -> values.getOrDefault(name, Sql.name(name))).toList());
  }

  /** From PostgreSQL 19 on, the second half of an LSN is padded to eight digits with zeros. */
  private static String withoutPadding(String column) {
    return "regexp_replace(ROW(%s)::text COLLATE \"C\", '(?<=[0-9A-F]/)(?=[0-9A-F]{8})0{1,7}', '', 'g')"
        .formatted(column);
  }

  String list() {
    return each(all, name -> name);
  }

  String keyHash() {
    return hashOf(key);
  }

  String rowHash() {
    return hashOf(all);
  }

  /** An array of each value's hash. */
  String hashes() {
    return all.stream()
        .map(name -> hashOf(List.of(name)))
        .collect(Collectors.joining(", ", "ARRAY[", "]::int8[]"));
  }

  /** An array of the key's values, each cut short. */
  String keyTexts() {
    String text = "CASE WHEN num_nulls(%1$s) = 0 THEN left(concat(%1$s) COLLATE \"C\", %2$d) END";
    return "ARRAY[" + each(key, name -> text.formatted(name, CHARACTERS_SHOWN)) + "]::text[]";
  }

  static boolean mayBeCutShort(String text) {
    return text != null && text.length() >= CHARACTERS_SHOWN;
  }

  /** The most memory that a {@link TableScan.Row} takes, roughly. */
  long rowBytes() {
    return 150 + 28L * all.size() + (50L + CHARACTERS_SHOWN) * key.size();
  }

  private static String each(List<String> names, UnaryOperator<String> expression) {
    return names.stream().map(Sql::name).map(expression).collect(Collectors.joining(", "));
  }
}
