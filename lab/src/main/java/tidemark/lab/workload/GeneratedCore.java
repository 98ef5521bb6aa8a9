package tidemark.lab.workload;

import static tidemark.lab.workload.CoreSchema.ACCOUNTS;
import static tidemark.lab.workload.CoreSchema.AUDIT_LOG;
import static tidemark.lab.workload.CoreSchema.FIRST_SIDE_TABLE;
import static tidemark.lab.workload.CoreSchema.JOURNAL;
import static tidemark.lab.workload.CoreSchema.POSTINGS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import tidemark.lab.workload.TableSpec.Column;
import tidemark.lab.workload.TableSpec.ColumnType;
import tidemark.lab.workload.TableSpec.Keys;

/**
 * The workload {@code core} as far as the generator can send it. That has no DDL, so the daily
 * tables are plain ones and nothing migrates. It has no NULLs, key updates, unchanged TOAST values
 * or types of the user's either: keys stay, documents are sent again, and the enum is text.
 */
public final class GeneratedCore {
  /** The exponent of Zipf's law that gives rank = keys x u^3. */
  private static final double SKEW = 2.0 / 3;

  private static final NumberRange NO_WIDTH = new NumberRange(0, 0);

  private GeneratedCore() {}

  public static Workload of(CoreSchema schema) {
    List<TableSpec> tables = schema.tables().stream().map(table -> table(schema, table)).toList();
    double rows = tables.stream().limit(FIRST_SIDE_TABLE).mapToDouble(TableSpec::weight).sum();
    return new Workload(
        1,
        new Rate(schema.rate(), false, List.of(), false),
        new Transactions(
            new NumberRange(rows, rows),
            new NumberRange(0, 0),
            0,
            0,
            new Transactions.SideChanges(
                FIRST_SIDE_TABLE, schema.sideTables(), schema.shiftSeconds())),
        tables,
        schema.batch().map(batch -> batch(schema, batch)).stream().toList(),
        CoreSchema.READERS);
  }

  /** Its own rows are all in one table, so it updates statements and not dormant accounts. */
  private static Batch batch(CoreSchema schema, Batch batch) {
    return new Batch(
        schema.statements().orElseThrow().name(),
        schema.table(ACCOUNTS).name(),
        batch.rows(),
        schema.sharedAccounts(),
        0,
        new OperationMix(0.5, 0.5, 0),
        0,
        batch.at(),
        batch.open(),
        Batch.Outcome.COMMIT);
  }

  private static TableSpec table(CoreSchema schema, CoreTable table) {
    List<Column> columns = new ArrayList<>();
    columns.add(
        new Column(table.isAppended() ? "account_id" : "stamp", ColumnType.BIGINT, NO_WIDTH));
    columns.add(new Column("amount", ColumnType.NUMERIC, NO_WIDTH));
    table.columns().forEach(column -> columns.add(column(column)));
    if (table.index() == AUDIT_LOG) {
      columns.add(new Column("new_row", ColumnType.JSONB, NO_WIDTH));
    }
    boolean churns = table.kind() == CoreTable.Kind.CHURNING;
    OperationMix mix =
        table.isAppended()
            ? new OperationMix(1, 0, 0)
            : churns ? new OperationMix(0.5, 0, 0.5) : new OperationMix(0, 1, 0);
    Keys keys =
        churns
            ? new Keys(0, table.keys() / 2, table.keys(), 0, 1, 0, 0, 0, 1)
            : new Keys(
                table.keys(),
                0,
                0,
                table.isAppended() ? 0 : SKEW,
                1,
                0,
                1 / schema.shiftSeconds(),
                0,
                1);
    List<String> indexes =
        table.indexes().stream().map(index -> "btree (" + index.column() + ")").toList();
    return new TableSpec(
        table.name(),
        rowsInATransaction(schema, table.index()),
        List.of("id"),
        List.copyOf(columns),
        indexes,
        mix,
        keys);
  }

  /** On average, before the first shift. */
  private static double rowsInATransaction(CoreSchema schema, int index) {
    int rank = index - FIRST_SIDE_TABLE;
    return switch (index) {
      case JOURNAL -> 1;
      case ACCOUNTS, POSTINGS -> 2 * CoreSchema.TRANSFER_SHARE;
      case AUDIT_LOG ->
          CoreSchema.meanSideChanges()
              * (double)
                  IntStream.range(0, schema.sideTables())
                      .filter(each -> schema.sideTable(each, 0).kind() == CoreTable.Kind.AUDITED)
                      .count()
              / schema.sideTables();
      default ->
          rank < schema.sideTables() ? CoreSchema.meanSideChanges() * schema.shareOfRank(rank) : 0;
    };
  }

  private static Column column(CoreColumn column) {
    ColumnType type =
        switch (column.type().replaceFirst("[(].*", "")) {
          case "bigint" -> ColumnType.BIGINT;
          case "integer" -> ColumnType.INTEGER;
          case "timestamptz" -> ColumnType.TIMESTAMPTZ;
          case "numeric" -> ColumnType.NUMERIC;
          case "uuid" -> ColumnType.UUID;
          case "jsonb" -> ColumnType.JSONB;
          case "date" -> ColumnType.DATE;
          case "boolean" -> ColumnType.BOOLEAN;
          case "text[]" -> ColumnType.TEXT_ARRAY;
          case "integer[]" -> ColumnType.INTEGER_ARRAY;
          default -> column.equals(CoreColumn.DOCUMENT) ? ColumnType.DOCUMENT : ColumnType.TEXT;
        };
    NumberRange width =
        column.type().equals("text") ? new NumberRange(0, 50) : new NumberRange(4, 12);
    return new Column(column.name(), type, width, !column.changes());
  }
}
