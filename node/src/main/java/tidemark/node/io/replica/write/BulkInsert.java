package tidemark.node.io.replica.write;

import java.sql.SQLException;
import java.util.List;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.CopyText;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * Many new rows, sent by {@code COPY}. That takes round trips of its own, but fills and WAL-logs a
 * page at a time, so connections that insert into one table get in each other's way far less.
 */
final class BulkInsert {
  private static final int WORTHWHILE_ROWS = 400;

  private final String statement;
  private final byte[] rows;

  BulkInsert(Table table, List<TableWrites.Version> inserted) {
    statement = new TableLayout(table).copyInWithLsn();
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
      out.decimal(version.from().bits()).int8('\n');
    }
    rows = out.toArray();
  }

  static boolean isWorthwhile(List<TableWrites.Version> inserted) {
    return inserted.size() >= WORTHWHILE_ROWS
        && inserted.stream().allMatch(version -> version.row().largeBytes() == 0);
  }

  void run(Session session) throws SQLException {
    session.copyIn(statement, rows, rows.length);
  }
}
