package tidemark.node.io.replica.write;

import java.sql.SQLException;
import java.util.List;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;
import tidemark.node.base.postgres.CopyText;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * Many new rows or passing versions, sent by {@code COPY}. That takes round trips of its own, but
 * fills and WAL-logs a page at a time, so connections that insert into one table get in each
 * other's way far less.
 */
final class BulkInsert {
  private static final int WORTHWHILE_ROWS = 200;

  private final String statement;
  private final byte[] rows;

  /** {@code kind} is {@code INSERT} or {@code PASSING}. */
  BulkInsert(TableLayout layout, WriteSql.Kind kind, List<TableWrites.Version> inserted) {
    boolean toUndo = kind == WriteSql.Kind.PASSING;
    statement =
        toUndo
            ? "COPY %s (%s) FROM STDIN"
                .formatted(layout.undo(), Sql.list(Sql.columns(layout.table()), "_tm_from, _tm_to"))
            : layout.copyInWithLsn();
    ByteWriter out = new ByteWriter(96 * inserted.size());
    for (TableWrites.Version version : inserted) {
      Tuple row = version.row();
      for (int column = 0; column < row.columns(); column++) {
        if (row.hasValue(column)) {
          CopyText.escape(row.array(), row.from(column), row.to(column), out);
        } else {
          out.int8('\\').int8('N');
        }
        out.int8('\t');
      }
      out.decimal(version.from().bits());
      if (toUndo) {
        out.int8('\t').decimal(version.to().bits());
      }
      out.int8('\n');
    }
    rows = out.toArray();
  }

  static boolean isWorthwhile(List<TableWrites.Version> inserted) {
    return inserted.size() >= WORTHWHILE_ROWS
        && inserted.stream()
            .map(TableWrites.Version::row)
            .allMatch(row -> row.largeBytes() == 0 && !row.hasUnchangedToast());
  }

  void run(Session session) throws SQLException {
    session.copyIn(statement, rows, rows.length);
  }
}
