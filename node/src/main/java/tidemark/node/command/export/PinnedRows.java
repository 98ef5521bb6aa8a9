package tidemark.node.command.export;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.RestrictedQuery;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.sequence.SequencePlanner;
import tidemark.node.io.replica.versions.collect.KeptStorage;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/**
 * The rows of a cut-off or a pin: from a reader's session, or from the shards if the table has
 * changed since. Each table has a transaction of its own, and no snapshot or lock is held for
 * longer.
 */
final class PinnedRows implements HeldRows {
  /** As {@link SequencePlanner.Query}, but it may write. */
  private interface Reading<E extends Exception> {
    void run(Session server, String from) throws E, SQLException;
  }

  private final Session reader;
  private final boolean isHead;
  private final List<Session> shards;
  private final Lsn lsn;
  private final Set<Integer> parents;

  /** {@code shards} has a copy of each, and {@code catalog} is that of the LSN. */
  PinnedRows(Session reader, boolean isHead, List<Session> shards, Lsn lsn, Catalog catalog) {
    this.reader = reader;
    this.isHead = isHead;
    this.shards = shards;
    this.lsn = lsn;
    parents = catalog.parents().stream().map(ParentTable::id).collect(Collectors.toSet());
  }

  @Override
  public void copyOut(Table table, String columns, Session.RowConsumer taker)
      throws IOException, SQLException {
    String copy = "COPY (SELECT %s FROM %s) TO STDOUT";
    this.<IOException>read(
        table, (server, from) -> server.copyOut(copy.formatted(columns, from), taker));
  }

  @Override
  public void search(Table table, SequencePlanner.Query query) throws SQLException {
    read(table, (server, from) -> query.found(RestrictedQuery.firstOf(server, query.sql(from))));
  }

  private <E extends Exception> void read(Table table, Reading<E> reading) throws E, SQLException {
    List<String> kept = keptRowsOf(table);
    for (int i = 0; i < kept.size(); i++) {
      reading.run(shards.get(i), "(" + kept.get(i) + ") kept");
      shards.get(i).execute("COMMIT");
    }
    if (kept.isEmpty()) {
      reader.execute(Sql.BEGIN_SNAPSHOT);
      requireOwnView(table);
      reading.run(reader, ownRowsOf(table));
      reader.execute("COMMIT");
    }
  }

  /**
   * For each shard a query, with a transaction begun for it. It is empty unless all have kept the
   * table's storage.
   */
  private List<String> keptRowsOf(Table table) throws SQLException {
    List<String> queries = new ArrayList<>();
    List<Session> begun = new ArrayList<>();
    for (Session shard : shards) {
      Optional<String> storage = new KeptStorage(shard).of(table, lsn);
      if (storage.isEmpty()) {
        break;
      }
      shard.execute(
          Sql.BEGIN_SNAPSHOT
              + "; SET LOCAL row_security = off; LOCK "
              + storage.get()
              + " IN ACCESS SHARE MODE");
      begun.add(shard);
      new KeptStorage(shard).rows(table, lsn, storage.get()).ifPresent(queries::add);
    }
    if (queries.size() == shards.size()) {
      return queries;
    }
    for (Session shard : begun) {
      shard.execute("ROLLBACK");
    }
    return List.of();
  }

  private void requireOwnView(Table table) throws SQLException {
    reader.execute("SELECT FROM %s LIMIT 0".formatted(Sql.name(table)));
    ExportedRows.requireOwnRelation(reader, table);
  }

  /**
   * The view of a table with children has their rows too. Its storage is read instead, in a
   * snapshot for which the view has answered.
   */
  private String ownRowsOf(Table table) throws SQLException {
    if (!parents.contains(table.id())) {
      return Sql.name(table);
    }
    reader.execute("SELECT count(*) FROM " + Sql.name(table));
    return new TableLayout(table).versions()
        + " WHERE "
        + (isHead
            ? "_tm_from <= %1$d AND _tm_to > %1$d".formatted(lsn.bits())
            : TaggedRows.currentAt(lsn));
  }
}
