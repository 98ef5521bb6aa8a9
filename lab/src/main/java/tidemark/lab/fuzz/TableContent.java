package tidemark.lab.fuzz;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** What a query returned: the column names in their order, and the rows as sorted text. */
record TableContent(List<String> columns, List<String> rows) {
  private static final int LONGEST_VALUE = 60;
  private static final int ROWS_SHOWN = 5;

  static TableContent of(List<String> columns, List<List<String>> rows) {
    return new TableContent(columns, rows.stream().map(TableContent::text).sorted().toList());
  }

  /** The table may be followed by a {@code WHERE} clause. */
  static TableContent read(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT * FROM " + table)) {
      return of(columnNames(result), SimpleQueries.rows(result));
    }
  }

  static List<String> columnNames(ResultSet result) throws SQLException {
    List<String> names = new ArrayList<>();
    for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
      names.add(result.getMetaData().getColumnLabel(i));
    }
    return names;
  }

  private static String text(List<String> row) {
    return row.stream().map(TableContent::shortened).collect(Collectors.joining(", ", "(", ")"));
  }

  private static String shortened(String value) {
    if (value == null) {
      return "NULL";
    }
    return value.length() <= LONGEST_VALUE
        ? "'" + value + "'"
        : "'%s'...[%d characters, hash %08x]"
            .formatted(value.substring(0, LONGEST_VALUE), value.length(), value.hashCode());
  }

  /** Describes how the replica's content differs from this one, the source's. */
  String differenceFrom(TableContent replica) {
    if (!columns.equals(replica.columns)) {
      return "the source has the columns %s, the replica %s".formatted(columns, replica.columns);
    }
    return "the source has %d rows of %s, the replica %d%n  only on the source:  %s%n  only on the replica: %s"
        .formatted(
            rows.size(), columns, replica.rows.size(), rowsNotIn(replica), replica.rowsNotIn(this));
  }

  private List<String> rowsNotIn(TableContent other) {
    List<String> rest = new ArrayList<>(rows);
    other.rows.forEach(rest::remove);
    return rest.subList(0, Math.min(ROWS_SHOWN, rest.size()));
  }
}
