package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Proves, while a table is copied, that its stored generated values equal their expressions. Before
 * PostgreSQL 18 the replica computes them, but the source keeps the old values when text search is
 * altered, and only converts them when the column gets another type.
 */
public final class StoredValueCheck {
  /** The replica would not compute what the source has stored. */
  public static final class MismatchException extends SQLException {
    private static final long serialVersionUID = 1;

    private MismatchException(Table.Computed column, String problem) {
      super(
          "In some row the expression of column %s %s.".formatted(Sql.name(column.name()), problem),
          "22000");
    }
  }

  private StoredValueCheck() {}

  /** {@code rows} is the condition that selects the rows to check. */
  static void require(Session session, RestrictedTableReader tableReader, Table table, String rows)
      throws IOException, SQLException {
    for (Table.Computed column : table.computed()) {
      // No replica agrees to compute a value that it keeps as text.
      if (!column.stored() || column.asColumn().isKeptAsText()) {
        continue;
      }
      String query =
          "SELECT true FROM ONLY %s WHERE %s AND record_image_ne(ROW(%s), ROW((%s)::%s)) LIMIT 1"
              .formatted(
                  tableReader.relation(),
                  rows,
                  Sql.name(column.name()),
                  column.expression(),
                  column.type());
      boolean differs;
      try {
        differs = tableReader.run(query, List.of("bool"), sql -> hasRows(session, sql));
      } catch (SQLException e) {
        if (Database.isUnavailable(e) || Database.isLockWait(e)) {
          throw e;
        }
        throw new MismatchException(column, "fails (%s)".formatted(Database.firstLine(e)));
      }
      if (differs) {
        throw new MismatchException(column, "gives another value than is stored");
      }
    }
  }

  /** Not as a prepared statement: the expression may hold a question mark. */
  private static boolean hasRows(Session session, String query) throws SQLException {
    try (Statement statement = session.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.executeQuery(query).next();
    }
  }
}
