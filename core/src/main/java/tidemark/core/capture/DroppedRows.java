package tidemark.core.capture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;

/**
 * The tables for which one transaction had a row that could not be passed on. The transaction's
 * later rows for those tables are dropped too, and its commit closes the tables.
 *
 * <p>Closing waits for the commit because every capture attempt must produce the same barriers,
 * whether or not the source streams the transaction before it commits.
 */
final class DroppedRows {
  private record FirstDrop(int savepoint, ClosureReason.Cause cause) {}

  private final Map<Integer, FirstDrop> byTable = new TreeMap<>();

  /** By table, the oldest savepoint in which a row was dropped. */
  private final Map<Integer, Integer> lacksRows = new TreeMap<>();

  void add(int table, int savepoint, ClosureReason.Cause cause) {
    lacksRows.merge(table, savepoint, Math::min);
    close(table, savepoint, cause);
  }

  /** Closes the table at the commit, and drops none of its rows. */
  void close(int table, int savepoint, ClosureReason.Cause cause) {
    byTable.merge(
        table, new FirstDrop(savepoint, cause), (a, b) -> b.savepoint() < a.savepoint() ? b : a);
  }

  boolean contains(int table) {
    return !lacksRows.isEmpty() && lacksRows.containsKey(table);
  }

  boolean isEmpty() {
    return byTable.isEmpty();
  }

  void rollBack(int savepoint) {
    byTable.values().removeIf(drop -> drop.savepoint() >= savepoint);
    lacksRows.values().removeIf(oldest -> oldest >= savepoint);
  }

  /** Closes those tables that the catalog does not already list for a resync, grouped by cause. */
  List<SchemaChange.Close> closing(Catalog catalog) {
    Map<ClosureReason.Cause, List<Integer>> tables = new TreeMap<>();
    byTable.forEach(
        (table, drop) -> {
          if (catalog.table(table).isPresent() && !catalog.ignoresChangesTo(table)) {
            tables.computeIfAbsent(drop.cause(), cause -> new ArrayList<>()).add(table);
          }
        });
    return tables.entrySet().stream()
        .map(each -> new SchemaChange.Close(each.getValue(), each.getKey(), ""))
        .toList();
  }
}
