package tidemark.node.io.replica.versions.write;

import java.sql.SQLException;
import java.util.List;
import org.postgresql.copy.CopyIn;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.ByteWriter;
import tidemark.core.log.Tuple;
import tidemark.node.base.postgres.CopyText;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.storage.TableLayout;

/**
 * Many new rows or passing versions, sent by {@code COPY}. That takes round trips of its own, but
 * fills and WAL-logs a page at a time, so connections that insert into one table get in each
 * other's way far less.
 *
 * @param kind {@code INSERT} or {@code PASSING}
 */
record BulkInsert(TableLayout layout, WriteSql.Kind kind, List<TableWrites.Version> versions) {
  private static final int WORTHWHILE_ROWS = 200;

  /** The server stores one piece while the next is encoded. */
  private static final int PIECE_BYTES = 32 << 10;

  boolean isWorthwhile() {
    return versions.size() >= WORTHWHILE_ROWS
        && versions.stream()
            .map(TableWrites.Version::row)
            .allMatch(row -> row.largeBytes() == 0 && !row.hasUnchangedToast());
  }

  void run(Session session, ByteWriter piece) throws SQLException {
    CopyIn copy = session.copy().copyIn(statement());
    piece.clear();
    for (TableWrites.Version version : versions) {
      if (piece.size() >= PIECE_BYTES) {
        copy.writeToCopy(piece.array(), 0, piece.size());
        piece.clear();
      }
      encode(version, piece);
    }
    copy.writeToCopy(piece.array(), 0, piece.size());
    copy.endCopy();
    session.connection().clearWarnings(); // The driver would keep those of RAISE INFO for ever.
  }

  private String statement() {
    return kind == WriteSql.Kind.PASSING
        ? "COPY %s (%s) FROM STDIN"
            .formatted(layout.undo(), Sql.list(Sql.columns(layout.table()), "_tm_from, _tm_to"))
        : layout.copyInWithLsn();
  }

  private void encode(TableWrites.Version version, ByteWriter out) {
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
    if (kind == WriteSql.Kind.PASSING) {
      out.int8('\t').decimal(version.to().bits());
    }
    out.int8('\n');
  }
}
