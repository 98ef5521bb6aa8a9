package tidemark.lab.fuzz;

import java.util.List;
import java.util.stream.Collectors;
import tidemark.lab.fuzz.RandomChoices.Option;
import tidemark.lab.fuzz.SchemaSnapshot.Column;
import tidemark.lab.fuzz.SchemaSnapshot.Table;

/** Random statements that write rows. */
final class RowStatements {
  /** A number for the row {@code r} that depends only on its values. */
  private static final String ROW_HASH = "abs(hashtext(r::text) % 997)";

  /** Too random to be compressed into its row, so it is stored in the TOAST table. */
  private static final String LARGE_TEXT =
      "(SELECT string_agg(md5((%s + n)::text), '') FROM generate_series(1, 150) n)";

  private final SchemaSnapshot schema;
  private final RandomChoices random;
  private final SqlFragments fragments;

  RowStatements(SchemaSnapshot schema, RandomChoices random) {
    this.schema = schema;
    this.random = random;
    fragments = new SqlFragments(schema, random);
  }

  List<Option> options() {
    return List.of(
        new Option(45, () -> insert(fragments.table(), 1 + random.below(8))),
        new Option(2, this::insertManyAndDeleteMost),
        new Option(35, this::update),
        new Option(3, this::merge),
        new Option(12, this::delete),
        new Option(2, () -> "DELETE FROM audit.log"),
        new Option(2, () -> "SELECT count(*) FROM " + fragments.table().name()));
  }

  /** Rows that clash with a key or fit no partition are passed over. */
  String insert(Table table, int rows) {
    List<Column> columns = table.columnsThat(each -> !each.computed());
    int first = random.below(9000);
    String insert =
        "INSERT INTO %s (%s) SELECT %s"
            .formatted(
                table.name(),
                columns.stream().map(Column::name).collect(Collectors.joining(", ")),
                columns.stream()
                    .map(each -> value(each, "g", rows))
                    .collect(Collectors.joining(", ")));
    if (table.plain() && random.percent(85)) {
      return "%s FROM generate_series(%d, %d) g, generate_series(1, %d) twice ON CONFLICT DO NOTHING"
          .formatted(insert, first, first + rows - 1, random.percent(15) ? 2 : 1);
    }
    return "DO $$ BEGIN FOR g IN %d..%d LOOP BEGIN %s; EXCEPTION WHEN check_violation OR unique_violation THEN END; END LOOP; END $$"
        .formatted(first, first + rows + 3, insert);
  }

  private String value(Column column, String seed, int rows) {
    if (column.type().equals("text") && rows < 10 && random.percent(15)) {
      return LARGE_TEXT.formatted(seed);
    }
    String value = fragments.value(column.type(), seed);
    return !column.notNull() && random.percent(12)
        ? "CASE WHEN %s %% 2 = 0 THEN %s END".formatted(seed, value)
        : value;
  }

  /** Large enough for a walsender to spill it, and yet it leaves the table small. */
  private String insertManyAndDeleteMost() {
    Table table = fragments.table();
    return "%s; DELETE FROM %s r WHERE %s > 15"
        .formatted(insert(table, 1000), table.name(), ROW_HASH);
  }

  private String update() {
    Table table = fragments.table();
    Column column = random.pick(table.columnsThat(each -> !each.computed()));
    String seed = "(%s + %d)".formatted(ROW_HASH, random.below(9000));
    return "UPDATE %s%s r SET %s = %s WHERE %s"
        .formatted(only(table), table.name(), column.name(), value(column, seed, 1), someRows());
  }

  private String merge() {
    Table table = fragments.table();
    Column column = random.pick(table.columnsThat(each -> !each.computed()));
    return "MERGE INTO %s r USING (SELECT) one ON true WHEN MATCHED AND %s THEN UPDATE SET %s = %s WHEN MATCHED AND %s > 700 THEN DELETE"
        .formatted(table.name(), someRows(), column.name(), value(column, ROW_HASH, 1), ROW_HASH);
  }

  private String delete() {
    Table table = random.pick(schema.tables());
    return "DELETE FROM %s%s r WHERE %s".formatted(only(table), table.name(), someRows());
  }

  private String only(Table table) {
    return table.partitioned() ? "" : random.maybe(15, "ONLY ");
  }

  private String someRows() {
    return "%s %% %d = 0".formatted(ROW_HASH, 1 + random.below(5));
  }
}
