package tidemark.core.switchover;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;

/**
 * Which of the new primary's objects stands for which of the old source's. The two have the same
 * names, but other OIDs.
 *
 * @param byOldId the new primary's OID, by the old source's
 */
public record Heirs(Map<Integer, Integer> byOldId) {
  /** Each map has the OIDs of one database's objects, by their kinds and names. */
  public static Heirs of(Map<String, Integer> old, Map<String, Integer> promoted) {
    Map<Integer, Integer> ids = new TreeMap<>();
    old.forEach(
        (name, id) -> {
          if (promoted.containsKey(name)) {
            ids.put(id, promoted.get(name));
          }
        });
    return new Heirs(ids);
  }

  /** The new tables whose rows a replica of the old catalog already has, by their old ids. */
  public Map<Integer, Table> keptTables(Catalog before, Catalog after) {
    Map<Integer, Table> successors = after.tablesById();
    Map<Integer, Table> kept = new TreeMap<>();
    for (Table old : before.tables()) {
      Table heir = successors.get(byOldId.get(old.id()));
      if (heir != null
          && !before.closed().containsKey(old.id())
          && !after.closed().containsKey(heir.id())
          && storedColumns(old).equals(storedColumns(heir))) {
        kept.put(old.id(), heir);
      }
    }
    return kept;
  }

  /**
   * The new catalog, in which the other tables are closed, such as those the replica had itself.
   */
  public Catalog closingTheOthers(Catalog before, Catalog after, TimedLsn start) {
    Set<Integer> others = new TreeSet<>(after.tablesById().keySet());
    others.removeAll(after.closed().keySet());
    keptTables(before, after).values().forEach(table -> others.remove(table.id()));
    Catalog closed =
        others.isEmpty()
            ? after
            : new SchemaChange.Close(
                    List.copyOf(others),
                    ClosureReason.Cause.NOT_COPIED,
                    "Before the switchover, only the new primary had the table.")
                .applyTo(after)
                .catalog();
    Set<Integer> onceWhole = new HashSet<>();
    before.tables().stream()
        .filter(table -> before.hasBeenWhole(table.id()))
        .forEach(table -> onceWhole.add(byOldId.get(table.id())));
    return closed.afterSync(onceWhole).committedAt(start);
  }

  private static Set<String> storedColumns(Table table) {
    Set<String> names = new HashSet<>(table.visibleColumns());
    names.removeAll(table.virtualExpressions().keySet());
    return names;
  }
}
