package tidemark.lab.fuzz;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.log.Lsn;

/**
 * What the source showed after one commit, whose LSN is above {@code before} and at most {@code
 * after}.
 *
 * @param line the commit's line in the statement log
 */
record SourceState(int line, Lsn before, Lsn after, Map<String, SourceTable> tables) {
  private static final String TABLES = SimpleQueries.resource("source-tables.sql");

  /** A lock timeout; or a cancellation or deadlock, which one can turn into. */
  private static final Set<String> LOCKED = Set.of("55P03", "57014", "40P01");

  /** A child whose columns do not match its parent's; a failed lookup in the catalog. */
  private static final Set<String> CORRUPT = Set.of("42804", "XX000");

  /** Whatever is promised, rows that the replica does show must be the source's. */
  enum Promise {
    MUST_OPEN,
    MAY_STAY_CLOSED,
    MAY_BE_MISSING
  }

  /** The content is empty if an open transaction had locked the table against readers. */
  record SourceTable(long oid, Promise promise, Optional<TableContent> content) {}

  /** Reads all tables through a connection with a short lock timeout. Nothing may be committing. */
  static Map<String, SourceTable> readTables(Connection source, Map<String, SourceTable> previous)
      throws SQLException {
    Map<String, SourceTable> tables = new TreeMap<>();
    for (List<String> row : SimpleQueries.rows(source, TABLES)) {
      String name = row.get(0);
      SourceTable table =
          new SourceTable(
              Long.parseLong(row.get(1)),
              Promise.valueOf(row.get(2)),
              readContent(source, name, row.get(3)));
      // Unchanged tables share their rows with the previous state.
      tables.put(name, table.equals(previous.get(name)) ? previous.get(name) : table);
    }
    return tables;
  }

  private static Optional<TableContent> readContent(
      Connection source, String table, String excludedHeirs) throws SQLException {
    try {
      return Optional.of(
          TableContent.read(
              source, "%s WHERE tableoid <> ALL ('%s')".formatted(table, excludedHeirs)));
    } catch (SQLException e) {
      if (LOCKED.contains(e.getSQLState())) {
        return Optional.empty();
      }
      if (CORRUPT.contains(e.getSQLState())) {
        throw new CorruptSourceException(table, e);
      }
      throw e;
    }
  }
}
