package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ClosureHistory;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.quarantine.QuarantineTable;

/**
 * Keeps the rows that readers were last given of each closed table, until it is open again. They
 * counted as replicated, and if the source is lost meanwhile they are all that there is.
 *
 * <p>No row is copied. A schema change only sets a table's storage aside, and {@code
 * tidemark_data.last_whole} says which of it must not be swept. It is brought up to date from the
 * copy's history before any of that is forgotten, and only up to an LSN below which the copy will
 * never be reverted. All methods run in the caller's transaction.
 */
public record LastWholeRows(Session session) {
  /**
   * The row versions that are current at {@code lsn} in {@code storage} are the whole table.
   *
   * @param storage the OID of the table of versions, which it keeps wherever it is moved
   */
  public record Kept(Lsn lsn, long storage) {}

  /** By table. */
  public Map<Integer, Kept> all() throws SQLException {
    return session
        .list(
            "SELECT relation, lsn, storage::oid::int8 FROM tidemark_data.last_whole JOIN pg_class c ON c.oid = storage",
            row -> Map.entry(row.getInt(1), new Kept(new Lsn(row.getLong(2)), row.getLong(3))))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** The OIDs of the tables that must not be swept. */
  List<Long> storage() throws SQLException {
    return all().values().stream().map(Kept::storage).toList();
  }

  /**
   * How many of the relations that are closed at the LSN have no earlier storage here. A copy that
   * was built while they were closed has none, though its peer may.
   */
  public long countLackingAt(Lsn lsn) throws SQLException {
    Set<Integer> stored = new HashSet<>(all().keySet());
    ClosureHistory<SQLException> history = history();
    Set<Integer> closed = history.closedAt(lsn);
    if (lsn.covers(history.start())) {
      stored.addAll(history.lastWhole(closed, lsn).keySet());
    }
    return closed.stream().filter(table -> !stored.contains(table)).count();
  }

  /** The relations whose storage on this copy lacks rows at the LSN. */
  public Set<Integer> closedAt(Lsn lsn) throws SQLException {
    return history().closedAt(lsn);
  }

  /** Keeps the rows of the tables that are closed at the LSN, and lets go of all others. */
  public void update(Lsn lsn) throws SQLException {
    ClosureHistory<SQLException> history = history();
    if (!lsn.covers(history.start())) {
      return;
    }
    Set<Integer> closed = history.closedAt(lsn);
    keep(history.lastWhole(closed, lsn));
    session.call(
        "WITH gone AS (DELETE FROM tidemark_data.last_whole WHERE relation <> ALL (?) RETURNING 1)"
            + " UPDATE tidemark_data.shard SET examined = ?, sweep_is_due = sweep_is_due OR EXISTS (TABLE gone)",
        closed.stream().mapToInt(Integer::intValue).toArray(),
        lsn.bits());
  }

  /** Keeps the last whole rows of every table, open or not, for a copy that is to be emptied. */
  void keepAll(Lsn lsn) throws SQLException {
    update(lsn);
    Set<Integer> tables = new CatalogVersions(session).at(lsn).catalog().tablesById().keySet();
    keep(history().lastWhole(tables, lsn));
  }

  private void keep(Map<Integer, Lsn> wholeAt) throws SQLException {
    if (!wholeAt.isEmpty()) {
      List<Integer> tables = List.copyOf(wholeAt.keySet());
      session.call(
          Sql.load(LastWholeRows.class, "keep-last-whole.sql"),
          tables.stream().mapToInt(Integer::intValue).toArray(),
          tables.stream().mapToLong(table -> wholeAt.get(table).bits()).toArray());
    }
  }

  private ClosureHistory<SQLException> history() throws SQLException {
    CatalogVersions catalogVersions = new CatalogVersions(session);
    return new ClosureHistory<>(
        new Lsn(session.number("SELECT examined FROM tidemark_data.shard")),
        lsn -> {
          CatalogVersions.Entry entry = catalogVersions.at(lsn);
          return new ClosureHistory.Held(entry.since(), entry.catalog());
        },
        new QuarantineTable(session).all());
  }
}
