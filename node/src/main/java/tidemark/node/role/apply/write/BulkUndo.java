package tidemark.node.role.apply.write;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import tidemark.core.apply.TableWrites;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.layout.RowArray;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * Many replaced versions, which come back from the table's function and go to undo by {@code COPY}.
 * Nothing else in PostgreSQL WAL-logs a page of rows at a time, and a server that is written on
 * many connections is limited by the number of its WAL records.
 *
 * @param statement names the columns, which may include dropped columns that are kept under another
 *     name
 * @param rows row literals, one after another
 */
record BulkUndo(String statement, byte[] rows) {
  private static final int WORTHWHILE_ROWS = 400;

  /**
   * Bounds memory (rule 8 in ARCHITECTURE.md): a small change can replace a large row. Such rows
   * are moved to the undo table on the server.
   */
  private static final int MAX_BYTES = 2 << 20;

  /**
   * Only for the writes of one large transaction. A backlog of small ones is limited by CPU and not
   * by the WAL, and this way takes more CPU.
   */
  static boolean isWorthwhile(TableWrites writes) {
    return count(writes) >= WORTHWHILE_ROWS
        && Stream.concat(writes.deleted().stream(), writes.updated().stream())
                .map(TableWrites.Version::to)
                .distinct()
                .limit(2)
                .count()
            == 1;
  }

  /** Makes the writes, given as the lists that {@code arguments} has the placeholders for. */
  static void write(Session session, TableWrites writes, String arguments, List<RowArray> lists)
      throws SQLException {
    String query =
        "SELECT * FROM %s(%s, ?)"
            .formatted(new TableLayout(writes.table()).routines().applyInBulk(), arguments);
    Object[] parameters =
        Stream.concat(lists.stream(), Stream.of(MAX_BYTES / count(writes))).toArray();
    session
        .list(query, row -> new BulkUndo(row.getString(1), row.getBytes(2)), parameters)
        .get(0)
        .copy(session);
  }

  private static int count(TableWrites writes) {
    return writes.deleted().size() + writes.updated().size();
  }

  private void copy(Session session) throws SQLException {
    if (rows.length > 0) {
      session.copyIn(statement, rows, toCsv(rows));
    }
  }

  /**
   * Rewrites the literals in place, and returns their new length. CSV spells nulls and quotes as
   * they do, and differs only in having no parentheses and in not doubling a backslash.
   */
  private static int toCsv(byte[] bytes) {
    int length = 0;
    boolean quoted = false;
    for (int i = 0; i < bytes.length; i++) {
      byte next = bytes[i] == '\\' ? bytes[++i] : bytes[i];
      quoted ^= next == '"';
      if (quoted || next != '(') {
        bytes[length++] = !quoted && next == ')' ? (byte) '\n' : next;
      }
    }
    return length;
  }
}
