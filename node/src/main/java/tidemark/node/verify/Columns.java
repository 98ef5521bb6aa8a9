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
 * @param lsns those of type {@code pg_lsn}
 */
record Columns(List<String> all, List<String> key, List<String> lsns, Hash hash) {
  private static final int PG_LSN_OID = 3220;
  private static final int CHARACTERS_SHOWN = 200;

  static Columns of(Table table, Hash hash) {

    List<String> key = table.identity().stream().map(i -> table.columns().get(i).name()).toList();
    List<String> lsns =
        table.columns().stream()
            .filter(column -> column.typeOid() == PG_LSN_OID)
            .map(Table.Column::name)
            .toList();
    return new Columns(table.visibleColumns(), key, lsns, hash);
  }

  /** For a sum over all rows, which names none of them. */
  static Columns of(SourceRelation relation, Hash hash) {
    List<String> lsns =
        relation.columns().stream()
            .filter(column -> column.typeOid() == PG_LSN_OID)
            .map(SourceRelation.Attribute::name)
            .toList();
    return new Columns(relation.columnNames(), List.of(), lsns, hash);
  }

  /** From PostgreSQL 19 on an LSN is written with leading zeros, so it is hashed as a number. */
  private String hashOf(List<String> names) {
    return hash.ofValues(
        names.stream()
            .map(name -> Sql.name(name) + (lsns.contains(name) ? " - '0/0'::pg_lsn" : ""))
            .toList());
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

  /** The most memory that a {@link Scan.Row} takes, roughly. */
  long rowBytes() {
    return 150 + 28L * all.size() + (50L + CHARACTERS_SHOWN) * key.size();
  }

  private static String each(List<String> names, UnaryOperator<String> expression) {
    return names.stream().map(Sql::name).map(expression).collect(Collectors.joining(", "));
  }
}
