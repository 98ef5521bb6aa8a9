package tidemark.node.io.source;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.ObjectKind;
import tidemark.core.schema.Table;
import tidemark.core.schema.TypeOid;
import tidemark.node.base.postgres.RestrictedTableReader;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Proves, while a table is copied, that the replica will show its values as the source does.
 *
 * <p>Stored generated values must equal their expressions. Before PostgreSQL 18 the replica
 * computes them, but the source keeps the old values when text search is altered, and only converts
 * them when the column gets another type. And no value may name an object that can go without an
 * event trigger.
 */
public final class StoredValueCheck {
  private static final String NAMING_COLUMNS =
      Sql.load(StoredValueCheck.class, "naming-columns.sql");

  /** The replica would not show what the source does. */
  public static final class MismatchException extends SQLException {
    private static final long serialVersionUID = 1;

    private final ClosureReason.Cause closure;

    private MismatchException(ClosureReason.Cause closure, String message) {
      super(message, "22000");
      this.closure = closure;
    }

    public ClosureReason.Cause closure() {
      return closure;
    }
  }

  private StoredValueCheck() {}

  /** {@code rows} is the condition that selects the rows to check. */
  static void require(Session session, RestrictedTableReader tableReader, Table table, String rows)
      throws IOException, SQLException {
    requireNames(session, tableReader, table, rows);
    requireGenerated(session, tableReader, table, rows);
  }

  private static void requireNames(
      Session session, RestrictedTableReader tableReader, Table table, String rows)
      throws IOException, SQLException {
    if (table.columns().stream()
        .allMatch(
            column ->
                TypeOid.isBuiltIn(column.typeOid())
                    && !column.isKeptAsText()
                    && !column.type().startsWith("reg"))) {
      return;
    }
    for (String columns : session.texts(NAMING_COLUMNS, table.oid())) {
      String query =
          "SELECT true FROM ONLY %s WHERE %s AND ROW(%s)::text COLLATE \"C\" ~ %s LIMIT 1"
              .formatted(
                  tableReader.relation(), rows, columns, Sql.literal(ObjectKind.UNREPORTED_NAME));
      if (tableReader.run(query, List.of("bool"), sql -> hasRows(session, sql))) {
        throw new MismatchException(
            ClosureReason.Cause.UNREPORTED_NAME, "See the values of " + columns + ".");
      }
    }
  }

  private static void requireGenerated(
      Session session, RestrictedTableReader tableReader, Table table, String rows)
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
      // An error says nothing about the values. It is a failure to read, like any other.
      if (tableReader.run(query, List.of("bool"), sql -> hasRows(session, sql))) {
        throw new MismatchException(
            ClosureReason.Cause.STALE_GENERATED_VALUE,
            "In some row the expression of column %s gives another value than is stored."
                .formatted(Sql.name(column.name())));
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
