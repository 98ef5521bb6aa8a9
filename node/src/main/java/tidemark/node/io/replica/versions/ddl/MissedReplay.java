package tidemark.node.io.replica.versions.ddl;

import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.core.apply.Batch;
import tidemark.core.apply.MissedStretch;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.ddl.MissedChanges;
import tidemark.node.io.replica.versions.storage.HandoverTable;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;
import tidemark.node.io.replica.versions.write.RowWriter;

/**
 * Puts a closed table's rows of an LSN in the place of what its resync has brought, from its {@link
 * LastWholeRows} and its {@link MissedChanges}. The copies, one of each shard, have been rewound to
 * that LSN and are in a transaction. If a method returns false, the caller must roll back.
 */
public final class MissedReplay {
  private final Table table;
  private final Lsn lsn;
  private final TableLayout layout;
  private final Map<Integer, Channel> channels = new TreeMap<>();

  public MissedReplay(Table table, Lsn lsn) {
    this.table = table;
    this.lsn = lsn;
    layout = new TableLayout(table);
  }

  /** Whether the copy has the rows and the changes. It need not have been rewound yet. */
  public boolean isPossibleOn(Session copy) throws SQLException {
    List<MissedStretch> stretches = new MissedChanges(copy).stretches(table.id(), lsn);
    if (stretches.isEmpty() || !stretches.get(stretches.size() - 1).table().hasShapeOf(table)) {
      return false;
    }
    LastWholeRows.Kept kept = new LastWholeRows(copy).at(lsn).get(table.id());
    return stretches.get(0).truncated()
        || (kept != null && kept.lsn().bits() + 1 == stretches.get(0).commit());
  }

  /** Gives one of the copies the rows from which its changes go on. */
  public boolean restore(Session copy) throws SQLException {
    if (!isPossibleOn(copy)) {
      return false;
    }
    MissedChanges missed = new MissedChanges(copy);
    List<MissedStretch> stretches = missed.stretches(table.id(), lsn);
    // The workers may have left rows of the same moves there, with other columns.
    copy.execute(
        "DELETE FROM tidemark_data.handover; DELETE FROM tidemark_data.fragment; TRUNCATE "
            + layout.versions());
    if (!stretches.get(0).truncated()) {
      restore(copy, new LastWholeRows(copy).at(lsn).get(table.id()), stretches);
    }
    RowWriter rows = new RowWriter(copy);
    for (int channel : missed.channels(StagedChanges.missedStream(table.id()))) {
      channels.put(channel, new Channel(rows, channel, stretches));
    }
    return true;
  }

  /**
   * The casts are for a widened column, and for rows from a peer, which have some types as text.
   */
  private void restore(Session copy, LastWholeRows.Kept kept, List<MissedStretch> stretches)
      throws SQLException {
    List<String> values = new ArrayList<>();
    for (Table.Column column : table.columns()) {
      String fill = MissedStretch.fill(column, stretches).map(Sql::literal).orElse("NULL");
      Optional<Table.Column> earlier = stretches.get(0).table().column(column.number());
      values.add(earlier.map(old -> Sql.name(old.name())).orElse(fill) + "::" + column.type());
    }
    copy.execute(
        "INSERT INTO %s (%s) SELECT %s FROM %s WHERE %s; ANALYZE %1$s"
            .formatted(
                layout.current(),
                Sql.list(Sql.columns(table), "_tm_from"),
                Sql.list(String.join(", ", values), "_tm_from"),
                copy.text("SELECT ?::oid::regclass", kept.storage()),
                TaggedRows.currentAt(kept.lsn())));
  }

  /** Once all copies are restored. The channels take turns, since one may need another's row. */
  public boolean applyChanges() throws SQLException {
    List<Channel> unfinished = new ArrayList<>(channels.values());
    for (boolean moved = true; moved; unfinished.removeIf(channel -> channel.finished)) {
      moved = false;
      for (Channel channel : unfinished) {
        moved |= channel.advance();
      }
    }
    channels.values().forEach(channel -> channel.rows.close());
    return unfinished.isEmpty();
  }

  /** How far one channel's changes have been applied. */
  private final class Channel {
    private final RowWriter rows;
    private final Session copy;
    private final int id;
    private final List<MissedStretch> stretches;
    private final Deque<MissedStretch.Committed> pending = new ArrayDeque<>();
    private long chunk;
    private boolean finished;

    Channel(RowWriter rows, int id, List<MissedStretch> stretches) {
      this.rows = rows;
      copy = rows.session();
      this.id = id;
      this.stretches = stretches;
      chunk = stretches.get(0).lastChunkBefore(id);
    }

    /** Applies at most one chunk. Returns false if it waits for a row, and has done nothing. */
    boolean advance() throws SQLException {
      if (pending.isEmpty()) {
        readNext();
        return true;
      }
      int before = pending.size();
      Batch batch = newBatch();
      for (; !pending.isEmpty(); pending.remove()) {
        Change change = pending.element().change();
        Lsn commit = pending.element().commit();
        if (change.kind() == Change.Kind.HAND_OVER) {
          write(batch);
          batch = newBatch();
          rows.handOver(
              new StagedChanges.HandOver(
                  table, change.row(), change.handover(), new TimedLsn(commit, 0)));
          rows.pipeline().flush();
        } else if (change.kind() == Change.Kind.TAKE_OVER) {
          Optional<Tuple> old = handedOver(change.handover());
          if (old.isEmpty()) {
            break;
          }
          batch.add(change.takenOver(old.get()), commit);
          write(batch); // Such rows are large.
          batch = newBatch();
        } else {
          batch.add(change, commit);
        }
      }
      write(batch);
      return pending.size() < before;
    }

    private void readNext() throws SQLException {
      Optional<byte[]> next =
          new MissedChanges(copy).chunk(StagedChanges.missedStream(table.id()), id, ++chunk);
      finished = next.isEmpty();
      if (next.isPresent()) {
        int later = MissedStretch.indexOf(stretches, id, chunk) + 1;
        pending.addAll(
            stretches
                .get(later - 1)
                .read(next.get(), lsn, stretches.subList(later, stretches.size())));
      }
    }

    /** A row that its sender did not have never comes. */
    private Optional<Tuple> handedOver(long handover) throws SQLException {
      Channel sender = channels.get(Change.senderOf(handover));
      return sender == null
          ? Optional.empty()
          : HandoverTable.read(handover, 0, sender.copy, copy).filter(row -> row.columns() > 0);
    }

    private Batch newBatch() {
      return new Batch(Catalog.of(List.of(table)), Map.of(table.id(), table));
    }

    private void write(Batch batch) throws SQLException {
      rows.write(batch);
      rows.pipeline().flush();
    }
  }
}
