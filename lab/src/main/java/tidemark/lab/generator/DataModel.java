package tidemark.lab.generator;

import java.util.List;
import tidemark.lab.generator.Changes.Operation;

/** The exact data at an LSN, got by playing the log from its start. It only moves forward. */
final class DataModel {
  private final LogCursor cursor;
  private final List<TableModel> tables;

  DataModel(WorkloadLayout layout) {
    cursor = LogCursor.atStart(layout);
    tables = layout.rows().stream().map(TableModel::new).toList();
    for (int table = 0; table < tables.size(); table++) {
      Keyspace keys = layout.keys().get(table);
      for (long key = 0; key < keys.spec().preloaded(); key++) {
        preload(table, key);
      }
      for (long serial = 0; serial < keys.spec().expiring(); serial++) {
        preload(table, keys.keyOf(serial));
      }
    }
    Changes whatBatchesNeed =
        (table, operation, key, stamp) -> {
          if (operation != Operation.INSERT) {
            preload(table, key);
          }
        };
    layout.batches().forEach(batch -> batch.own(0, batch.ownRows(), whatBatchesNeed));
  }

  boolean canReach(long lsn) {
    return cursor.lsn() <= lsn;
  }

  boolean standsAt(long lsn) {
    return canReach(lsn) && lsn < cursor.next().end();
  }

  void advanceTo(long lsn) {
    cursor.advanceTo(
        lsn, (table, operation, key, stamp) -> tables.get(table).apply(operation, key, stamp));
  }

  TableModel table(int table) {
    return tables.get(table);
  }

  private void preload(int table, long key) {
    tables.get(table).apply(Operation.INSERT, key, 0);
  }
}
