package tidemark.node.verify;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Sql;

/**
 * What is compared of a table's rows, as SQL that is the same on all sides.
 *
 * @param all every column that a reader sees, generated ones too
 * @param key those that name a row; all that the log carries if the table has no key
 */
record Columns(List<String> all, List<String> key, Hash hash) {
  private static final int CHARACTERS_SHOWN = 200;

  static Columns of(Table table, Hash hash) {

    List<String> key = table.identity().stream().map(i -> table.columns().get(i).name()).toList();
    return new Columns(table.visibleColumns(), key, hash);
  }

  String list() {
    return each(all, name -> name);
  }

  String keyHash() {
    return hash.ofValues(key.stream().map(Sql::name).toList());
  }

  String rowHash() {
    return hash.ofValues(all.stream().map(Sql::name).toList());
  }

  /** An array of each value's hash. */
  String hashes() {
    return "ARRAY[" + each(all, name -> hash.ofValues(List.of(name))) + "]::int8[]";
  }

  /** An array of the key's values, each cut short. */
  String keyTexts() {
    String text = "CASE WHEN num_nulls(%1$s) = 0 THEN left(concat(%1$s) COLLATE \"C\", %2$d) END";
    return "ARRAY[" + each(key, name -> text.formatted(name, CHARACTERS_SHOWN)) + "]::text[]";
  }

  static boolean mayBeCutShort(String text) {
    return text != null && text.length() >= CHARACTERS_SHOWN;
  }

  /** The most memory that a {@link Scan.Row} takes, roughly. */
  long rowBytes() {
    return 150 + 28L * all.size() + (50L + CHARACTERS_SHOWN) * key.size();
  }

  private static String each(List<String> names, UnaryOperator<String> expression) {
    return names.stream().map(Sql::name).map(expression).collect(Collectors.joining(", "));
  }
}
