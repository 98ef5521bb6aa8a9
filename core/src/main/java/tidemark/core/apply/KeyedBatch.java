package tidemark.core.apply;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.ProblemException;
import tidemark.core.log.Change;
import tidemark.core.log.Lsn;
import tidemark.core.log.Tuple;
import tidemark.core.schema.RowKey;
import tidemark.core.schema.Table;

/** The batch of a table with a key, where at most one row has a given key at a time. */
final class KeyedBatch implements TableBatch {
  /** What the batch has done to one key so far. */
  private static final class History {
    /** Whether the replica had a row with this key before the batch. */
    final boolean stored;

    /** The commits of the first change and of the last. */
    final Lsn first;

    Lsn last;

    /** Whether there is a row now, and its values. */
    boolean exists;

    Tuple row;

    History(Change change, Lsn commit) {
      stored = change.kind() != Change.Kind.INSERT;
      first = commit;
      exists = change.kind() != Change.Kind.DELETE;
      row = change.row();
      last = commit;
    }
  }

  private final Table table;
  private final Map<RowKey, History> histories = new LinkedHashMap<>();
  private final List<TableWrites.Version> passing = new ArrayList<>();

  KeyedBatch(Table table) {
    this.table = table;
  }

  @Override
  public int add(Change change, Lsn commit) {
    RowKey key = new RowKey(table, change.row());
    History history = histories.putIfAbsent(key, new History(change, commit));
    if (history == null) {
      return 0;
    }
    if (history.exists == (change.kind() == Change.Kind.INSERT)) {
      throw new ProblemException(
          "the changes to table %s contradict each other".formatted(table.qualifiedName()),
          "At %s there is a second %s for key %s."
              .formatted(commit, history.exists ? "insert" : "change after the delete", key),
          "This is a bug in Tidemark or damage to the source's index. Nothing was skipped.");
    }
    // A version that its own transaction replaced was never visible to anyone.
    if (history.exists && !history.last.equals(commit)) {
      passing.add(new TableWrites.Version(history.row, history.last, commit));
    } else if (history.stored && !history.last.equals(commit)) {
      // An earlier transaction of this batch deleted the row, and this one inserts it again. The
      // two
      // become one update. A promotion may have to take back the insert alone, and finds the key by
      // this version in undo, which is current at no LSN.
      passing.add(new TableWrites.Version(change.row(), commit, commit));
    }
    history.exists = change.kind() != Change.Kind.DELETE;
    history.row = change.row().filledFrom(history.row);
    history.last = commit;
    return history.row.sizeBytes() - change.row().sizeBytes();
  }

  @Override
  public Set<RowKey> keys() {
    return histories.keySet();
  }

  @Override
  public TableWrites writes() {
    List<TableWrites.Version> deleted = new ArrayList<>();
    List<TableWrites.Version> updated = new ArrayList<>();
    List<TableWrites.Version> inserted = new ArrayList<>();
    for (History history : histories.values()) {
      if (history.stored) {
        (history.exists ? updated : deleted)
            .add(new TableWrites.Version(history.row, history.last, history.first));
      } else if (history.exists) {
        inserted.add(new TableWrites.Version(history.row, history.last, Lsn.MAX));
      }
    }
    return new TableWrites(
        table,
        KeyOrder.sorted(table, passing),
        KeyOrder.sorted(table, deleted),
        KeyOrder.sorted(table, updated),
        KeyOrder.sorted(table, inserted));
  }
}
