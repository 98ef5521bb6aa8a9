package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.apply.Batch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.apply.TableWrites;
import tidemark.core.log.Lsn;
import tidemark.core.log.ValueFragment;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.layout.FragmentTable;
import tidemark.node.io.replica.layout.RowArray;
import tidemark.node.io.replica.layout.TableLayout;

/**
 * The changes that tables have missed since they were closed intact. With a table's {@link
 * LastWholeRows} they give all its rows at a later LSN, without the source.
 *
 * <p>They are a stream in {@code tidemark_data.stage}. Its row of channel -1 is numbered with the
 * commit that closed the table, and shows that the copy has the stream from its start. All methods
 * run in the caller's transaction.
 */
public record MissedChanges(Session session) {
  /** Starts the streams of the tables that a schema change closes intact. */
  void begin(Catalog before, Catalog after, Lsn commit) throws SQLException {
    for (int table : after.closed().keySet()) {
      if (after.isClosedIntact(table) && !before.isClosedIntact(table)) {
        long stream = StagedChanges.missedStream(table);
        session.call(
            "DELETE FROM tidemark_data.stage WHERE stream = ?;"
                + " INSERT INTO tidemark_data.stage VALUES (-1, ?, ?, 0, DEFAULT, '')",
            stream,
            stream,
            commit.bits());
      }
    }
  }

  /** Removes the streams that have ended by an LSN below which the copy will never be reverted. */
  void forgetEnded(Catalog catalog, Lsn lsn) throws SQLException {
    session.call(
        "DELETE FROM tidemark_data.stage WHERE stream <= ? AND stream <> ALL (?)"
            + " AND stream NOT IN (SELECT stream FROM tidemark_data.stage WHERE channel = -1 AND number > ?)",
        StagedChanges.missedStream(0),
        catalog.closed().keySet().stream()
            .filter(catalog::isClosedIntact)
            .mapToLong(StagedChanges::missedStream)
            .toArray(),
        lsn.bits());
  }

  /**
   * For a copy that has been rewound to the LSN: puts the table's rows of that LSN in the place of
   * what its resync has brought. If that cannot be done it returns false, and the caller must roll
   * back.
   */
  public boolean catchUp(Table table, Lsn lsn) throws SQLException {
    long stream = StagedChanges.missedStream(table.id());
    Optional<LastWholeRows.Kept> kept =
        Optional.ofNullable(new LastWholeRows(session).all().get(table.id()));
    if (kept.isEmpty()
        || !session.queryBoolean(
            "SELECT EXISTS (SELECT FROM tidemark_data.stage WHERE (channel, stream, number) = (-1, ?, ?))",
            stream,
            kept.get().lsn().bits() + 1)) {
      return false;
    }
    restore(table, kept.get());
    session.call(
        "DECLARE missed CURSOR FOR SELECT changes FROM tidemark_data.stage WHERE stream = %d ORDER BY channel, number"
            .formatted(stream));
    for (Optional<byte[]> chunk = next(); chunk.isPresent(); chunk = next()) {
      Optional<Batch> batch = Batch.ofMissed(table, chunk.get(), lsn);
      if (batch.isEmpty()) {
        return false;
      }
      write(batch.get());
    }
    session.execute("CLOSE missed");
    return true;
  }

  /** The casts are for rows from a peer, which have users' types as text. */
  private void restore(Table table, LastWholeRows.Kept kept) throws SQLException {
    TableLayout layout = new TableLayout(table);
    String values =
        table.columns().stream()
            .map(column -> Sql.name(column.name()) + "::" + column.type())
            .collect(Collectors.joining(", "));
    session.execute(
        "TRUNCATE %s; INSERT INTO %s (%s) SELECT %s FROM %s WHERE _tm_from <= %6$d AND _tm_to > %6$d; ANALYZE %2$s"
            .formatted(
                layout.versions(),
                layout.current(),
                Sql.list(Sql.columns(table), "_tm_from"),
                Sql.list(values, "_tm_from"),
                session.text("SELECT ?::oid::regclass", kept.storage()),
                kept.lsn().bits()));
  }

  private Optional<byte[]> next() throws SQLException {
    return session.first("FETCH missed", row -> row.getBytes(1));
  }

  private void write(Batch batch) throws SQLException {
    for (Batch.EarlyFragment ahead : batch.fragments()) {
      ValueFragment fragment = ahead.fragment();
      session.call(
          FragmentTable.INSERT,
          fragment.name(),
          fragment.offset(),
          fragment.bytes(),
          ahead.until().bits());
    }
    for (TableWrites writes : batch.writes()) {
      List<RowArray> lists =
          Stream.of(writes.passing(), writes.deleted(), writes.updated(), writes.inserted())
              .map(RowArray::of)
              .toList();
      session.call(
          "SELECT %s(%s)"
              .formatted(
                  new TableLayout(writes.table()).routines().apply(),
                  lists.stream().map(RowArray::placeholder).collect(Collectors.joining(", "))),
          lists.toArray());
    }
  }
}
