package tidemark.core.capture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

/**
 * The tables of which one transaction has had a row that could not be passed on. Its later rows of
 * them are dropped too, and its commit closes them (rule 13).
 *
 * <p>That waits for the commit because every capture attempt must raise the same barriers, whether
 * the source streams the transaction early or not.
 */
final class DroppedRows {
  private record FirstDrop(int savepoint, ClosureReason.Cause cause) {}

  private final Map<Integer, FirstDrop> byTable = new TreeMap<>();

  void add(int table, int savepoint, ClosureReason.Cause cause) {
    byTable.merge(
        table, new FirstDrop(savepoint, cause), (a, b) -> b.savepoint() < a.savepoint() ? b : a);
  }

  boolean contains(int table) {
    return !byTable.isEmpty() && byTable.containsKey(table);
  }

  boolean isEmpty() {
    return byTable.isEmpty();
  }

  void rollBack(int savepoint) {
    byTable.values().removeIf(drop -> drop.savepoint() >= savepoint);
  }

  /** Closes those of the tables that this catalog does not yet want copied, cause by cause. */
  List<SchemaChange.Close> closing(Catalog catalog) {
    Map<ClosureReason.Cause, List<Integer>> tables = new TreeMap<>();
    byTable.forEach(
        (table, drop) -> {
          if (catalog.table(table).isPresent() && !catalog.isStale(table)) {
            tables.computeIfAbsent(drop.cause(), cause -> new ArrayList<>()).add(table);
          }
        });
    return tables.entrySet().stream()
        .map(each -> new SchemaChange.Close(each.getValue(), each.getKey(), ""))
        .toList();
  }
}
