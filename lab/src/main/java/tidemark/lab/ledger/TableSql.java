package tidemark.lab.ledger;

import static java.util.stream.Collectors.joining;
import static tidemark.lab.workload.CoreSchema.AUDIT_LOG;
import static tidemark.lab.workload.CoreSchema.JOURNAL;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import tidemark.lab.workload.CoreColumn;
import tidemark.lab.workload.CoreTable;
import tidemark.lab.workload.CoreTable.Kind;

/** The statements that create, fill, change and read one table. */
final class TableSql {
  /** A churning row's amount is its stamp modulo this, in cents. */
  static final int CHURN_MODULUS = 99_991;

  private static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);

  private final CoreTable table;
  private final List<CoreColumn> columns;
  private final int lastId;

  TableSql(Traffic traffic, CoreTable table) {
    this.table = table;
    lastId = traffic.schema().lastId(table);
    String number = "({id} >> %d)::int".formatted(Entry.PLACE_BITS);
    columns = new ArrayList<>(table.columns());
    if (table.daily()) {
      columns.add(
          new CoreColumn(
              "booked_on",
              "date",
              "date '%s' + %s / %d".formatted(FIRST_DAY, number, traffic.transactionsInADay())));
    }
    if (table.index() == JOURNAL) {
      columns.add(new CoreColumn("number", "integer", number));
    }
  }

  /**
   * Creates the table with its first rows. A daily one begins with yesterday, today and tomorrow.
   */
  String create() {
    List<String> sql = new ArrayList<>();
    sql.add(
        "CREATE TABLE %s (id bigint NOT NULL, %s bigint NOT NULL, amount numeric(18,2) NOT NULL, %s%s) %s"
            .formatted(
                table.name(),
                second(),
                columns.stream()
                    .map(each -> each.name() + " " + each.type())
                    .collect(joining(", ")),
                table.index() == AUDIT_LOG ? ", new_row jsonb" : "",
                table.daily()
                    ? "PARTITION BY RANGE (booked_on)"
                    : table.isAppended() ? "" : "WITH (fillfactor = 85)"));
    for (int day = -1; table.daily() && day <= 1; day++) {
      sql.add(createPartition(day));
    }
    if (!table.isAppended()) {
      int step = table.kind() == Kind.CHURNING ? 2 : 1;
      sql.add(
          "INSERT INTO %s SELECT %s FROM generate_series(%d::bigint, %d, %3$d) id"
              .formatted(table.name(), values("id", "0::bigint", "0"), step, lastId));
    }
    String key =
        table.daily() ? "id, booked_on" : table.kind() == Kind.REKEYED ? "id, stamp" : "id";
    sql.add("ALTER TABLE %s ADD PRIMARY KEY (%s)".formatted(table.name(), key));
    for (CoreTable.Index index : table.indexes()) {
      sql.add(
          "CREATE %sINDEX ON %s (%s)"
              .formatted(index.unique() ? "UNIQUE " : "", table.name(), index.column()));
    }
    if (table.kind() == Kind.AUDITED) {
      sql.add(
          "CREATE TRIGGER audit AFTER UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION audit()"
              .formatted(table.name()));
    }
    return String.join(";\n", sql);
  }

  String createPartition(int day) {
    return "CREATE TABLE %s PARTITION OF %s FOR VALUES FROM ('%s') TO ('%s')"
        .formatted(
            partition(day), table.name(), FIRST_DAY.plusDays(day), FIRST_DAY.plusDays(day + 1L));
  }

  String partition(int day) {
    return table.name() + "_" + FIRST_DAY.plusDays(day).toString().replace('-', '_');
  }

  /**
   * One change, in PL/pgSQL, of the row {@code k} by {@code cents} and with the stamp {@code s}.
   */
  String change() {
    String insert = "INSERT INTO " + table.name() + " VALUES (%s);";
    return switch (table.kind()) {
      case APPENDED -> insert.formatted(values("s", "k", "cents * 0.01"));
      case UPDATED, AUDITED, REKEYED -> update("s", "cents * 0.01") + " WHERE id = k;";
      // A row that is not there cannot be locked.
      case CHURNING ->
          "PERFORM pg_advisory_xact_lock(%d, k::int); DELETE FROM %s WHERE id = k; IF NOT FOUND THEN %s END IF;"
              .formatted(
                  table.index(),
                  table.name(),
                  insert.formatted(values("k", "s", "s % " + CHURN_MODULUS + " * 0.01")));
    };
  }

  /** Without its WHERE. */
  String update(String stamp, String amount) {
    return "UPDATE %s SET stamp = %s, amount = amount + %s".formatted(table.name(), stamp, amount)
        + columns.stream()
            .filter(CoreColumn::changes)
            .map(each -> ", " + each.name() + " = " + each.valueFor("id", stamp))
            .collect(joining());
  }

  /** A whole row. The second value is the stamp, or for an appended row the account. */
  String values(String id, String second, String amount) {
    String stamp = table.isAppended() ? id : second;
    return String.join(", ", id, second, amount)
        + columns.stream().map(each -> ", " + each.valueFor(id, stamp)).collect(joining());
  }

  /** A cheap read, which a table that refuses reads refuses too. */
  String probe() {
    return "SELECT amount FROM %s WHERE id = 2".formatted(table.name());
  }

  /**
   * The {@link Digest} of a range of ids.
   *
   * @param everyColumn whether a row counts only if its other columns are what they should be
   */
  String digest(long first, long last, boolean everyColumn) {
    String stamp = table.isAppended() ? "id" : "stamp";
    String sound =
        columns.stream()
            .map(
                each ->
                    "%s IS NOT DISTINCT FROM (%s)"
                        .formatted(each.name(), each.valueFor("id", stamp)))
            .collect(joining(" AND "));
    return Digest.query(table.name(), second(), first, last, everyColumn ? sound : "true");
  }

  private String second() {
    return table.isAppended() ? "account_id" : "stamp";
  }
}
