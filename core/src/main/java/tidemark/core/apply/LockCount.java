package tidemark.core.apply;

import java.util.HashMap;
import java.util.Map;
import tidemark.core.log.Change;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;

/** Estimates how many relations a batch locks on the replica. */
public final class LockCount {
  /** A row of about this size has values in a TOAST table, which has an index too. */
  private static final int TOASTED_BYTES = 2000;

  private final Map<Integer, Integer> byTable = new HashMap<>();
  private long total;

  LockCount() {}

  public static int ofUpdate(Table table) {
    return 2 * ofOneHeap(table);
  }

  /** A reader locks each member as an update does, and also the table that the two heaps are in. */
  public static long ofReading(ParentTable parent, Map<Integer, Table> tables) {
    return parent.members().stream()
        .filter(tables::containsKey)
        .mapToLong(member -> 1 + ofUpdate(tables.get(member)))
        .sum();
  }

  boolean has(int table) {
    return byTable.containsKey(table);
  }

  long total() {
    return total;
  }

  void add(Table table, Change change) {
    boolean toasted = change.row().sizeBytes() > TOASTED_BYTES || change.row().hasUnchangedToast();
    int heaps = change.kind() == Change.Kind.INSERT ? 1 : 2;
    raise(table, heaps * (ofOneHeap(table) + (toasted ? 2 : 0)));
  }

  void addUpdate(Table table) {
    raise(table, ofUpdate(table));
  }

  private void raise(Table table, int locks) {
    int before = byTable.getOrDefault(table.id(), 0);
    if (locks > before) {
      byTable.put(table.id(), locks);
      total += locks - before;
    }
  }

  /** The current rows and undo each have a heap, a key and the other indexes. */
  private static int ofOneHeap(Table table) {
    return 2 + table.indexes().size();
  }
}
