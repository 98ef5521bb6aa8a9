package tidemark.lab.generator;

import java.util.List;
import tidemark.lab.generator.Changes.Operation;
import tidemark.lab.workload.Batch;

/**
 * The changes of one batch, each computed from its index alone.
 *
 * <p>The shared keys come last, just before the commit: a real batch would hold their locks, so no
 * other transaction could write them between its change and its end.
 */
final class BatchRows {
  private static final int CHUNK_ROWS = 2000;

  private final Batch spec;
  private final int stamp;
  private final int table;
  private final long firstKey;
  private final int sharedTable;
  private final Keyspace sharedKeys;

  BatchRows(Batch spec, int index, long firstKey, List<String> tables, List<Keyspace> keys) {
    this.spec = spec;
    this.stamp = Integer.MAX_VALUE - index;
    this.table = tables.indexOf(spec.table());
    this.firstKey = firstKey;
    this.sharedTable = tables.indexOf(spec.sharedTable());
    this.sharedKeys = keys.get(sharedTable);
  }

  /** The changes to its own keys, one each, those that are rolled back included. */
  static long ownRows(Batch spec) {
    return spec.rows() - spec.sharedRows() + spec.rolledBackRows();
  }

  long ownRows() {
    return ownRows(spec);
  }

  Batch spec() {
    return spec;
  }

  long savepoint() {
    return (spec.rows() - spec.sharedRows()) / 2;
  }

  long rollback() {
    return savepoint() + spec.rolledBackRows();
  }

  /** A chunk never spans the savepoint or its rollback. */
  long chunkEnd(long from) {
    long limit = from < savepoint() ? savepoint() : from < rollback() ? rollback() : ownRows();
    return Math.min(limit, from + CHUNK_ROWS);
  }

  /** When the chunk that starts at this index is due; with {@link #ownRows}, the end. */
  long timeOf(long index) {
    double done = index >= ownRows() ? 1 : (double) index / ownRows();
    return (long) ((spec.at() + spec.open() * done) * 1e9);
  }

  void own(long from, long to, Changes changes) {
    for (long index = from; index < to; index++) {
      double draw = (SeededRandom.hash(stamp, index) >>> 11) * 0x1p-53;
      if (draw < spec.mix().insert()) {
        changes.change(table, Operation.INSERT, firstKey + index, stamp);
      } else {
        boolean update = draw < spec.mix().insert() + spec.mix().update();
        changes.change(
            table, update ? Operation.UPDATE : Operation.DELETE, firstKey + index, stamp);
      }
    }
  }

  /** Updates, and of each ten changes two that delete a key and insert it again. */
  void shared(Changes changes) {
    long time = timeOf(ownRows());
    for (long index = 0; index < spec.sharedRows(); index++) {
      long key = sharedKeys.hottest(index, time);
      if (index % 10 == 8 && index + 1 < spec.sharedRows()) {
        changes.change(sharedTable, Operation.DELETE, key, stamp);
        changes.change(sharedTable, Operation.INSERT, key, stamp);
        index++;
      } else {
        changes.change(sharedTable, Operation.UPDATE, key, stamp);
      }
    }
  }

  /** All that its commit makes visible. */
  void committed(Changes changes) {
    own(0, savepoint(), changes);
    own(rollback(), ownRows(), changes);
    shared(changes);
  }
}
